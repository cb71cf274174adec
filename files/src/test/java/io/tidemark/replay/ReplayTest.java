package io.tidemark.replay;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.input.InputMapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  private static final String VIEW =
      """
      ALTER TABLE events ADD COLUMN card STRING;
      CREATE VIEW v AS SELECT key, %s AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL %s))
      GROUP BY key, window_start, window_end HAVING n >= 2
      """;
  private static final String COUNT = VIEW.formatted("COUNT(*)", "'2' SECONDS");
  private static final String CARDS = VIEW.formatted("COUNT(DISTINCT card)", "'31' DAYS");

  @TempDir Path folder;
  private long uncertainty;
  private String idPrefix;

  @Test
  void aBurstAcrossAnEdgeIsSeenWholeAndItsAlertClears() throws IOException {
    ReplayRun run = replay(COUNT, "id,t\nd,1000100\na,999900\nb,1000000\nb,1000000\n");

    assertThat(run.rows())
        .map(ReplayTest::brief)
        .containsExactly("1 none 1 1 1", "2 certain 3 3 3");
    assertThat(run.alerts())
        .map(ReplayTest::brief)
        .containsExactly("2 certain 3 3 3", "4 none 0 0 0");
    assertThat(run.report().repeats()).isEqualTo(new ReplayReport.Repeats(1, 0, null));
  }

  @Test
  void stampsAcrossAnEdgeGiveEveryGradeAndOneIncident() throws IOException {
    uncertainty = 400;

    ReplayRun run = replay(COUNT, "id,t\na,1000100\nb,1000150\n");

    assertThat(run.alerts())
        .map(ReplayTest::brief)
        .containsExactly("1 possible 0 0 2", "2 certain 2 2 2", "3 likely 2 0 2", "4 none 0 0 0");
    assertThat(run.report().views())
        .containsExactly(new ReplayReport.ViewSummary("v", 1, 1, 1, 0, 0, 4));
  }

  @Test
  void aMonthOfSecondsCostsOnlyItsEvents() throws IOException {
    ReplayRun run =
        replay(
            CARDS,
            "id,t,card\na,1970-01-01 00:00,x\nb,1970-01-31 23:59:59,y\nc,1970-01-20 00:00,x\nd,1970-01-02 00:00,\n");

    assertThat(run.alerts())
        .map(ReplayTest::brief)
        .containsExactly("2678400 certain 2 2 2", "4320001 none 1 1 1");
  }

  @Test
  void repeatsThatDifferAreReportedAndRowNumbersKeepThemApart() throws IOException {
    String csv = "id,t,card\n" + "same,5,y\n".repeat(40) + "same,5,x\n";

    assertThat(replay(COUNT, csv).report().repeats())
        .isEqualTo(new ReplayReport.Repeats(40, 40, "same"));
    idPrefix = "row";
    assertThat(replay(COUNT, csv).rows())
        .map(ReplayTest::brief)
        .containsExactly("1 certain 41 41 41");
    assertThat(
            replay(VIEW.formatted("COUNT(*) FILTER (WHERE id = 'row41')", "'1' DAY"), csv).rows())
        .map(ReplayTest::brief)
        .containsExactly("1 none 1 1 1");
  }

  @Test
  void aFaultInALaterPartIsNamedByItsLineInTheFile() {
    String sound = IntStream.range(0, 60).mapToObj(i -> "e" + i + ",5\n").collect(joining());

    assertThatThrownBy(() -> replay(COUNT, "id,t\n" + sound + "bad,noon\n" + sound))
        .hasMessageStartingWith("Line 62: 't' is 'noon'");
  }

  @Test
  void linesInsideAQuoteAreNoRowsWhereverAPartEnds() throws IOException {
    String note = IntStream.range(0, 60).mapToObj(i -> "e" + i + ",5,x\n").collect(joining());

    assertThat(replay(COUNT, "id,t,note\na,5,\"\n" + note + "z,5,x\"\n").report().input().rows())
        .isOne();
  }

  @Test
  void anInputThatWouldOnlyMisleadIsRefused() {
    assertThatThrownBy(() -> replay(COUNT, "id,t\n")).hasMessageContaining("no events");
    assertThatThrownBy(() -> replay(COUNT, "id,t\na,1799000000\n"))
        .hasMessageContaining("like seconds");
    assertThatThrownBy(() -> replay(COUNT, "id,t\na,1799000000000\n"))
        .hasMessageContaining("like milliseconds");
    assertThatThrownBy(() -> replay(CARDS, "id,t,pan\na,5,x\n"))
        .hasMessageContainingAll("--column card=", "pan");
    assertThatThrownBy(() -> replay(CARDS, "{\"id\": 1, \"t\": 5, \"pan\": 2}"))
        .hasMessageContaining("--column card=");
  }

  @Test
  void numbersThatAreNoMicrosecondsAreNotFiledIn1970() {
    for (String date : new String[] {"20261214", "202612140901", "20261214090121"}) {
      assertThatThrownBy(() -> replay(COUNT, "id,t\na," + date)).hasMessageContaining("like dates");
    }
    assertThatThrownBy(() -> replay(COUNT, "id,t\na,1799000000\nb,2027-01-04 00:00\n"))
        .hasMessageContaining("like seconds");
    for (String time : new String[] {"1799000000", "1799000000000", "20261214"}) {
      assertThatThrownBy(() -> replay(COUNT, "id,t\nunknown,0\na," + time))
          .hasMessageContaining(time + " look like");
    }
  }

  private ReplayRun replay(String sql, String events) throws IOException {
    var constants = Map.of("key", "m", "kind", "signal");
    var mapping =
        new InputMapping("t", null, uncertainty, Map.of(), constants, idPrefix, null, Set.of());
    return ReplayRun.of(
        sql, events, mapping, new ReplayResources(folder, 2, 1 << 20, 1 << 20, 100));
  }

  /** The window's end in seconds, the grade, and the value with its bounds. */
  private static String brief(JsonNode result) {
    JsonNode n = result.at("/values/n");
    return "%s %s %s %s %s"
        .formatted(
            result.get("window_end").asLong() / 1_000_000,
            result.get("grade").asText(),
            n.get("value"),
            n.get("low"),
            n.get("high"));
  }
}
