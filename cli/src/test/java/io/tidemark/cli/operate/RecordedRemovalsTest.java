package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders and a store of 0.3.0, from which a {@code keep} that is now off has removed history. */
@Timeout(300)
class RecordedRemovalsTest {
  private static final String START = "0.3.0/removed-history";
  private static final String GAP = "0.3.0/removed-gap";

  @TempDir private Path dir;
  @TempDir private Path exports;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  void theAuditOfTheStorePasses() throws IOException {
    var recorded = new RecordedCluster(START);
    recorded.unpack(dir);

    assertPasses("audit", "--json", recorded.source(dir));
  }

  @Test
  void aRemovedGapIsNoDamageBeforeAnyNodeHasStarted() throws IOException {
    var recorded = new RecordedCluster(GAP);
    recorded.unpack(dir);
    assertThat(recorded.facts().at("/audit/findings").toString()).contains("has entries");

    assertPasses("audit", "--json", recorded.source(dir));
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(strings = {START, GAP})
  void nodesBecomeWholeAndGiveAllThatCameAfterTheRemoval(String name) throws Exception {
    var recorded = new RecordedCluster(name);
    recorded.moveTo(dir);
    var answers = new RecordedAnswers(recorded);

    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(20)))) {
      String first = cluster.awaitReady().addresses().get(0);
      until(() -> calls.get(first + "/v1/members").get("whole").asBoolean());
      for (String node : cluster.addresses()) {
        answers.assertKeptWindowsAreGivenBy(node);
      }
    }

    assertPasses("audit", "--json", "--dir=" + dir);
    if (name.equals(GAP)) {
      assertOlderHistoryIsAudited(recorded);
    }
  }

  @Test
  void theHistoryBeforeARemovedGapIsAuditedByItself() throws IOException {
    var recorded = new RecordedCluster(GAP);
    recorded.unpack(dir);

    assertOlderHistoryIsAudited(recorded);
    assertThat(tidemark("audit", "--dir", dir, "--set-aside").err()).contains("--to");
  }

  private void assertOlderHistoryIsAudited(RecordedCluster recorded) throws IOException {
    long to = recorded.answers().get(0).get("window").asLong() + 2 * Micros.SECOND;
    Path results = exports.resolve("results");

    var outcome = tidemark("audit", "--dir", dir, "--set-aside", "--to", to, "--results", results);

    assertThat(outcome.exit()).as(outcome.out()).isZero();

    List<JsonNode> expected =
        recorded
            .facts()
            .get("results")
            .valueStream()
            .filter(one -> one.get("window").asLong() < to)
            .toList();
    assertThat(RecordedAnswers.parseLines(Files.readString(results)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static void assertPasses(Object... words) throws IOException {
    OperatorCalls.Outcome outcome = tidemark(words);
    assertThat(outcome.exit()).as("%s%s", outcome.out(), outcome.err()).isZero();
    assertThat(JSON.readTree(outcome.out()).get("finals_compared").asLong()).isPositive();
  }
}
