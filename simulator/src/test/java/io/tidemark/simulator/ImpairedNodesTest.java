package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.Trouble;
import io.tidemark.host.Counter;
import io.tidemark.query.HedgedReads;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Who steps aside when nodes are slow, starved or short of room, and who must not. */
@Tag("slow")
class ImpairedNodesTest {
  private static final long NEARLY_FULL_BYTES = 200 << 20;

  /** Enough for frontiers, but not for events. */
  private static final long LAST_BYTES = 1 << 20;

  private BareCluster cluster;
  private World world;
  private int sent;

  @Test
  void aNodeWithASlowDiskGivesUpItsWorkAndTakesItBackInSteps() {
    boot(6);
    disk(0).setDelay(SECOND);
    world.runFor(10 * SECOND);

    assertThat(lanesOf(0)).isEmpty();
    assertThat(cluster.node(0).status().trouble()).isEqualTo(Trouble.SLOW_DISK);
    assertThat(cluster.node(0).status().notReady().get(0)).contains("disk is slow");
    assertThat(cluster.node(3).status().impaired()).isEqualTo(Map.of("node-0", Trouble.SLOW_DISK));
    assertThat(cluster.node(3).failureDetector().inService().isAvailable(0)).isFalse();
    var reads = HedgedReads.at(0, world::layout, cluster.node(0).querySender(""), world.loop());
    assertThat(reads.nearestOwner(world.layout().partitionsOf(0)[0])).isNotZero();
    assertThat(refusing()).containsExactly(0);

    disk(0).setDelay(SimulatedDisk.USUAL_DELAY_MICROS);
    assertThat(world.runUntil(() -> !lanesOf(0).isEmpty(), 12 * SECOND)).isTrue();
    world.runFor(SECOND / 2);
    assertThat(lanesOf(0)).containsExactly(0);
    cluster.awaitWhole();
    assertThat(refusing()).isEmpty();
  }

  @Test
  void onlyTheNodeWithTheFullDiskRefusesEventsAndItsLanesMove() {
    boot(6);
    disk(0).fill(NEARLY_FULL_BYTES);
    world.runFor(SECOND);
    assertThat(refusing()).containsExactly(0);

    world.runFor(7 * SECOND);
    assertThat(lanesOf(0)).isEmpty();
    assertThat(refusing()).containsExactly(0);
    assertThat(send(0))
        .isInstanceOfSatisfying(
            Receipt.Refused.class,
            refused -> assertThat(refused.refusal()).isEqualTo(Refusal.DISK_FULL));

    cluster.agreeAt(1, new MemberChange.Leave(List.of(5)));
    cluster.await("a removal", () -> world.layout().state(5) == MemberState.REMOVED);
  }

  @Test
  void withoutSparesOthersRefuseOnlyOnceALaneHasNoQuorumWithRoom() {
    boot(3);
    disk(0).fill(NEARLY_FULL_BYTES);
    world.runFor(8 * SECOND);
    assertThat(refusing()).containsExactly(0);
    assertThat(lanesOf(0)).containsExactly(0, 1, 2);

    disk(1).fill(NEARLY_FULL_BYTES);
    world.runFor(8 * SECOND);
    assertThat(refusing()).containsExactly(0, 1, 2);
    assertThat(cluster.finalsFlow()).isTrue();
  }

  /** Two of five are too many to be replaced. One lane needs either, and two others neither. */
  @Test
  void noLaneUsesUpTheReservesThatAnotherNeeds() {
    boot(5);
    List<Integer> full = List.of(1, 3);
    full.forEach(node -> disk(node).fill(LAST_BYTES));
    world.runFor(3 * SECOND);
    for (int step = 0; step < 150; step++) {
      cluster.running().forEach(this::sendMany);
      world.runFor(100 * MILLI);
    }

    assertThat(full).allMatch(node -> disk(node).freeBytes() > LAST_BYTES / 2);
    assertThat(cluster.finalsFlow()).isTrue();
    assertThat(refusing()).hasSize(5);

    disk(1).fill(10 * NEARLY_FULL_BYTES);
    world.runFor(10 * SECOND);
    assertThat(refusing()).containsExactly(3);
  }

  @Test
  void fullNodesThatHaveBeenStoppedAndReplacedMakeNoOtherRefuse() {
    boot(5);
    List<Integer> full = List.of(1, 3);
    full.forEach(node -> disk(node).fill(NEARLY_FULL_BYTES));
    world.runFor(3 * SECOND);
    assertThat(refusing()).hasSize(5);

    for (int node : full) {
      world.machine(node).kill();
      world.runFor(20 * SECOND);
    }

    assertThat(cluster.finalsFlow()).isTrue();
    assertThat(refusing()).isEmpty();
  }

  @Test
  void whenDisksSlowDownOneByOneAtMostAThirdAreOutAndInTheEndNone() {
    boot(6);
    long most = 0;
    for (int node = 0; node < 6; node++) {
      disk(node).setDelay(SECOND);
      world.runFor(6 * SECOND);
      most = Math.max(most, impaired().size());
    }
    world.runFor(5 * SECOND);

    assertThat(most).isEqualTo(2);
    assertThat(impaired()).isEmpty();
    assertThat(impairments()).isEqualTo(2);
  }

  @Test
  void whenAllDisksSlowDownAndRecoverTogetherNobodyStepsAside() {
    boot(6);
    world.machines().forEach(machine -> machine.disk().setDelay(2 * SECOND));
    world.runFor(15 * SECOND);
    assertThat(cluster.running())
        .anyMatch(node -> cluster.node(node).status().trouble() == Trouble.SLOW_DISK);
    world.machines().forEach(machine -> machine.disk().setDelay(SimulatedDisk.USUAL_DELAY_MICROS));
    world.runFor(10 * SECOND);

    assertThat(impairments()).isZero();
  }

  @Test
  void anImpairedNodeComesBackWhenAnotherIsAwayAndTooFewAreLeft() {
    boot(3);
    world.machine(0).starve(200 * MILLI, 20 * MILLI);
    world.runFor(8 * SECOND);
    assertThat(cluster.node(1).status().impaired()).isEqualTo(Map.of("node-0", Trouble.STARVED));
    assertThat(refusing()).containsExactly(0);

    world.machine(2).kill();
    world.runFor(25 * SECOND);
    assertThat(impaired()).isEmpty();
    assertThat(cluster.finalsFlow()).isTrue();
  }

  @Test
  void aPauseNowAndThenImpairsNobody() {
    boot(3);
    world.machine(0).starve(2 * SECOND, 4 * SECOND);
    world.runFor(30 * SECOND);

    assertThat(impairments()).isZero();
  }

  @Test
  void aNodeThatRelapsesEndsUpStayingOut() {
    boot(3);
    for (int round = 0; round < 10; round++) {
      Cancellable cure = world.machine(0).starve(200 * MILLI, 20 * MILLI);
      world.runFor(5 * SECOND);
      cure.cancel();
      world.runFor(10 * SECOND);
    }

    assertThat(impairments()).isBetween(2L, 4L);
    cluster.awaitWhole();
  }

  @Test
  void aNodeThatHasRelapsedOftenIsReadyWithinHalfAMinuteOfItsLastTrouble() {
    boot(3);
    for (int round = 1; round <= 6; round++) {
      Cancellable cure = world.machine(0).starve(200 * MILLI, 20 * MILLI);
      world.runFor(8 * SECOND);
      cure.cancel();
      world.runFor(30 * SECOND);

      assertThat(impairments()).isEqualTo(round);
      cluster.on(0, node -> assertThat(node.status().notReady()).isEmpty());
    }
  }

  @Test
  void aHoldOnANodeThatHasHandedItsLaneOverStillMovesOn() {
    boot(6);
    cluster.on(0, node -> assertThat(node.hold("job", world.nowMicros() + SECOND, "")).isNull());
    disk(0).fill(NEARLY_FULL_BYTES);
    for (int step = 0; step < 120; step++) {
      world.runFor(100 * MILLI);
      cluster.on(0, node -> node.hold("job", world.nowMicros() + SECOND, ""));
    }

    assertThat(lanesOf(0)).isEmpty();
    assertThat(cluster.finalsFlow()).isTrue();
  }

  private void boot(int nodes) {
    cluster = new BareCluster(IntStream.range(0, nodes).toArray());
    world = cluster.world;
  }

  /** The lanes in which a node votes. */
  private List<Integer> lanesOf(int node) {
    return cluster.node(node).status().copies().lanes().stream()
        .filter(ReplicaStatus.HeldLane::votes)
        .map(ReplicaStatus.HeldLane::lane)
        .toList();
  }

  private List<Integer> impaired() {
    return cluster.running().stream()
        .filter(node -> cluster.node(node).failureDetector().isImpaired(node))
        .toList();
  }

  private long impairments() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.IMPAIRMENTS))
        .sum();
  }

  private List<Integer> refusing() {
    return cluster.running().stream()
        .filter(node -> !(send(node) instanceof Receipt.Saved))
        .toList();
  }

  private void sendMany(int node) {
    EventWriter events = new EventWriter(64);
    for (int i = 0; i < 50; i++) {
      events.add(Event.signal("event-" + sent++, i + "m".repeat(200)).withSent(world.nowMicros()));
    }
    cluster.on(node, to -> to.submit(events.batch(), receipts -> {}));
  }

  private Receipt send(int node) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("event-" + sent++, "m", 100).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    cluster.on(node, to -> to.submit(events.batch(), all -> receipts.add(all.get(0))));
    assertThat(world.runUntil(() -> !receipts.isEmpty(), 5 * SECOND)).isTrue();
    return receipts.get(0);
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }
}
