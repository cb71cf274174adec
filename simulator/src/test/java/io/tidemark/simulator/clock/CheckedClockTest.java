package io.tidemark.simulator.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Seats;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.Gossip;
import io.tidemark.gossip.Progress;
import io.tidemark.membership.ChangeLog;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CheckedClockTest {
  private static final long HOUR = 3_600 * SECOND;
  private static final long YEAR = 365 * 24 * HOUR;
  private final World world = new World(1, Cluster.standard(18, Settings.DEFAULTS));
  private final CheckedClock[] clocks = new CheckedClock[18];

  private void boot() {
    world.boot(
        host -> {
          Seats seats = new Seats(host::layout);
          clocks[host.self()] = new CheckedClock(host, seats);
          Gossip gossip =
              new Gossip(
                  host,
                  seats,
                  clocks[host.self()],
                  new Progress(host.layout()),
                  new ChangeLog(host));
          return (from, message) ->
              gossip.receive(from, new Reader(message, 1, message.length - 1));
        });
  }

  @Test
  void noClockIsTrustedBeforeItIsChecked() {
    boot();
    assertThat(clocks)
        .allMatch(clock -> clock.trusted() == null && clock.passed() == Micros.BEGINNING);
    world.runFor(SECOND);
    assertThat(clocks).allMatch(clock -> clock.trusted() != null);
  }

  @Test
  void aJumpIsCaughtAtTheNextReadingAndForgivenAtOnce() {
    boot();
    world.runFor(SECOND);
    world.machine(3).clock().jump(HOUR);
    assertFollowsItsPeers(3);
    assertThat(clocks[3].doubt()).contains("ahead of");
    world.machine(3).clock().reset();
    assertThat(clocks[3].trusted()).isNotNull();
  }

  @Test
  void aWholeRegionThatIsWrongFromTheStartIsOutvoted() {
    for (int node : world.layout().nodesIn(2)) {
      world.machine(node).clock().jump(-HOUR);
    }
    boot();
    world.runFor(10 * SECOND);
    for (int node = 0; node < clocks.length; node++) {
      if (node % 6 == 2) {
        assertFollowsItsPeers(node);
      } else {
        assertThat(clocks[node].trusted()).isNotNull();
      }
    }
  }

  @Test
  void aRegionThatIsCutOffCannotTalkItselfIntoAWrongTime() {
    boot();
    world.runFor(SECOND);
    world.network().isolate(world.layout().nodesIn(2));
    for (int node : world.layout().nodesIn(2)) {
      world.machine(node).clock().jump(HOUR);
    }
    world.runFor(30 * SECOND);
    assertFollowsItsPeers(2);
  }

  @Test
  void frozenRacingAndWideClocksAreSetAside() {
    boot();
    world.runFor(SECOND);
    world.machine(0).clock().freeze();
    world.machine(1).clock().drift(500_000);
    world.machine(2).clock().widen(251 * MILLI);
    world.runFor(1_500 * MILLI);
    for (int node = 0; node < 3; node++) {
      assertFollowsItsPeers(node);
    }
  }

  @Test
  void aJumpOfMostClocksIsNotBelievedAndIsForgottenWhenTheyReturn() {
    boot();
    world.runFor(SECOND);
    jumpMost(YEAR);
    world.runFor(30 * SECOND);
    assertAllFollowMonotonicTime();
    assertThat(clocks[0].jumpMicros()).isBetween(YEAR - SECOND, YEAR + SECOND);
    assertThat(clocks[5].doubt()).contains("clock accept");

    world.machines().forEach(machine -> machine.clock().reset());
    world.runFor(5 * SECOND);
    assertAllAreTrusted();
  }

  @Test
  void smallJumpsAddUpEvenAcrossARollingRestart() {
    boot();
    for (int node = 0; node < clocks.length; node++) {
      world.runFor(5 * SECOND);
      restart(node);
      world.machines().forEach(machine -> machine.clock().jump(10 * SECOND));
    }
    world.runFor(5 * SECOND);
    assertThat(clocks).allMatch(clock -> clock.trusted() == null);
    assertThat(clocks).allMatch(clock -> clock.passed() < world.now() + 32 * SECOND);
  }

  @Test
  void oneOperatorsWordReachesEveryNode() {
    boot();
    world.runFor(SECOND);
    assertThat(clocks[7].acceptJump()).isZero();
    world.machines().forEach(machine -> machine.clock().jump(HOUR));
    world.runFor(10 * SECOND);
    assertThat(clocks[7].acceptJump()).isBetween(HOUR - SECOND, HOUR + SECOND);
    world.runFor(10 * SECOND);
    assertAllAreTrusted();
  }

  @Test
  void nodesThatStartDeferToTheOneRegionThatRuns() {
    boot();
    world.runFor(SECOND);
    jumpMost(YEAR);
    for (int node = 0; node < clocks.length; node++) {
      if (node % 6 != 4) {
        restart(node);
      }
    }
    world.runFor(10 * SECOND);
    assertAllFollowMonotonicTime();
  }

  @Test
  void yearsOfHonestDriftAreNoJump() {
    world.machines().forEach(machine -> machine.monotonic().setRate(100));
    boot();
    for (int month = 0; month < 36; month++) {
      world.runFor(3 * SECOND);
      assertAllAreTrusted();
      world.skip(YEAR / 12);
      restart(month % clocks.length);
    }
  }

  @Test
  void waitingDoesNotExcuseAJumpButClocksMayReturnAfterWeeks() {
    world.machines().forEach(machine -> machine.monotonic().setRate(100));
    boot();
    world.runFor(SECOND);
    world.machines().forEach(machine -> machine.clock().jump(HOUR));
    world.runFor(5 * SECOND);
    world.skip(YEAR / 3);
    restart(3);
    world.runFor(10 * SECOND);
    assertThat(clocks).allMatch(clock -> clock.trusted() == null);

    world.machines().forEach(machine -> machine.clock().reset());
    world.runFor(10 * SECOND);
    assertAllAreTrusted();
  }

  @Test
  void machinesWhoseMonotonicClocksStoodStillLearnTheTimeFromOneThatRan() {
    boot();
    world.runFor(SECOND);
    world.machines().stream().filter(one -> one.node() % 6 != 0).forEach(Machine::suspend);
    world.skip(HOUR);
    world.machines().forEach(Machine::resume);
    world.runFor(10 * SECOND);
    assertAllAreTrusted();
  }

  @Test
  void oneWrongClockInEveryRegionDoesNotKeepOthersUntrustedForEver() {
    for (int node = 0; node < 6; node++) {
      world.machine(node).clock().jump((node + 1) * HOUR);
    }
    boot();
    world.runFor(120 * SECOND);
    assertThat(Arrays.copyOfRange(clocks, 6, clocks.length))
        .allMatch(clock -> clock.trusted() != null);
  }

  private void jumpMost(long micros) {
    world.machines().stream()
        .filter(one -> one.node() % 6 < 4)
        .forEach(one -> one.clock().jump(micros));
  }

  private void restart(int node) {
    world.machine(node).kill();
    world.machine(node).start();
  }

  private void assertAllAreTrusted() {
    assertThat(clocks).allMatch(clock -> clock.trusted() != null && clock.jumpMicros() == 0);
  }

  private void assertAllFollowMonotonicTime() {
    for (CheckedClock clock : clocks) {
      assertThat(clock.trusted()).isNull();
      assertThat(clock.passed()).isBetween(world.now() - SECOND, world.now());
    }
  }

  private void assertFollowsItsPeers(int node) {
    assertThat(clocks[node].trusted()).isNull();
    assertThat(clocks[node].passed()).isBetween(world.now() - 500 * MILLI, world.now());
  }
}
