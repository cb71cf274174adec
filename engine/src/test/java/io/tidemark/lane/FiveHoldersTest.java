package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each of five nodes holds every lane. All times are simulated. */
@Tag("slow")
class FiveHoldersTest {
  private LaneFixture fixture;
  private World world;

  FiveHoldersTest() {
    start(1);
  }

  private void start(long seed) {
    fixture = new LaneFixture(seed, 5, 5);
    world = fixture.world;
    fixture.awaitWhole();
  }

  @Test
  void aFollowerCommitsByTheNoticesOfTheLeaderAndOneMore() {
    List<byte[]> appends = syncOnNodesZeroAndOneOnly();
    long before = fixture.lane(0, 0).committed();

    deliverToNodeTwo(appends);

    assertThat(fixture.lane(2, 0).committed()).isGreaterThan(before + 10);
    assertThat(fixture.lane(0, 0).committed()).as("the leader hears of none").isEqualTo(before);
  }

  @Test
  void followersCommitWhileTheLeadersSyncIsLate() {
    world.machine(0).disk().setDelay(4 * SECOND);
    world.runFor(100 * MILLI);
    // The leader can't count, so only the followers' notices to each other are left.
    world.network().drop((from, to, message) -> to == 0 && isReport(message));
    world.runFor(100 * MILLI);
    long appended = fixture.lane(0, 0).last();

    world.runFor(400 * MILLI);

    assertThat(fixture.lane(0, 0).committed()).isLessThan(appended);
    assertThat(fixture.lane(2, 0).committed()).isGreaterThanOrEqualTo(appended);
  }

  @Test
  void aNoticeLapsesWhenItsSenderStartsAgain() {
    List<byte[]> appends = syncOnNodesZeroAndOneOnly();
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.network().drop((from, to, message) -> from == 1 && to == 2 && isReport(message));
    world.machine(1).start();
    world.runFor(2 * SECOND);
    long before = fixture.lane(2, 0).last();

    deliverToNodeTwo(appends);

    assertThat(fixture.lane(2, 0).last()).isGreaterThan(before + 10);
    assertThat(fixture.lane(2, 0).committed()).isLessThanOrEqualTo(before);
  }

  @Test
  void anyTwoMayDieTogether() {
    for (int one = 0; one < 5; one++) {
      for (int other = 0; other < one; other++) {
        world.machine(one).crash();
        world.machine(other).crash();
        world.runFor(100 * MILLI);

        assertThat(fixture.confirmsWithin(0, SECOND)).as("without %d and %d", one, other).isTrue();
        world.machines().forEach(SimulatedMachine::start);
        fixture.awaitWhole();
        world.runFor(5 * SECOND);
      }
    }
    fixture.assertRecovers();
  }

  @Test
  void aHolderThatDiesJustAfterTheLeaderIsNotWaitedForAsItsSuccessor() {
    // Its report that it has no leader is then the first to arrive, and so is the end of its
    // process.
    IntStream.of(2, 3).forEach(node -> world.network().slowSending(node, 80 * MILLI));
    world.machine(0).kill();
    world.runFor(50 * MILLI);
    world.machine(1).kill();

    assertThat(microsUntilAnotherLeads()).isLessThan(600 * MILLI);
  }

  @Test
  void norIsOneThatHangsOnceItHasBeenChosen() {
    world.machine(0).kill();
    world.runFor(50 * MILLI);
    world.machine(1).pause();

    assertThat(microsUntilAnotherLeads()).isLessThan(850 * MILLI);
  }

  /** The slow leader's entries go on arriving while the others choose. */
  @Test
  void twoThatTurnSlowAreReplacedInOneElection() {
    for (int delay = 250; delay <= 500; delay += 50) {
      start(delay);
      world.network().slowSending(0, delay * MILLI);
      world.network().slowSending(1, delay * MILLI);

      assertThat(microsUntilAnotherLeads()).as("delay %d", delay).isLessThan(600 * MILLI);
    }
  }

  /**
   * Each seed cuts the power at another moment, and so tears other entries that only their leaders
   * had.
   */
  @Test
  void afterAPowerCutFourGoOnWithoutTheFifth() {
    for (int seed = 0; seed < 45; seed++) {
      start(seed);
      int missing = seed % 5;
      world.machines().forEach(machine -> machine.disk().setDelay(200 * MILLI));
      world.runFor(SECOND + world.random().nextLong(200 * MILLI));
      Cancellable cut = world.network().drop((from, to, message) -> true);
      world.runFor(300 * MILLI);
      world.machines().forEach(machine -> machine.disk().cutPowerAtChange(2));
      world.runFor(500 * MILLI);
      world.machines().forEach(SimulatedMachine::crash);
      cut.cancel();
      for (SimulatedMachine machine : world.machines()) {
        machine.disk().repair();
        machine.disk().setDelay(MILLI);
      }

      startNodes(IntStream.range(0, 5).filter(node -> node != missing).toArray());

      for (int lane = 0; lane < 5; lane++) {
        assertThat(fixture.confirmsWithin(lane, 10 * SECOND))
            .as("seed %d, lane %d", seed, lane)
            .isTrue();
      }
      startNodes(missing);
      fixture.assertRecovers();
    }
  }

  @Test
  void threeDoNotSinceOneOfTheirDisksMayBeOld() {
    confirmOnThreeAndCutPower(1);

    startNodes(1, 3, 4);

    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isFalse();
    startNodes(2);
    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isTrue();
    startNodes(0);
    fixture.assertRecovers();
  }

  @Test
  void anEmptyDiskIsNotOneOfTheFour() {
    confirmOnThreeAndCutPower(1);
    world.machine(0).disk().wipe();

    startNodes(0, 1, 3, 4);

    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isFalse();
    startNodes(2);
    fixture.assertRecovers();
  }

  @Test
  void aFifthThatIsOnlyLateMakesUpForASecondOldDisk() {
    confirmOnThreeAndCutPower(0, 1);

    startNodes(0, 1, 3, 4);
    world.runFor(600 * MILLI);
    startNodes(2);

    fixture.assertRecovers();
  }

  /** Lane 0's last confirmed entries are on nodes 0, 1 and 2. Some of those then go back. */
  private void confirmOnThreeAndCutPower(int... goingBack) {
    List<SimulatedDisk> snapshots =
        world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    Cancellable cut = world.network().isolate(3, 4);
    world.runFor(2 * SECOND);
    assertThat(fixture.confirmsWithin(0, SECOND)).isTrue();
    world.machines().forEach(SimulatedMachine::crash);
    cut.cancel();
    for (int node : goingBack) {
      world.machine(node).disk().rollBackTo(snapshots.get(node));
    }
  }

  /** Returns the appends that node 2 has missed. No node hears a quorum, so the term stays. */
  private List<byte[]> syncOnNodesZeroAndOneOnly() {
    List<byte[]> appends = new ArrayList<>();
    world
        .network()
        .drop(
            (from, to, message) -> {
              if (LaneFixture.isAbout(0, message) && LaneFixture.isAppend(message) && to > 1) {
                return to > 2 || appends.add(message);
              }
              return isReport(message) && !(from < 2 && to < 3);
            });
    world.runFor(500 * MILLI);
    // Once the leader gave up, it would make a quorum of leaderless holders.
    world.network().drop((from, to, message) -> from == 0 && to == 2 && isReport(message));
    return appends;
  }

  private void deliverToNodeTwo(List<byte[]> appends) {
    for (byte[] append : List.copyOf(appends)) {
      WireReader in = new WireReader(append);
      world
          .machine(2)
          .host()
          .loop()
          .execute(() -> fixture.lanes(2).receive(MessageTopic.of(in.int8()), 0, in));
    }
    world.runFor(100 * MILLI);
  }

  private long microsUntilAnotherLeads() {
    long start = world.nowMicros();
    world.runUntil(
        () -> IntStream.of(2, 3, 4).anyMatch(node -> fixture.lane(node, 0).leads()), 5 * SECOND);

    return world.nowMicros() - start;
  }

  private void startNodes(int... nodes) {
    IntStream.of(nodes).mapToObj(world::machine).forEach(SimulatedMachine::start);
  }

  private static boolean isReport(byte[] message) {
    return LaneFixture.isAbout(0, message) && LaneFixture.isReport(message);
  }
}
