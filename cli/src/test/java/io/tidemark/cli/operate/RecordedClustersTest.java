package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.recover;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade that stops all nodes: this build starts on folders that earlier releases left. */
@Timeout(300)
class RecordedClustersTest {
  private static final String ALL = "io.tidemark.cli.formats.RecordedCluster#all";

  @TempDir private Path dir;
  @TempDir private Path exports;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @ParameterizedTest
  @MethodSource(ALL)
  void theAuditReadsTheSameEventsAndFinals(RecordedCluster recorded) throws Exception {
    recorded.unpack(dir);
    JsonNode facts = recorded.facts();

    JsonNode report = audit(facts, recorded.source(dir));

    if (facts.get("lost").isEmpty()) {
      assertThat(exported("records")).containsExactlyInAnyOrderElementsOf(facts.get("records"));
    } else if (RecordedAnswers.hasLostATail(facts)) {
      List<JsonNode> before = new ArrayList<>();
      facts.get("records").forEach(before::add);
      Map<JsonNode, Long> expected = countEach(before);
      if (recorded.name().equals("0.2.0/cold-store")) {
        // Its export had each copy that this loss had salvaged four times.
        expected.replaceAll((record, times) -> times % 4 == 0 ? times / 4 : times);
      }
      assertThat(countEach(exported("records"))).isEqualTo(expected);
    } else {
      // That release's export lacked what only the archives have, but it served their finals.
      assertThat(totalsOf(exported("results")))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(new RecordedAnswers(recorded).finalTotals());
      assertAddsOnlyWhatTheResultsNeed(facts.get("records"));
    }
    if (facts.get("lost").isEmpty()) {
      assertThat(exported("results")).containsExactlyInAnyOrderElementsOf(facts.get("results"));
      for (String name : List.of("ok", "copies", "events", "results", "finals_compared")) {
        assertThat(report.get(name)).as("%s", report).isEqualTo(facts.get("audit").get(name));
      }
    }
    assertKeepsWhatWasExported(facts, report);
  }

  @Tag("slow")
  @ParameterizedTest
  @MethodSource(ALL)
  void everyNodeGivesTheSameAnswersAndTheClusterGoesOn(RecordedCluster recorded) throws Exception {
    recorded.moveTo(dir);
    JsonNode facts = recorded.facts();

    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(20)))) {
      if (facts.has("hold")) {
        String node = cluster.address(cluster.cluster().numberOf(facts.at("/hold/node").asText()));
        String name = facts.at("/hold/name").asText();
        until(() -> calls.get(node + "/v1/status").path("holds").has(name));
      }
      String first = cluster.awaitReady().addresses().get(0);
      until(() -> calls.get(first + "/v1/members").get("whole").asBoolean());

      var answers = new RecordedAnswers(recorded);
      for (int node : cluster.nodes()) {
        answers.assertGivenBy(cluster.address(node));
        answers.assertLostTimesAreIncomplete(cluster.address(node));
        assertThat(cluster.dataFolder(node).resolve("lanes/format-" + Format.FOLDER.version()))
            .as("the mark that shuts older releases out")
            .exists();
      }

      long sent = calls.get(first + "/v1/status").get("now").asLong();
      JsonNode receipt = calls.send(first, "after-the-upgrade", 7, sent);
      assertThat(receipt.path("status").asText()).as("%s", receipt).isEqualTo("saved");
      calls.awaitFinalSum(first, "/v1/windows/" + receipt.get("window") + "/keys/m", 7);
    }

    assertKeepsWhatWasExported(facts, audit(facts, "--dir=" + dir));
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0/cold-store", "0.3.0/restored", "0.4.0/restored"})
  void aClusterIsRestoredFromTheColdStoreOfAnEarlierRelease(String name) throws Exception {
    var recorded = new RecordedCluster(name);
    recorded.unpack(exports);
    try {
      List<Object> words =
          new ArrayList<>(
              List.of("cold-store", recorded.source(exports), "--dir", dir.resolve("new")));
      if (recorded.facts().has("identity")) {
        words.add("--identity=" + recorded.facts().get("identity").asText());
      }
      var outcome = recover(words.toArray());
      assertThat(outcome.exit()).as(outcome.err()).isZero();

      new RecordedAnswers(recorded).assertGivenBy(LocalCluster.open(dir.resolve("new")).address(0));
    } finally {
      tidemark("down", "--dir", dir.resolve("new"));
    }
  }

  /** Unpacking keeps no file's times, and those folders have no seal. */
  @Tag("slow")
  @Test
  void aBackupOfFormat8IsNotTakenForTheOriginal() throws Exception {
    new RecordedCluster("926ea8bf/accepted-loss").unpack(dir);

    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(20)))) {
      assertThatThrownBy(cluster::awaitReady).hasMessageContaining("are copies");
    }
  }

  private void assertKeepsWhatWasExported(JsonNode facts, JsonNode report) throws IOException {
    assertThat(exported("records")).containsAll(facts.get("records"));
    List<JsonNode> results = exported("results");
    assertThat(facts.get("results"))
        .filteredOn(result -> !RecordedAnswers.isNearLoss(facts, result.get("window").asLong()))
        .isNotEmpty()
        .isSubsetOf(results);
    assertThat(report.get("ok").asBoolean()).as("%s", report).isTrue();
    assertThat(report.get("incomplete").isEmpty())
        .as("%s", report)
        .isEqualTo(!RecordedAnswers.hasLostATail(facts));
  }

  /** Each further record comes once, and with those the records add up to the results. */
  private void assertAddsOnlyWhatTheResultsNeed(JsonNode before) throws IOException {
    List<JsonNode> further = new ArrayList<>(exported("records"));
    before.forEach(record -> assertThat(further.remove(record)).as("%s", record).isTrue());
    assertThat(further).doesNotHaveDuplicates().doesNotContainAnyElementsOf(before);

    List<JsonNode> events = exported("records").stream().distinct().toList();
    List<JsonNode> results = exported("results");
    assertThat(sumsByKey(events, event -> 1))
        .isEqualTo(
            sumsByKey(
                results,
                one -> one.at("/totals/count").asLong() + one.at("/totals/signals").asLong()));
    assertThat(sumsByKey(events, event -> event.path("amount").asLong()))
        .isEqualTo(sumsByKey(results, one -> one.at("/totals/sum").asLong()));
  }

  private static Map<String, Long> sumsByKey(List<JsonNode> rows, ToLongFunction<JsonNode> value) {
    return rows.stream().collect(groupingBy(row -> row.get("key").asText(), summingLong(value)));
  }

  private static List<String> totalsOf(List<JsonNode> results) {
    return results.stream().map(RecordedAnswers::totalsOf).toList();
  }

  private JsonNode audit(JsonNode facts, String source) throws IOException {
    List<String> words = new ArrayList<>(List.of("audit", "--json", source));
    words.add("--records=" + exports.resolve("records"));
    words.add("--results=" + exports.resolve("results"));
    if (facts.has("identity") && source.startsWith("--cold")) {
      words.add("--identity=" + facts.get("identity").asText());
    }
    if (facts.has("checkpoint")) {
      Path file = exports.resolve("checkpoint");
      words.add("--checkpoint=" + Files.writeString(file, facts.get("checkpoint").asText()));
    }
    OperatorCalls.Outcome outcome = tidemark(words.toArray());
    assertThat(outcome.out()).as(outcome.err()).isNotEmpty();
    return JSON.readTree(outcome.out());
  }

  private List<JsonNode> exported(String name) throws IOException {
    return RecordedAnswers.parseLines(Files.readString(exports.resolve(name)));
  }

  private static Map<JsonNode, Long> countEach(List<JsonNode> records) {
    return records.stream().collect(groupingBy(record -> record, HashMap::new, counting()));
  }
}
