package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer with its own stamps holds node 0's lane back, and nodes restart. */
@Tag("slow")
class HoldsThroughRestartsTest {
  private static final long SECOND = Micros.SECOND;
  private static final Settings LONG_HORIZON = Settings.of(Map.of("horizon", "10m"));
  private static final Settings THREE_HOLDERS =
      Settings.of(Map.of("horizon", "10m", "survive", "one"));

  private World world;
  private SimulatedCluster nodes;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void aHoldOnAllOfALanesHoldersOutlivesAPowerCut(int size) {
    boot(size);
    long from = hold(world.layout().holders(0));

    restartAllAfter(10 * SECOND);

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @Test
  void afterALongOutageItCoversTheLastHorizonAndThenLapses() {
    boot(3);
    hold(0, 1, 2);
    hold(0, 1, 2);

    restartAllAfter(100 * SECOND);
    world.runFor(20 * SECOND);

    assertThat(send(world.nowMicros() - 25 * SECOND)).isInstanceOf(Receipt.Saved.class);
    world.runFor(12 * SECOND);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @Test
  void theOtherHoldersKeepTheLaneBackWhileItsHomeIsAway() {
    boot(3);
    long from = hold(0, 1, 2);

    restartTheHome();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 8})
  void aHomeThatMissedAMoveKeepsItsLaneBackForAsLongAsTheOtherHoldersDo(int size) {
    boot(size, LONG_HORIZON);
    int[] holders = world.layout().holders(0);
    int[] others = IntStream.of(holders).filter(holder -> holder != 0).toArray();
    hold(holders);
    hold(holders);
    world.runFor(10 * SECOND);
    stop(0);
    long moved = hold(others);
    world.runFor(7 * SECOND);

    world.machine(0).start();
    awaitReady();
    world.runFor(10 * SECOND);

    assertThat(send(moved)).isInstanceOf(Receipt.Saved.class);
    for (int other : others) {
      nodes.call(other, node -> node.liftHold("backlog", "token"));
    }
    world.runFor(SECOND);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @Test
  void soDoesOneThatRestartsTwice() {
    boot(3, LONG_HORIZON);
    hold(0, 1, 2);
    world.runFor(10 * SECOND);
    stop(0);
    long moved = hold(1, 2);
    world.runFor(7 * SECOND);
    world.machine(0).start();
    awaitReady();
    world.runFor(12 * SECOND);

    restartTheHome();

    assertThat(send(moved)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneWhoseOwnCopyIsGone(boolean isEmptied) {
    boot(3);
    long first = hold(0, 1, 2);
    if (isEmptied) {
      world.machine(0).crash();
      world.machine(0).disk().wipe();
    } else {
      world.machine(0).pause();
    }
    keepHoldOnTheOthers(first, 35);
    if (isEmptied) {
      world.machine(0).start();
    } else {
      world.machine(0).resume();
    }
    keepHoldOnTheOthers(first, 15);

    assertThat(send(world.nowMicros() - 12 * SECOND)).isInstanceOf(Receipt.Saved.class);

    keepHoldOnTheOthers(first, 32);
    assertThat(send(world.nowMicros() - 12 * SECOND))
        .as("a horizon later, though it was never set on the home again")
        .isInstanceOf(Receipt.Saved.class);

    world.runFor(world.layout().settings().horizonMicros());
    assertThat(send(world.nowMicros() - 12 * SECOND))
        .as("once it has lapsed on the others")
        .isInstanceOf(Receipt.Refused.class);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lifted", "forgotten", "killed", "silent"})
  void homesThatHeedAHoldDoNotKeepEachOtherBackOnceItHasEnded(String end) {
    boot(3);
    hold(2);
    long horizonMicros = world.layout().settings().horizonMicros();
    Cancellable renewals =
        world
            .loop()
            .every(
                SECOND,
                () -> nodes.call(2, node -> node.hold("backlog", node.promisedMicros(), "token")));
    for (int home : List.of(0, 1)) {
      stop(home);
      world.machine(home).start();
      awaitReady();
    }
    world.runFor(2 * horizonMicros);
    for (int home : List.of(0, 1)) {
      assertThat(world.nowMicros() - frontierOf(home))
          .isBetween(horizonMicros - SECOND, horizonMicros + 2 * SECOND);
    }

    renewals.cancel();
    switch (end) {
      case "lifted" -> nodes.call(2, node -> node.liftHold("backlog", "token"));
      case "forgotten" -> world.runFor(horizonMicros);
      case "killed" -> world.machine(2).kill();
      default -> {
        world.machine(2).pause();
        world.runFor(5 * SECOND);
      }
    }
    world.runFor(2 * SECOND);

    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @Test
  void aHomeThatHasSeenAllHoldsEndDoesNotHeedLaterOnes() {
    boot(3);
    hold(1);
    restartTheHome();
    nodes.call(1, node -> node.liftHold("backlog", "token"));
    world.runFor(SECOND);

    long from = hold(1, 2);
    world.runFor(2 * SECOND);

    assertThat(send(from)).isInstanceOf(Receipt.Refused.class);
  }

  private long frontierOf(int home) {
    List<Long> promised = new ArrayList<>();
    nodes.call(home, node -> promised.add(node.promisedMicros()));
    assertThat(world.runUntil(() -> !promised.isEmpty(), SECOND)).isTrue();
    return promised.get(0);
  }

  private void keepHoldOnTheOthers(long firstMicros, int seconds) {
    for (int second = 0; second < seconds; second++) {
      long from = Math.max(firstMicros, world.nowMicros() - 15 * SECOND);
      IntStream.of(1, 2).forEach(n -> nodes.call(n, node -> node.hold("backlog", from, "token")));
      world.runFor(SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void aHoldOnAllOfALanesHoldersOutlivesTheirRollingRestart(int size) {
    boot(size, LONG_HORIZON);
    int[] holders = world.layout().holders(0);
    hold(holders);
    long from = hold(holders);

    for (int i = holders.length - 1; i >= 0; i--) {
      stop(holders[i]);
      world.runFor(10 * SECOND);
      world.machine(holders[i]).start();
      awaitReady();
      world.runFor(10 * SECOND);
    }

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneHolderWithTheHoldKeepsTheLaneBackWhoeverLeadsIt(int holder) {
    boot(3, LONG_HORIZON);
    long from = hold(0, holder);

    restartTheHome();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  /** Among twelve nodes, the home's neighbour shares no lane with it, and so has had no notice. */
  @ParameterizedTest
  @ValueSource(strings = {"slow link", "hung disk", "full disk"})
  void aHoldOnOneNodeOutlivesThatNodesReplacementByItsNeighbour(String trouble) {
    boot(12, THREE_HOLDERS);
    long from = hold(0);
    SimulatedDisk disk = world.machine(0).disk();

    switch (trouble) {
      case "slow link" -> world.network().slow(0, 400 * Micros.MILLI);
      case "hung disk" -> disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);
      default -> disk.fill(0);
    }
    world.runFor(25 * SECOND);
    world.network().heal();
    disk.respond();
    disk.repair();
    awaitReady();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void andThenTheStopOfAnotherHolder(int place) {
    boot(12, THREE_HOLDERS);
    long from = hold(0);
    int other = world.layout().holders(0)[place];
    world.network().slow(0, 400 * Micros.MILLI);
    world.runFor(20 * SECOND);

    stop(other);
    world.runFor(10 * SECOND);
    world.network().heal();
    world.machine(other).start();
    awaitReady();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  /** The neighbour may lead before the home, or any other holder, has heard that it has a seat. */
  @ParameterizedTest
  @CsvSource({"slow link, stop", "slow link, kill", "hung disk, stop", "hung disk, kill"})
  void andTheEndOfTheStandInThatHasJustReplacedIt(String trouble, String end) {
    boot(12, THREE_HOLDERS);
    long from = hold(0);
    SimulatedDisk disk = world.machine(0).disk();
    if (trouble.equals("slow link")) {
      world.network().slow(0, 400 * Micros.MILLI);
    } else {
      disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);
    }
    int standIn = awaitLeaderWithoutHome();

    if (end.equals("stop")) {
      stop(standIn);
    } else {
      world.machine(standIn).kill();
    }
    world.runFor(10 * SECOND);
    world.network().heal();
    disk.respond();
    world.machine(standIn).start();
    awaitReady();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260, 390})
  void aHoldOnEveryHolderOutlivesTheStopOfTheHomeAndThenOfItsStandIn(int afterMillis) {
    boot(12, THREE_HOLDERS);
    long from = hold(world.layout().holders(0));
    world.runFor(afterMillis * Micros.MILLI);
    world.machine(0).kill();
    int standIn = awaitLeaderWithoutHome();

    stop(standIn);
    world.runFor(10 * SECOND);
    world.machine(0).start();
    world.machine(standIn).start();
    awaitReady();

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  /** Returns the node that leads lane 0, as soon as its home has no seat. */
  private int awaitLeaderWithoutHome() {
    assertThat(
            world.runUntil(
                () -> IntStream.of(nodes.replication().holders(0)).noneMatch(node -> node == 0),
                30 * SECOND))
        .isTrue();
    return IntStream.of(nodes.replication().holders(0))
        .filter(
            node ->
                nodes.status(node).copies().lanes().stream()
                    .anyMatch(lane -> lane.lane() == 0 && lane.leads()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aNodeDoesNotLeaveWhileOnlyItsLaneCanTakeHeldEvents() {
    boot(6, LONG_HORIZON);
    nodes.allowances().changeAskedFor();
    long from = hold(0);
    world.runFor(10 * SECOND);

    nodes.call(0, node -> node.propose(new MemberChange.Leave(List.of(0)), outcome -> {}));
    world.runFor(SECOND);
    nodes.call(0, node -> node.hold("backlog", from + SECOND, "token"));
    world.runFor(3 * SECOND);
    assertThat(send(from + SECOND)).isInstanceOf(Receipt.Saved.class);

    nodes.call(0, node -> node.hold("backlog", world.nowMicros(), "token"));
    assertThat(world.runUntil(() -> world.layout().state(0) == MemberState.REMOVED, 60 * SECOND))
        .isTrue();
    assertThat(nodes.status(1).frontier()).isGreaterThan(world.nowMicros() - 2 * SECOND);
  }

  @Test
  void aHoldThatTheLaneHasLeftBehindDoesNotComeBack() {
    boot(3);
    hold(0);

    restartTheHome();

    world.runFor(3 * SECOND);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aHoldOnOneNodeOutlivesAPauseInWhichItsLaneIsTakenOver(int size) {
    boot(size);
    long from = hold(0);

    world.machine(0).pause();
    world.runFor(3 * SECOND);
    world.machine(0).resume();
    awaitReady();
    world.runFor(8 * SECOND);

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aHoldCanBeMovedWhileAPauseHasCostItsNodeTheLaneForAMoment(int size) {
    boot(size);
    long from = hold(0);
    world.machine(0).pause();
    world.runFor(SECOND);
    world.machine(0).resume();
    world.runFor(SECOND / 4);
    assertThat(frontierOf(0)).as("another leads").isEqualTo(Micros.BEGINNING);

    long moved = from + SECOND / 2;
    assertThat(holdAtHome("backlog", moved)).isNull();
    assertThat(holdAtHome("backlog", moved)).isNull();
    assertThat(holdAtHome("backlog", from)).as("a move back").isEqualTo(Refusal.UNAVAILABLE);
    assertThat(holdAtHome("new", moved)).as("a new hold").isEqualTo(Refusal.UNAVAILABLE);

    awaitReady();
    world.runFor(8 * SECOND);
    assertThat(send(moved)).isInstanceOf(Receipt.Saved.class);
  }

  @Test
  void butNotOnceTheLaneHasGoneOnWithoutIt() {
    boot(3);
    long from = hold(0);
    world.machine(0).pause();
    world.runFor(7 * SECOND);
    world.machine(0).resume();

    for (int i = 0; i < 300; i++) {
      assertThat(holdAtHome("backlog", from + i)).isNotNull();
      world.runFor(SECOND / 100);
    }
  }

  /** The cut only keeps later news away, as a socket does that is read from its start. */
  @Test
  void norByANodeThatHasReadOnlyTheOldNewsOfALongPause() {
    boot(3);
    long from = hold(0);
    world.machine(0).pause();
    world.runFor(2 * SECOND);
    world.network().isolate(0);
    world.runFor(5 * SECOND);
    assertThat(nodes.status(1).frontier()).isGreaterThan(from + SECOND);
    world.machine(0).resume();
    world.runFor(SECOND / 10);

    assertThat(holdAtHome("backlog", from + 1)).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void norByANodeThatIsCutOff() {
    boot(3);
    long from = hold(0);
    world.network().isolate(0);
    world.runFor(SECOND);

    for (int i = 0; i < 50; i++) {
      assertThat(holdAtHome("backlog", from + i)).isEqualTo(Refusal.UNAVAILABLE);
      world.runFor(SECOND / 10);
    }
  }

  private @Nullable Refusal holdAtHome(String name, long fromMicros) {
    List<Receipt.@Nullable Refused> got = new ArrayList<>();
    nodes.call(0, node -> got.add(node.hold(name, fromMicros, "token")));
    assertThat(world.runUntil(() -> !got.isEmpty(), SECOND)).isTrue();
    Receipt.Refused refused = got.get(0);
    return refused == null ? null : refused.refusal();
  }

  @Test
  void finalsDoNotWaitLongForASilentNodesHoldAndStatusSaysWhatIsLeftOfIt() {
    boot(3);
    long from = hold(0);

    world.machine(0).pause();
    world.runFor(7 * SECOND);
    assertThat(nodes.status(1).frontier()).isGreaterThan(world.nowMicros() - 2 * SECOND);
    world.machine(0).resume();
    awaitReady();

    assertThat(nodes.status(0).holds().get("backlog").fromMicros())
        .isGreaterThan(from + 7 * SECOND);
  }

  /** The node soon refuses to move the hold, but is not silent. */
  @Test
  void finalsWaitNoMoreThanAHorizonForTheHoldOfANodeWhoseDiskHangs() {
    boot(3);
    hold(0);
    long horizonMicros = world.layout().settings().horizonMicros();

    world.machine(0).disk().setDelay(600 * SECOND);
    for (long waited = 0; waited < horizonMicros + 10 * SECOND; waited += SECOND) {
      nodes.call(0, node -> node.hold("backlog", world.nowMicros(), "token"));
      world.runFor(SECOND);
      assertThat(world.nowMicros() - nodes.status(1).frontier())
          .isLessThan(horizonMicros + 2 * SECOND);
    }

    assertThat(nodes.status(1).frontier()).isGreaterThan(world.nowMicros() - 2 * SECOND);
  }

  @Test
  void finalsDoNotWaitForTheHoldOfAKilledProcess() {
    boot(3);
    hold(0);

    world.machine(0).kill();
    world.runFor(2 * SECOND);

    assertThat(nodes.status(1).frontier()).isGreaterThan(world.nowMicros() - 2 * SECOND);
  }

  @Test
  void aHoldWhoseLiftWasLostInAnOutageSoonLapses() {
    boot(3);
    hold(0, 1, 2);

    restartAllAfter(3 * SECOND);

    world.runFor(7 * SECOND);
    assertThat(send(world.nowMicros() - 7 * SECOND)).isInstanceOf(Receipt.Saved.class);
    world.runFor(5 * SECOND);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  @Test
  void aLiftedHoldDoesNotComeBack() {
    boot(1);
    hold(0);
    nodes.call(0, node -> node.liftHold("backlog", "token"));
    world.runFor(SECOND / 2);

    restartAllAfter(10 * SECOND);

    world.runFor(SECOND);
    assertThat(lagMicros()).isLessThan(2 * SECOND);
  }

  /** Another hold has just been saved, so no periodic write comes in time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfirmedHoldOutlivesAPowerCutInTheSameMoment(boolean movesBack) {
    boot(1);
    if (movesBack) {
      assertThat(holdDurably("backlog", world.nowMicros() + 20 * SECOND)).isEmpty();
    }
    assertThat(holdDurably("other", world.nowMicros() + 20 * SECOND)).isEmpty();
    long from = world.nowMicros() + SECOND / 10;

    assertThat(holdDurably("backlog", from)).isEmpty();
    restartAllAfter(3 * SECOND);

    assertThat(send(from)).isInstanceOf(Receipt.Saved.class);
  }

  @Test
  void aDiskThatCanNotSaveHoldsRefusesNewOnesAndStillLetsOthersMoveOn() {
    boot(3);
    assertThat(holdDurably("old", world.nowMicros() + 20 * SECOND)).isEmpty();
    world.machine(0).disk().stall("holds/placed");

    Optional<Refusal> ofNew = holdDurably("new", world.nowMicros() + SECOND / 10);
    Optional<Refusal> ofMove = holdDurably("old", world.nowMicros() + 20 * SECOND);

    assertThat(ofNew).contains(Refusal.UNAVAILABLE);
    assertThat(ofMove).isEmpty();
    assertThat(nodes.status(0).holds()).containsOnlyKeys("old");
  }

  private Optional<Refusal> holdDurably(String name, long fromMicros) {
    List<Optional<Receipt.Refused>> got = new ArrayList<>();
    nodes.call(0, node -> node.holdDurably(name, fromMicros, "token", got::add));
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0).map(Receipt.Refused::refusal);
  }

  private void boot(int size) {
    boot(size, Settings.DEFAULTS);
  }

  private void boot(int size, Settings settings) {
    world = new World(size, Cluster.standard(size, settings));
    nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE);
    awaitReady();
    world.runFor(3 * SECOND);
  }

  private long hold(int... holders) {
    long from = world.nowMicros() + SECOND / 10;
    for (int holder : holders) {
      nodes.call(holder, node -> assertThat(node.hold("backlog", from, "token")).isNull());
    }
    world.runFor(SECOND);
    return from;
  }

  private void restartAllAfter(long micros) {
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(micros);
    world.machines().forEach(SimulatedMachine::start);
    awaitReady();
  }

  private void stop(int node) {
    nodes.shutDown(world.machine(node));
    assertThat(world.runUntil(() -> !world.machine(node).isUp(), 10 * SECOND)).isTrue();
  }

  private void restartTheHome() {
    world.machine(0).kill();
    world.runFor(8 * SECOND);
    world.machine(0).start();
    awaitReady();
  }

  private void awaitReady() {
    world.runFor(SECOND);
    for (int tenths = 0;
        !IntStream.range(0, nodes.size()).allMatch(node -> nodes.status(node).ready());
        tenths++) {
      assertThat(tenths).as("tenths of a second until all are ready").isLessThan(300);
      world.runFor(SECOND / 10);
    }
  }

  private Receipt send(long timeMicros) {
    Event event = Event.signal("s", "shop").withStamp(new Stamp(timeMicros, timeMicros));
    List<Receipt> got = new ArrayList<>();
    nodes.submit(0, List.of(event), receipts -> got.add(receipts.get(0)));
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0);
  }

  private long lagMicros() {
    return world.nowMicros() - nodes.status(0).frontier();
  }
}
