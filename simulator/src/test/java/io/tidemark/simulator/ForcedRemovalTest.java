package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of {@code recover lost}, on whole nodes in simulated time. */
@Tag("slow")
class ForcedRemovalTest {
  private static final List<Integer> LOST = List.of(2, 3);
  private static final List<Integer> LEFT = List.of(0, 1, 4, 5);

  private final Node[] nodes = new Node[6];
  private World world;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void afterAPowerCutTwoHoldersOfOneLaneAreRemovedAndTheRestBecomeWhole(int seed) {
    world = new World(seed, Cluster.standard(6, Settings.DEFAULTS));
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(5 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    LEFT.forEach(node -> world.machine(node).start());
    world.runFor(seed * 3 * SECOND);

    long stalledAt = world.nowMicros();
    for (int round = 0; round < 10 && nodes[0].status().frontier() < stalledAt; round++) {
      tellAll(Declaration.ACCEPT_LOSS);
    }
    for (int round = 0; round < 15 && world.layout().members().length > 4; round++) {
      nodes[0].propose(new MemberChange.Leave(LOST), outcome -> {});
      tellAll(Declaration.GONE);
    }

    assertThat(LEFT)
        .allSatisfy(node -> assertThat(nodes[node].status().copies().missing()).isEmpty());
    assertThat(world.layout().nodes(MemberState.REMOVED)).containsExactly(2, 3);
  }

  private void tellAll(Declaration word) {
    LEFT.forEach(node -> nodes[node].considerGone(Set.copyOf(LOST), word, true, loss -> {}));
    world.runFor(4 * SECOND);
  }
}
