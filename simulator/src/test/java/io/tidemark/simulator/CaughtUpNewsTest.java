package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An owner that takes all others to be behind counts as the last, and slows every producer. */
class CaughtUpNewsTest {
  private static final int STANDING = 1;

  @Test
  void ownersThatStartTogetherTellEachOtherThatTheyHaveCaughtUp() {
    World world = new World(1, Cluster.standard(3, Settings.of(Map.of())));
    Map<List<Integer>, Boolean> lastSaid = new HashMap<>();
    world
        .network()
        .drop(
            (from, to, message) -> {
              if (message[0] == MessageTopic.ARCHIVE.code() && message[1] <= STANDING) {
                lastSaid.put(List.of(from, to, (int) message[2]), message[3] != 0);
              }
              return false;
            });
    SimulatedCluster nodes = new SimulatedCluster(world);
    nodes.boot(1 << 20);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(SECOND / 2);

    assertThat(lastSaid).isNotEmpty().doesNotContainValue(false);
  }
}
