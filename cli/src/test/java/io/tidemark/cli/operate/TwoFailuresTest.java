package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lanes with five holders, on real processes. */
@Tag("slow")
@Timeout(300)
class TwoFailuresTest {
  @TempDir private Path dir;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  void afterAPowerCutFinalsNeedNoOperatorThoughOneNodeStaysAway() throws Exception {
    try (LocalCluster cluster = start(6, SteadyLoad.SETTINGS)) {
      SteadyLoad load = new SteadyLoad(cluster);
      try (load) {
        load.awaitSavedAt(5);
      }
      // The grace keeps those windows open, so their finals can only come after the start.
      cluster.nodes().forEach(cluster::kill);
      List<Integer> back = IntStream.range(0, 5).boxed().toList();

      back.forEach(cluster::startNode);

      for (int node : back) {
        cluster.awaitReady(node, Duration.ofMinutes(1));
        calls.save(cluster.address(node), "after-" + node, 0);
      }
      load.assertCountedAt(cluster, back);
    }
  }

  /** No stand-in may take a seat, so the three that are left must go on by themselves. */
  @Test
  void finalsGoOnWhileALanesLeaderIsDeadAndItsNextHolderHangs() throws Exception {
    Map<String, String> settings = new HashMap<>(SteadyLoad.SETTINGS);
    settings.put("away_after", "10m");
    try (LocalCluster cluster = start(6, settings)) {
      int[] holders = new Layout(cluster.cluster()).holders(5);
      List<Integer> left =
          cluster.nodes().stream()
              .filter(node -> node != holders[0] && node != holders[1])
              .toList();
      SteadyLoad load = new SteadyLoad(cluster);
      try (load) {
        load.awaitSavedAt(holders[0]);
      }

      cluster.pause(holders[1]);
      cluster.kill(holders[0]);

      load.assertCountedAt(cluster, left);
      String node = cluster.address(left.get(0));
      calls.awaitFinalSum(node, calls.save(node, "after", 7), 7);
      cluster.kill(holders[1]);
    }
  }

  @Test
  void twoDisksMayBeLostTogetherAndThreeNeedAnOperator() throws Exception {
    try (LocalCluster cluster = start(5, Map.of("horizon", "4s"))) {
      String node = cluster.address(4);
      String before = calls.save(cluster.address(0), "a0", 7);
      awaitWhole(cluster);

      empty(cluster, 0, 1);
      awaitWhole(cluster);
      calls.awaitFinalSum(cluster.address(0), before, 7);

      empty(cluster, 0, 1, 2);
      until(
          () ->
              calls
                  .get(cluster.address(0) + "/v1/status")
                  .path("not_ready")
                  .toString()
                  .contains("has lost most of its disks"));
      assertThat(tidemark("members", "remove", "--dir", dir, "--gone", "virginia-0").err())
          .contains("have lost a majority", "recover lost virginia-0");
      recovered("lost", "--dir", dir, "virginia-0");

      awaitWhole(cluster);
      calls.awaitFinalSum(node, before, 7);
      cluster.stop();
      succeed("audit", "--dir", dir);
    }
  }

  private LocalCluster start(int nodes, Map<String, String> others) {
    Map<String, String> settings = new HashMap<>(others);
    settings.put("replicas", "5");
    return LocalCluster.start(new LocalSpec(dir).nodes(nodes).settings(settings)).awaitReady();
  }

  private static void empty(LocalCluster cluster, int... nodes) {
    IntStream.of(nodes).forEach(cluster::wipe);
    IntStream.of(nodes).forEach(cluster::startNode);
  }

  private void awaitWhole(LocalCluster cluster) throws Exception {
    cluster.awaitReady();
    until(() -> calls.get(cluster.address(4) + "/v1/members").get("whole").asBoolean());
  }
}
