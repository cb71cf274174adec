package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A simulated cluster of five, which a sixth node joins. */
abstract class JoinerFixture {
  static final int JOINER = 5;

  final World world = new World(1, Cluster.standard(JOINER, Settings.DEFAULTS));
  final Node[] nodes = new Node[JOINER + 1];

  /** They die one after the other, so that the other lanes go on. */
  void lose(List<Integer> holders) {
    for (int node : holders) {
      world.machine(node).kill();
      world.runFor(15 * SECOND);
    }
    remove(holders);
  }

  /** It is not started yet. Returns so many of the other holders of its lane. */
  List<Integer> addNode(int count) {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(3 * SECOND);
    propose(new MemberChange.Join(List.of(new MemberChange.Joiner("late", 0, Map.of()))));
    await(() -> world.layout().cluster().size() > JOINER);
    return LaneConfiguration.listOf(world.layout().holders(JOINER)).subList(1, 1 + count);
  }

  void remove(List<Integer> leaving) {
    propose(new MemberChange.Leave(leaving));
    awaitRemoval(leaving);
  }

  void awaitRemoval(List<Integer> leaving) {
    await(() -> leaving.stream().noneMatch(world.layout()::isMember));
    // A removed node may run on for a while, and must not halt as one whose disk is lost.
    world.runFor(3 * SECOND);
    leaving.forEach(node -> world.machine(node).kill());
  }

  void propose(MemberChange change) {
    int running =
        IntStream.of(world.layout().members())
            .filter(node -> world.machine(node).isUp())
            .findFirst()
            .orElseThrow();
    nodes[running].propose(change, outcome -> {});
  }

  void awaitWholeNodesAndFinals() {
    long laterMicros = world.nowMicros() + 10 * SECOND;
    await(
        () ->
            IntStream.of(world.layout().members())
                .mapToObj(node -> nodes[node].status())
                .allMatch(status -> status.whole() && status.frontier() > laterMicros));
  }

  void await(BooleanSupplier done) {
    for (int second = 0; second < 120 && !done.getAsBoolean(); second++) {
      world.runFor(SECOND);
    }
    assertThat(done.getAsBoolean()).isTrue();
  }
}
