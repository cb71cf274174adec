package io.tidemark.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.input.InputMapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cases that were worked out from docs/reference/each-event.md, and not by a program. */
class EachEventTest {
  private static final String BACK =
      " OVER (PARTITION BY device ORDER BY event_time RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW)";

  /** p6 is just a minute after p1 by their midpoints, and p7 has no device. */
  private static final String PAYMENTS =
      """
      id,key,kind,amount,device,earliest,latest
      p1,fuel,authorization,50,d,0,60000
      p2,toys,authorization,2000,d,5000000,5060000
      p3,fuel,authorization,60000,d,5020000,5080000
      p4,fuel,authorization,50,d,9000000,9060000
      p5,fuel,authorization,70000,d,9500000,9560000
      p6,fuel,authorization,1,d,60030000,60030000
      p7,fuel,authorization,1,,9500000,9560000
      """;

  @TempDir Path folder;

  private ReplayRun run(String query, String events, long windowBytes) throws IOException {
    var resources = new ReplayResources(folder, 1, 1 << 20, windowBytes, 1 << 20);
    return ReplayRun.of("CREATE VIEW v AS " + query, events, InputMapping.NONE, resources);
  }

  private static Stream<String> summaries(List<JsonNode> results) {
    return results.stream()
        .map(
            one ->
                "%s %s %s %s %s"
                    .formatted(
                        one.get("id").asText(),
                        one.at("/values/n/value"),
                        one.at("/values/n/low"),
                        one.at("/values/n/high"),
                        one.get("grade").asText()));
  }

  @Test
  void overlappingStampsAreDoubtfulAndAnEventIsSurelyInItsOwnFrame() throws IOException {
    ReplayRun run =
        run(
            "SELECT * FROM (SELECT id, COUNT(*)" + BACK + " AS n FROM events) WHERE n >= 3",
            PAYMENTS,
            1 << 20);

    assertThat(summaries(run.rows()))
        .containsExactly(
            "p1 1 1 1 none",
            "p2 2 2 3 possible",
            "p3 3 2 3 likely",
            "p4 4 4 4 certain",
            "p5 5 5 5 certain",
            "p6 6 5 6 certain");
    assertThat(run.alerts()).isEqualTo(run.rows().subList(1, 6));
    assertThat(run.report().views())
        .containsExactly(new ReplayReport.ViewSummary("v", 1, 1, 3, 1, 1, 5));
  }

  @Test
  void aPlainWhereNamesEachEventThatPassesAndNeverClearsIt() throws IOException {
    ReplayRun run =
        run(
            "SELECT id, device, amount / 100 AS dollars FROM events WHERE amount > 65000",
            PAYMENTS,
            1 << 20);

    assertThat(run.alerts())
        .containsExactly(
            ReplayRun.JSON.readTree(
                """
        {"view": "v", "version": 1, "id": "p5", "key": "fuel", "kind": "authorization", "earliest": 9500000, "latest": 9560000,
         "status": "final", "grade": "certain", "values": {"device": {"value": "d"}, "dollars": {"value": 700, "low": 700, "high": 700}}}
        """))
        .isEqualTo(run.rows());
  }

  @Test
  void aRuleMayCompareAnEventWithItsFrame() throws IOException {
    ReplayRun run =
        run(
            "SELECT * FROM (SELECT id, amount, MAX(amount)"
                + BACK
                + " AS n FROM events) WHERE amount >= n AND key = 'toys'",
            PAYMENTS,
            1 << 20);

    assertThat(summaries(run.alerts())).containsExactly("p2 2000 2000 60000 likely");
  }

  @Test
  void aStampThatNoClusterWouldTakeIsRefusedOnlyBesideOver() throws IOException {
    String events = PAYMENTS + "p8,fuel,authorization,1,d,0,500001\n";

    assertThat(run("SELECT id FROM events", events, 1 << 20).alerts()).hasSize(8);
    assertThatThrownBy(() -> run("SELECT COUNT(*)" + BACK + " AS n FROM events", events, 1 << 20))
        .hasMessageContainingAll("Line 9", "max_uncertainty");
  }

  /**
   * With 60 KB, its events go to a file, its batches have 15, and its distinct values need slices.
   */
  @Test
  void aBusyKeyGivesTheSameWithLittleMemory() throws IOException {
    Random random = new Random(1);
    StringBuilder events = new StringBuilder("id,key,kind,amount,device,earliest,latest\n");
    for (int i = 0; i < 1_500; i++) {
      long earliest = random.nextLong(150_000_000);
      events.append(
          "e%d,m%d,authorization,%d,d,%d,%d\n"
              .formatted(
                  i,
                  random.nextInt(900),
                  random.nextInt(9_000) - 900,
                  earliest,
                  earliest + random.nextInt(500_001)));
    }
    for (String values :
        List.of(
            "COUNT(*)%s AS n, STDDEV_SAMP(amount)%<s AS s",
            "COUNT(DISTINCT key)%s AS n, MIN(amount)%<s AS m, SUM(amount)%<s AS s")) {
      String query = "SELECT " + values.formatted(BACK) + " FROM events";
      assertThat(run(query, events.toString(), 60_000).rows())
          .hasSize(1_500)
          .isEqualTo(run(query, events.toString(), 1 << 26).rows());
    }
  }
}
