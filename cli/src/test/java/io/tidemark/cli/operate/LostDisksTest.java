package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.Calls.succeed;
import static io.tidemark.cli.operate.Calls.tidemark;
import static io.tidemark.cli.operate.Calls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.local.Folders;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code members remove --gone}, on real processes. */
@Timeout(300)
class LostDisksTest {
  @TempDir private Path dir;
  private final Calls calls = new Calls(null, null);

  @Test
  void aClusterThatLostTwoOfThreeDisksGoesOnOnceTheOperatorAgrees() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(3)).awaitReady()) {
      assertThat(gone("virginia-0", "--accept-loss").err())
          .contains("Add nodes first")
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

      Calls.Outcome refused = gone("virginia-0", "us-west-0");
      assertThat(refused.exit()).isEqualTo(1);
      assertThat(refused.err())
          .contains("london-0, us-west-0, virginia-0 have lost a majority", "--accept-loss");
      assertThat(calls.send(cluster.address(2), "early", 1).path("status").asText())
          .isNotEqualTo("saved");

      assertThat(gone("virginia-0", "us-west-0", "--accept-loss").err())
          .contains("may have lost saved events", "stay members");
      cluster.awaitReady();
      calls.awaitFinalSum(cluster.address(0), calls.save(cluster.address(0), "a1", 100), 100);
      calls.awaitFinalSum(cluster.address(0), before, 7);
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
      until(
          () ->
              calls.get(cluster.address(0) + "/v1/members").findValuesAsText("answered").stream()
                      .filter("true"::equals)
                      .count()
                  == 6 - names.size());

      Calls.Outcome first = gone(lost);
      assertThat(first.exit()).as(first.err()).isEqualTo(names.size() - 1);
      if (names.size() > 1) {
        assertThat(first.err()).contains("--accept-loss");
        succeed("members", "remove", "--dir", dir, "--gone", "--accept-loss", lost);
      }

      cluster.reload();
      assertThat(cluster.awaitReady().nodes()).hasSize(6 - names.size());
      calls.awaitFinalSum(cluster.address(0), calls.save(cluster.address(0), "later", 100), 100);
      load.assertEveryNodeCountsWhatWasSaved(cluster);
      cluster.stop();
      succeed("audit", "--dir", dir);
    }
  }

  private Calls.Outcome gone(String... words) {
    return tidemark(
        Stream.concat(Stream.of("members", "remove", "--gone", "--dir", dir), Stream.of(words))
            .toArray());
  }
}
