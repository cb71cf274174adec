package io.tidemark.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.Gossip;
import io.tidemark.host.Permits;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LeaseFixture;
import io.tidemark.membership.LostStatements;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class CheckedClockTest {
  private static final long HOUR = 3_600 * SECOND;
  private static final long YEAR = 365 * 24 * HOUR;
  private World world = new World(1, Cluster.standard(18, Settings.DEFAULTS));
  private CheckedClock[] clocks = new CheckedClock[18];
  private final Gossip[] gossips = new Gossip[18];

  private void resize(int nodes) {
    world = new World(1, Cluster.standard(nodes, Settings.DEFAULTS));
    clocks = new CheckedClock[nodes];
  }

  private void boot() {
    world.boot(
        host -> {
          clocks[host.self()] = new CheckedClock(host);
          Gossip gossip =
              new Gossip(
                  host,
                  clocks[host.self()],
                  new ClusterProgress(host.layout()),
                  new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                  LeaseFixture.of(host, clocks[host.self()]));
          gossips[host.self()] = gossip;
          return (from, message) ->
              gossip.receive(from, new WireReader(message, 1, message.length - 1));
        });
  }

  @Test
  void noClockIsTrustedBeforeItIsChecked() {
    boot();
    assertThat(clocks)
        .allMatch(clock -> clock.trusted() == null && clock.passedMicros() == Micros.BEGINNING);
    world.runFor(SECOND);
    assertThat(clocks).allMatch(clock -> clock.trusted() != null);
  }

  @Test
  void aJumpIsCaughtAtTheNextReadingAndForgivenAtOnce() {
    boot();
    world.runFor(SECOND);
    world.machine(3).clock().jump(HOUR);
    assertFollowsItsPeers(3);
    assertThat(clocks[3].distrustReason()).contains("ahead of");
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
    assertThat(clocks[5].distrustReason()).contains("Most clocks have jumped");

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
    assertThat(clocks).allMatch(clock -> clock.passedMicros() < world.nowMicros() + 32 * SECOND);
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

  /** Its word is then that of all who saw the jump with it, so no one clock can be the cause. */
  @ParameterizedTest
  @CsvSource({"3, 3600", "6, 3600", "6, -3600"})
  void aJumpThatTwoNodesSawIsRememberedWhileAnyNodeRuns(int nodes, long seconds) {
    resize(nodes);
    boot();
    world.runFor(2 * SECOND);
    world.machines().forEach(machine -> machine.clock().jump(seconds * SECOND));
    world.runFor(5 * SECOND);

    for (int survivor = 0; survivor < 2; survivor++) {
      for (int node = 0; node < nodes; node++) {
        if (node != survivor) {
          restart(node);
        }
      }
      assertNoTimePassesEarly(nodes, 10 * SECOND);
      assertAllFollowMonotonicTime();
    }

    clocks[0].acceptJump();
    world.runFor(10 * SECOND);
    assertAllAreTrusted();
  }

  @Test
  void aJumpThatIsOverGivesOneNodesClockNoMoreWeight() {
    resize(6);
    boot();
    world.runFor(2 * SECOND);
    world.machines().forEach(machine -> machine.clock().jump(HOUR));
    world.runFor(5 * SECOND);
    world.machines().forEach(machine -> machine.clock().reset());
    world.runFor(5 * SECOND);
    IntStream.range(1, 6).forEach(node -> world.machine(node).crash());
    spoilMonotonicClock(0, -HOUR);

    IntStream.range(1, 6).forEach(node -> world.machine(node).start());
    world.runFor(10 * SECOND);

    assertAllAreTrusted();
  }

  /** Its monotonic clock alone is wrong, or both of its clocks are. */
  @ParameterizedTest
  @CsvSource({"60, false", "-3600, false", "60, true", "-3600, true"})
  void oneNodeThatRanDoesNotOutvoteTheClocksOfThoseThatStart(long seconds, boolean wallToo) {
    resize(6);
    boot();
    world.runFor(2 * SECOND);
    IntStream.range(1, 6).forEach(node -> world.machine(node).crash());
    spoilMonotonicClock(0, seconds * SECOND);
    world.machine(0).clock().jump(wallToo ? seconds * SECOND : 0);

    IntStream.range(1, 6).forEach(node -> world.machine(node).start());
    assertNoTimePassesEarly(6, 10 * SECOND);

    assertThat(Arrays.copyOfRange(clocks, wallToo ? 1 : 0, 6))
        .allMatch(clock -> clock.trusted() != null);
    assertThat(clocks).allMatch(clock -> clock.passedMicros() > world.nowMicros() - SECOND);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void withoutAMajorityOneNodesFastClocksStillPassNoTimeEarly(boolean wallToo) {
    resize(6);
    boot();
    world.runFor(2 * SECOND);
    IntStream.range(3, 6).forEach(node -> world.machine(node).crash());
    world.runFor(12 * SECOND);
    world.machine(0).monotonic().slew(83_333, HOUR);
    world.machine(0).clock().drift(wallToo ? 83_333 : 0);

    world.runFor(120 * SECOND);

    assertThat(Arrays.copyOf(clocks, 3))
        .allMatch(clock -> Math.abs(clock.passedMicros() - world.nowMicros()) < SECOND);
  }

  /** To the node itself that looks like a pause, after which its clocks would be right. */
  @ParameterizedTest
  @CsvSource({
    "3, 900, false",
    "6, 2000, false",
    "6, 4500, false",
    "6, 2000, true",
    "18, 60000, false"
  })
  void aLeapOfBothClocksOfOneNodePassesNoTimeEarly(int nodes, long millis, boolean cutOff) {
    resize(nodes);
    boot();
    world.runFor(10 * SECOND);
    if (cutOff) {
      world.network().isolate(0);
    }

    world.machine(0).monotonic().leap(millis * MILLI);
    world.machine(0).clock().jump(millis * MILLI);

    for (int step = 0; step < 1500; step++) {
      assertThat(clocks[0].passedMicros() - world.nowMicros()).isLessThan(500 * MILLI);
      world.runFor(10 * MILLI);
    }
  }

  @Test
  void afterAPauseTimePassesAgainAsSoonAsAPeerHasAnswered() {
    resize(6);
    boot();
    world.runFor(10 * SECOND);
    world.machine(0).pause();
    world.runFor(2 * SECOND);
    world.machine(0).resume();
    world.runFor(500 * MILLI);

    for (int step = 0; step < 1000; step++) {
      assertThat(clocks[0].passedMicros()).isEqualTo(clocks[0].trusted().earliest());
      world.runFor(10 * MILLI);
    }
  }

  /** The node that is left has the jump from the first survivor, and has not asked it since. */
  @Test
  void aJumpIsRememberedByANodeThatHasOnlyJustBeenToldOfIt() {
    for (int teller = 0; teller < 2; teller++) {
      for (int left = 2; left < 6; left++) {
        resize(6);
        boot();
        world.runFor(2 * SECOND);
        world.machines().forEach(machine -> machine.clock().jump(HOUR));
        world.runFor(5 * SECOND);
        restartAllBut(teller);
        int told = left;
        world.runFor(MILLI);
        world.runUntil(() -> clocks[told].jumpMicros() != 0, 10 * SECOND);

        restartAllBut(told);

        assertNoTimePassesEarly(6, 5 * SECOND);
      }
    }
  }

  @Test
  void smallJumpsAddUpAcrossARestartOfAllNodesButOne() {
    resize(6);
    boot();
    for (int jumps = 0; jumps < 4; jumps++) {
      world.runFor(5 * SECOND);
      world.machines().forEach(machine -> machine.clock().jump(20 * SECOND));
      world.runFor(5 * SECOND);
      restartAllBut(0);
    }
    world.runFor(10 * SECOND);

    assertThat(clocks).allMatch(clock -> clock.passedMicros() < world.nowMicros() + 32 * SECOND);
  }

  private void restartAllBut(int survivor) {
    IntStream.range(0, clocks.length).filter(node -> node != survivor).forEach(this::restart);
  }

  @Test
  void oneNodesSteadyTimeDoesNotUseUpTheOthersAllowanceForJumps() {
    resize(6);
    boot();
    world.runFor(2 * SECOND);
    IntStream.range(1, 6).forEach(node -> world.machine(node).crash());
    spoilMonotonicClock(0, 29 * SECOND);
    IntStream.range(1, 6).forEach(node -> world.machine(node).start());
    world.runFor(10 * SECOND);

    world.machines().forEach(machine -> machine.clock().jump(-5 * SECOND));
    world.runFor(10 * SECOND);

    assertAllAreTrusted();
  }

  private void spoilMonotonicClock(int node, long errorMicros) {
    if (errorMicros > 0) {
      world.machine(node).monotonic().slew(83_333, errorMicros);
      world.runFor(12 * errorMicros);
    } else {
      world.machine(node).suspend();
      world.skip(-errorMicros);
      world.machine(node).resume();
    }
  }

  private void assertNoTimePassesEarly(int nodes, long forMicros) {
    for (long step = 0; step < forMicros; step += 10 * MILLI) {
      world.runFor(10 * MILLI);
      assertThat(Arrays.copyOf(clocks, nodes))
          .allMatch(clock -> clock.passedMicros() < world.nowMicros() + SECOND);
    }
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
    world.machines().stream().filter(one -> one.node() % 6 != 0).forEach(SimulatedMachine::suspend);
    world.skip(HOUR);
    world.machines().forEach(SimulatedMachine::resume);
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

  /** The liars all differ, or else they agree but are not in most regions. */
  @ParameterizedTest
  @CsvSource({"3, 7", "6, 7", "3, 0"})
  void oneWrongClockInRegionsOfTwoDoesNotKeepTheOthersFromStarting(int liars, long secondsApart) {
    resize(12);
    for (int node = 0; node < liars; node++) {
      world.machine(node).clock().jump((60 + secondsApart * node) * SECOND);
    }
    boot();
    world.runFor(5 * SECOND);
    restart(11);
    world.runFor(5 * SECOND);
    IntStream.range(0, liars).forEach(this::assertFollowsItsPeers);
    assertThat(Arrays.copyOfRange(clocks, liars, 12)).allMatch(clock -> clock.trusted() != null);
  }

  @Test
  void aLieThatTiesMostOrAllRegionsIsNotBelieved() {
    resize(12);
    boot();
    world.runFor(SECOND);
    IntStream.range(0, 4).forEach(node -> world.machine(node).clock().jump(20 * SECOND));
    world.runFor(10 * SECOND);
    restart(11);
    world.runFor(20 * SECOND);
    IntStream.range(0, 4).forEach(node -> assertThat(clocks[node].trusted()).isNull());
    assertThat(clocks).allMatch(clock -> clock.passedMicros() <= world.nowMicros());
    assertThat(clocks[11].trusted()).isNotNull();

    IntStream.range(4, 6).forEach(node -> world.machine(node).clock().jump(20 * SECOND));
    world.runFor(20 * SECOND);
    IntStream.range(0, 6).forEach(this::assertFollowsItsPeers);
  }

  @Test
  void aNodeThatWrongClocksKeepFromStartingNamesThem() {
    resize(6);
    IntStream.range(0, 3).forEach(node -> world.machine(node).clock().jump(HOUR));
    boot();
    world.runFor(20 * SECOND);
    assertThat(clocks[5].trusted()).isNull();
    assertThat(clocks[5].distrustReason())
        .contains("The clocks of virginia-0, us-west-0, london-0 do not confirm it");

    world.machine(0).clock().reset();
    world.runFor(2 * SECOND);
    assertThat(clocks[5].trusted()).isNotNull();
  }

  @Test
  void withHalfOfTheRegionsGoneOnlyAnOperatorLetsNodesStartAndARestartRemembersThat() {
    loseHalfOfSixRegions();
    world.skip(YEAR);
    world.runFor(60 * SECOND);
    assertThat(clocks[0].trusted()).isNull();
    assertThat(clocks[0].distrustReason())
        .contains(world.layout().cluster().name(5), "There is no answer from");

    declareGone(3, 4, 5);
    assertThat(Arrays.copyOf(clocks, 3)).allMatch(clock -> clock.trusted() != null);
    assertThat(gossips[0].failureDetector().inTouchMicros()).isPositive();

    world.machines().forEach(SimulatedMachine::crash);
    IntStream.range(0, 3).forEach(node -> world.machine(node).start());
    world.runFor(5 * SECOND);
    assertThat(Arrays.copyOf(clocks, 3)).allMatch(clock -> clock.trusted() != null);
  }

  @Test
  void goneNodesThatCameBackEmptyCountAgainUntilTheyAreDeclaredAnew() {
    loseHalfOfSixRegions();
    declareGone(3, 4, 5);
    for (int node = 3; node < 6; node++) {
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
    world.runFor(5 * SECOND);
    assertAllAreTrusted();

    assertThatThreeOfSixCannotStart();
  }

  @Test
  void namingANodeThatRunsDoesNotTakeItsSayAway() {
    resize(6);
    boot();
    world.runFor(3 * SECOND);
    IntStream.range(0, 3).forEach(node -> gossips[node].declareGone(Set.of(3, 4, 5)));
    IntStream.range(3, 6).forEach(node -> world.machine(node).crash());
    world.runFor(5 * SECOND);

    assertThatThreeOfSixCannotStart();
  }

  @Test
  void aSavedDeclarationThatIsOutOfDateDoesNotLetAWrongClockAgreeWithItself() {
    resize(3);
    boot();
    world.machine(1).crash();
    world.machine(2).crash();
    world.runFor(2 * SECOND);
    gossips[0].declareGone(Set.of(1, 2));
    world.runFor(SECOND);
    world.machine(0).crash();
    world.machine(0).clock().jump(HOUR);

    world.machine(0).start();
    world.loop().schedule(SECOND, () -> world.machines().forEach(SimulatedMachine::start));
    for (int step = 0; step < 500; step++) {
      world.runFor(10 * MILLI);
      assertThat(clocks[0].passedMicros()).isLessThanOrEqualTo(world.nowMicros());
    }
    assertFollowsItsPeers(0);
  }

  private void loseHalfOfSixRegions() {
    resize(6);
    boot();
    world.runFor(SECOND);
    assertThatThreeOfSixCannotStart();
  }

  private void assertThatThreeOfSixCannotStart() {
    world.machines().forEach(SimulatedMachine::crash);
    IntStream.range(0, 3).forEach(node -> world.machine(node).start());
    world.runFor(20 * SECOND);
    assertThat(Arrays.copyOf(clocks, 3))
        .allMatch(clock -> clock.passedMicros() == Micros.BEGINNING);
  }

  private void declareGone(Integer... nodes) {
    world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .forEach(machine -> gossips[machine.node()].declareGone(Set.of(nodes)));
    world.runFor(2 * SECOND);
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
      assertThat(clock.passedMicros()).isBetween(world.nowMicros() - SECOND, world.nowMicros());
    }
  }

  private void assertFollowsItsPeers(int node) {
    assertThat(clocks[node].trusted()).isNull();
    assertThat(clocks[node].passedMicros())
        .isBetween(world.nowMicros() - 500 * MILLI, world.nowMicros());
  }
}
