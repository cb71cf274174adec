package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recover;
import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.cli.members.RetryLoop;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code members remove --gone} and {@code recover lost}, on real processes. */
@Timeout(300)
class LostDisksTest {
  private static final String RECORDED =
      "record number 1. These windows are incomplete:\\s+from 2\\S+Z until 2\\S+Z";

  @TempDir private Path dir;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  @Tag("slow")
  void aClusterThatLostTwoOfThreeDisksGoesOnOnceTheOperatorAgrees() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(3).settings(Map.of("horizon", "8s")))
            .awaitReady()) {
      assertThat(lost("virginia-0").err())
          .contains("virginia-0 answers and still has its data")
          .doesNotContain("may have lost");
      String before = calls.save(cluster.address(2), "a0", 7);
      calls.awaitFinalSum(cluster.address(2), before, 7);
      cluster.wipe(0);
      cluster.wipe(1);
      cluster.kill(2);
      IntStream.range(0, 3).forEach(cluster::startNode);
      until(
          () ->
              calls
                  .get(cluster.address(1) + "/v1/status")
                  .path("not_ready")
                  .toString()
                  .contains("virginia-0's lane has lost most of its disks"));

      OperatorCalls.Outcome refused = gone("virginia-0", "us-west-0");
      assertThat(refused.exit()).isEqualTo(1);
      assertThat(refused.err())
          .contains("london-0, us-west-0, virginia-0 have lost a majority", "recover lost")
          .containsPattern("the lane of london-0, from 2\\S+Z on")
          .contains("may then be incomplete");
      assertThat(calls.send(cluster.address(2), "early", 1).path("status").asText())
          .isNotEqualTo("saved");

      OperatorCalls.Outcome accepted = lost("virginia-0,us-west-0");
      assertThat(accepted.exit()).as(accepted.err()).isZero();
      assertThat(accepted.err())
          .contains("virginia-0 runs again, and stays a member")
          .containsPattern(RECORDED);
      cluster.awaitReady();
      String node = cluster.address(0);
      until(() -> calls.get(node + "/v1/members").get("whole").asBoolean());
      OperatorCalls.Outcome again = lost("virginia-0,us-west-0");
      assertThat(again.err()).contains("is complete, as record number 1", "nothing was changed");
      assertThat(again.exit()).as(again.err()).isZero();
      assertThat(again.err()).doesNotContainPattern(RECORDED);
      assertThat(gone("virginia-0", "us-west-0").exit()).isEqualTo(1);
      assertThat(lost("virginia-0").exit()).isEqualTo(1);
      calls.awaitFinalSum(node, before, 7);
      long endMicros =
          calls.get(node + "/v1/status").findValues("until").stream()
              .mapToLong(JsonNode::asLong)
              .max()
              .orElseThrow();
      calls.awaitSum(
          node, "/v1/windows/%d/keys/m".formatted(endMicros - Micros.SECOND), "incomplete", 0);
      calls.awaitFinalSum(node, "/v1/windows/%d/keys/m".formatted(endMicros), 0);
      calls.awaitFinalSum(node, calls.save(node, "a1", 100), 100);
      cluster.stop();
      succeed("audit", "--dir", dir);
    }
  }

  @Tag("slow")
  @Test
  void aLossIsAcceptedOnlyInARunThoughADryRunNeedsNone() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      String url = cluster.address(0) + "/v1/members/gone";
      String word = "{\"nodes\": [], \"accept_loss\": true%s}";
      for (String run : List.of("", ", \"run\": 0")) {
        var response = calls.call("POST", url, word.formatted(run));
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("'accept_loss' needs 'run'");
      }
      assertThat(calls.call("POST", url, word.formatted(", \"dry_run\": true")).statusCode())
          .isEqualTo(200);
    }
  }

  @Tag("slow")
  @Test
  void aNodeThatHasItsDataIsRefusedByEveryNodeAndEvenWhileItIsCutOff() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(4)).awaitReady()) {
      until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
      for (int node : cluster.nodes()) {
        var response =
            calls.call(
                "POST",
                cluster.address(node) + "/v1/members/gone",
                "{\"nodes\": [\"london-0\"], \"accept_loss\": true, \"run\": 7}");
        assertThat(response.statusCode()).isEqualTo(409);
        assertThat(response.body()).contains("london-0 answers and still has its data");
      }

      succeed("fault", "--dir", dir, "cut", "london-0");
      until(() -> answering(cluster, 0) == 3);
      OperatorCalls.Outcome refused = gone("london-0");
      assertThat(refused.exit()).isEqualTo(1);
      assertThat(refused.err()).contains("london-0 answers and still has its data");

      succeed("fault", "--dir", dir, "heal");
      until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
      assertThat(calls.get(cluster.address(0) + "/v1/members").get("version").asInt()).isZero();
    }
  }

  @Tag("slow")
  @Test
  void afterAPowerCutAClusterOfThreeNeedsOnlyPlainGoneAndKeepsTheMember() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(3)).awaitReady()) {
      String before = calls.save(cluster.address(2), "a0", 7);
      cluster.nodes().forEach(cluster::kill);
      Folders.delete(cluster.dataFolder(2));
      IntStream.range(0, 2).forEach(cluster::startNode);
      until(() -> answering(cluster, 0) == 2);

      OperatorCalls.Outcome outcome = gone("london-0");

      assertThat(outcome.exit()).as(outcome.err()).isZero();
      assertThat(outcome.err())
          .contains("Finals flow", "stays a member")
          .doesNotContain("lost saved");
      calls.awaitFinalSum(cluster.address(0), before, 7);
      calls.awaitFinalSum(cluster.address(0), calls.save(cluster.address(0), "a1", 100), 100);
      cluster.reload();
      cluster.startNode(2);
      until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
      calls.awaitFinalSum(cluster.address(2), before, 7);
    }
  }

  @Tag("slow")
  @Test
  void aRecordWaitsForEveryOtherMemberAndForEnoughNodesAndSaysSo() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(4)).awaitReady()) {
      String before = calls.save(cluster.address(0), "a0", 7);
      calls.awaitFinalSum(cluster.address(0), before, 7);
      until(() -> calls.get(cluster.address(0) + "/v1/members").get("whole").asBoolean());
      cluster.kill(1);
      cluster.kill(2);
      cluster.kill(3);
      Folders.delete(cluster.dataFolder(2));
      Folders.delete(cluster.dataFolder(3));
      var progress = new StringWriter();
      var client = new MembersClient(cluster.addresses(), null, null);
      var command =
          new RemoveGoneMembers(
              client,
              List.of("london-0", "frankfurt-0"),
              true,
              new RetryLoop(new PrintWriter(progress)));
      var outcome =
          CompletableFuture.supplyAsync(command::declare, task -> new Thread(task).start());

      until(() -> progress.toString().contains("Waiting to hear from us-west-0"));
      cluster.startNode(1);
      until(() -> progress.toString().contains("Waiting for 3 nodes to run"));
      assertThat(outcome).isNotDone();
      cluster.startNode(2);

      assertThat(outcome.get().get("stay_members"))
          .as("%s", progress)
          .hasToString("[\"london-0\"]");
      assertThat(client.list().removed()).containsExactly("frankfurt-0");
      assertNewEventCounts(cluster.address(2));
      calls.awaitFinalSum(cluster.address(2), before, 7);
    }
  }

  /** With one node gone nothing is at stake. London and Frankfurt are a majority of two lanes. */
  @Tag("slow")
  @ParameterizedTest
  @ValueSource(strings = {"london-0", "london-0,frankfurt-0"})
  void afterAPowerCutTheClusterStartsWithoutThoseThatDidNotComeBack(String lost) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(6).settings(SteadyLoad.SETTINGS))
            .awaitReady()) {
      var load = new SteadyLoad(cluster);
      try (load) {
        load.awaitSavedAt(2);
      }
      load.assertEveryNodeCountsWhatWasSaved(cluster);
      List<String> names = List.of(lost.split(","));
      cluster.stop();
      for (int node : cluster.nodes()) {
        if (names.contains(cluster.cluster().name(node))) {
          Folders.delete(cluster.dataFolder(node));
        } else {
          cluster.startNode(node);
        }
      }
      until(() -> answering(cluster, 0) == 6 - names.size());

      OperatorCalls.Outcome first = gone(lost);
      assertThat(first.exit()).as(first.err()).isEqualTo(names.size() - 1);
      if (names.size() > 1) {
        assertThat(first.err()).contains("recover lost");
        recovered("lost", "--dir", dir, lost);
      }

      cluster.reload();
      assertThat(cluster.awaitReady().nodes()).hasSize(6 - names.size());
      if (names.size() == 1) {
        assertThat(calls.get(cluster.address(0) + "/v1/status").get("incomplete")).isEmpty();
      }
      assertNewEventCounts(cluster.address(0));
      load.assertEveryNodeCountsWhatWasSaved(cluster);
      cluster.stop();
      succeed("audit", "--dir", dir);
    }
  }

  /** It must be incomplete if the node's status names its window, and else final. */
  private void assertNewEventCounts(String node) throws Exception {
    String path = calls.save(node, "later", 100);
    long window = Long.parseLong(path.replaceAll(".*/windows/(\\d+)/.*", "$1"));
    String status = "final";
    for (JsonNode span : calls.get(node + "/v1/status").get("incomplete")) {
      if (span.get("from").asLong() <= window && window < span.get("until").asLong()) {
        status = span.at("/totals/status").asText();
      }
    }
    calls.awaitSum(node, path, status, 100);
  }

  private long answering(LocalCluster cluster, int asked) throws Exception {
    return calls.get(cluster.address(asked) + "/v1/members").findValuesAsText("answered").stream()
        .filter("true"::equals)
        .count();
  }

  private OperatorCalls.Outcome lost(String names) {
    return recover("lost", names, "--dir", dir);
  }

  private OperatorCalls.Outcome gone(String... words) {
    return tidemark(
        Stream.concat(Stream.of("members", "remove", "--gone", "--dir", dir), Stream.of(words))
            .toArray());
  }
}
