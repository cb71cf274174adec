package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.Trouble;
import io.tidemark.host.Counter;
import io.tidemark.host.SizeLimit;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.world.Hiccups;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three regions, each of which can spare one of its eight nodes. No node is starved. */
@Tag("slow")
class SluggishNodesTest {
  private static final int VICTIM = 21;

  /** By then a node that is slowed down has stepped aside. */
  private static final long VERDICT_MICROS = 28 * SECOND;

  private final BareCluster cluster =
      new BareCluster(IntStream.range(0, 24).map(node -> node % 3).toArray());
  private final World world = cluster.world;
  private int sent;

  @BeforeEach
  void warmUp() {
    world.runFor(16 * SECOND);
  }

  @Test
  void aSluggishNodeIsReplacedAndStaysOutThoughItLooksWellWithoutWork() {
    Cancellable cure = slowDown(VICTIM);
    long takeovers = count(Counter.LANE_TAKEOVERS);
    world.loop().every(100 * MILLI, this::assertReadyAndTakingEvents);
    world.runFor(VERDICT_MICROS);
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLUGGISH));
    assertThat(lanesOf(VICTIM)).containsExactly(VICTIM);
    assertThat(computing(world.layout().partitionsOf(VICTIM)[0])).hasSize(4);

    cure.cancel();
    world.runFor(50 * SECOND);
    assertThat(impaired()).hasSize(1);
    cluster.awaitWhole();
    assertThat(impairments()).isOne();
    assertThat(count(Counter.LANE_TAKEOVERS)).isEqualTo(takeovers);
  }

  @Test
  void aSlowPeerMovesNoWorkButANodeThatHearsAllOthersLateIsSpared() {
    world.network().slowSending(VICTIM, 50 * MILLI);
    world.runFor(VERDICT_MICROS);
    assertThat(impairments()).isZero();

    world.network().heal();
    world.network().slow(VICTIM, 50 * MILLI);
    cluster.await("its work to move", () -> lanesOf(VICTIM).equals(List.of(VICTIM)));
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLUGGISH));
    assertReadyAndTakingEvents();
  }

  @Test
  void shortSpellsMoveNoWork() {
    long holderChanges = count(Counter.LANE_HOLDER_CHANGES);
    for (int spell = 0; spell < 2; spell++) {
      Cancellable cure = slowDown(VICTIM);
      world.runFor(10 * SECOND);
      assertThat(cluster.node(VICTIM).status().usualWaitMicros()).isGreaterThan(10 * MILLI);
      cure.cancel();
      world.runFor(VERDICT_MICROS);
    }
    assertThat(impairments()).isZero();
    assertThat(count(Counter.LANE_HOLDER_CHANGES)).isEqualTo(holderChanges);
  }

  @Test
  void aSparedNodeGivesUpItsOwnLaneOnlyWhileItIsStarved() {
    Cancellable cure = slowDown(VICTIM);
    world.runFor(VERDICT_MICROS);
    cure.cancel();

    cure = world.machine(VICTIM).starve(200 * MILLI, 20 * MILLI);
    world.runFor(10 * SECOND);
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.STARVED));
    assertThat(lanesOf(VICTIM)).isEmpty();
    assertThat(copies(VICTIM).ready()).isFalse();

    cure.cancel();
    world.runFor(15 * SECOND);
    assertThat(lanesOf(VICTIM)).containsExactly(VICTIM);
    assertThat(copies(VICTIM).notReady()).isEmpty();
  }

  @Test
  void onlyTheWorstOfARegionStepsAsideAndAPlannedRestartBringsItBack() {
    slowDown(VICTIM - 3);
    world.machine(VICTIM).starve(71 * MILLI, 10 * MILLI);
    world.runFor(VERDICT_MICROS);
    assertThat(impaired()).containsOnlyKeys("node-" + VICTIM);

    cluster.on(1, node -> node.shutDown(() -> {}));
    world.runFor(5 * SECOND);
    world.machine(1).kill();
    world.machine(1).start();
    cluster.awaitWhole();
  }

  /** The cluster can do without six nodes. */
  @Test
  void aSluggishNodeMakesRoomForOneWhoseDiskIsFull() {
    slowDown(3);
    world.runFor(VERDICT_MICROS);
    assertThat(impaired()).containsOnlyKeys("node-3");

    IntStream.of(7, 8, 9, 21, 22, 23).forEach(node -> world.machine(node).disk().fill(200 << 20));
    world.runFor(8 * SECOND);

    assertThat(impaired().values()).hasSize(6).containsOnly(Trouble.DISK_FULL);
  }

  @Test
  void neitherAWholeSluggishRegionNorCollectionsMoveAnyWork() {
    IntStream.of(world.layout().nodesIn(0)).forEach(this::slowDown);
    IntStream.of(world.layout().nodesIn(1)).mapToObj(world::machine).forEach(Hiccups::collections);
    world.runFor(VERDICT_MICROS);

    assertThat(cluster.node(0).status().usualWaitMicros()).isGreaterThan(10 * MILLI);
    assertThat(impairments()).isZero();
  }

  @Test
  void theOwnerOfAHotKeyGivesUpOtherLanesButNotTheKey() {
    int partition = world.layout().partitionOf("hot");
    int owner = world.layout().owners(partition)[0];
    flood(cluster.running(), 2, event -> "hot");
    slowDown(owner);
    world.runFor(15 * SECOND);

    assertThat(impaired()).isEqualTo(Map.of("node-" + owner, Trouble.BUSY));
    assertThat(lanesOf(owner)).containsExactly(owner);
    assertThat(computing(partition)).hasSize(3).contains(owner);
    assertThat(cluster.node(0).querySender().isImpaired(owner)).isFalse();
  }

  @Test
  void theHomeOfAFloodedLaneKeepsIt() {
    flood(List.of(VICTIM), 2_500, event -> "merchant-" + event);
    slowDown(VICTIM);
    world.runFor(VERDICT_MICROS);

    assertThat(cluster.node(VICTIM).status().usualWaitMicros()).isGreaterThan(10 * MILLI);
    assertThat(impairments()).isZero();
  }

  @Test
  void aNodeThatHasJustCopiedASnapshotGetsTimeToCatchUp() {
    world.machine(VICTIM).host().counters().add(Counter.SNAPSHOT_BYTES_COPIED, 1);
    slowDown(VICTIM);
    world.runFor(VERDICT_MICROS);
    assertThat(impairments()).isZero();

    world.runFor(VERDICT_MICROS);
    assertThat(impairments()).isOne();
  }

  /** Each has its own period, or they would always wake together. */
  private Cancellable slowDown(int node) {
    return world.machine(node).starve(30 * MILLI + node * MILLI / 3, 3 * MILLI);
  }

  /** Loads are counted in kilobytes from now on, so that a few events are a flood. */
  private void flood(List<Integer> nodes, int eventsPerBatch, IntFunction<String> key) {
    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size ->
                        size == SizeLimit.MIN_INTAKE_BYTES_PER_SECOND ? 1 << 10 : size.usual()));
    world.loop().every(100 * MILLI, () -> nodes.forEach(node -> send(node, eventsPerBatch, key)));
  }

  private void send(int node, int count, IntFunction<String> key) {
    EventWriter events = new EventWriter(64);
    for (int i = 0; i < count; i++, sent++) {
      events.add(Event.signal("event-" + sent, key.apply(sent)).withSent(world.nowMicros()));
    }
    cluster.on(node, to -> to.submit(events.batch(), receipts -> {}));
  }

  private Map<String, Trouble> impaired() {
    return cluster.node(2).status().impaired();
  }

  private ReplicaStatus copies(int node) {
    return cluster.node(node).status().copies();
  }

  private List<Integer> computing(int partition) {
    return cluster.running().stream()
        .filter(node -> copies(node).partitions().contains(partition))
        .toList();
  }

  private void assertReadyAndTakingEvents() {
    cluster
        .running()
        .forEach(node -> assertThat(copies(node).notReady()).as("node %d", node).isEmpty());
    assertThat(world.machine(VICTIM).host().counters().get(Refusal.UNAVAILABLE)).isZero();
    send(VICTIM, 1, event -> "merchant");
  }

  private List<Integer> lanesOf(int node) {
    return copies(node).lanes().stream()
        .filter(ReplicaStatus.HeldLane::votes)
        .map(ReplicaStatus.HeldLane::lane)
        .toList();
  }

  private long impairments() {
    return count(Counter.IMPAIRMENTS);
  }

  private long count(Counter counter) {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(counter))
        .sum();
  }
}
