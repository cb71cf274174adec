package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A simulated cluster of five, which a sixth node joins. */
abstract class JoinerFixture {
  static final int JOINER = 5;

  final World world;
  final Node[] nodes = new Node[JOINER + 1];

  JoinerFixture() {
    this(Settings.DEFAULTS);
  }

  JoinerFixture(Settings settings) {
    world = new World(1, Cluster.standard(JOINER, settings));
  }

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

  /** Returns the other holders of its lane. */
  List<Integer> pauseItAtItsFirstCommit() {
    List<Integer> holders = addNode(2);
    world.machine(JOINER).start();
    awaitClosely(() -> nodes[JOINER] != null && copyOn(JOINER).committed() > 0);
    world.machine(JOINER).pause();
    // Or it would find their entries waiting when it wakes.
    world.network().drop((from, to, message) -> holders.contains(from) && to == JOINER);
    return holders;
  }

  void awaitClosely(BooleanSupplier done) {
    long deadlineMicros = world.nowMicros() + 60 * SECOND;
    while (!done.getAsBoolean()) {
      assertThat(world.nowMicros()).isLessThan(deadlineMicros);
      world.runFor(5 * MILLI);
    }
  }

  /** Keeps them from moving the lane to other nodes. */
  List<Integer> cutOff(List<Integer> holders) {
    world.network().drop((from, to, message) -> holders.contains(from) && isOfItsLane(message));
    return holders;
  }

  private static boolean isOfItsLane(byte[] message) {
    if (message[0] != MessageTopic.LANE.code()) {
      return false;
    }
    WireReader in = new WireReader(message);
    in.varint();
    return LaneMessageHeader.read(in).lane() == JOINER;
  }

  StoredLane copyOn(int node) {
    return nodes[node].status().copies().copyOf(JOINER);
  }

  void awaitJoinWithoutLoss() {
    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
    assertThat(nodes[JOINER].lossRecords().list()).isEmpty();
  }
}
