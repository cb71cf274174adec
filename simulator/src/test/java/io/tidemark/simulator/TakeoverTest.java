package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** How soon whole nodes act on a failure. All times are simulated, and all clocks are exact. */
class TakeoverTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final SimulatedCluster nodes = new SimulatedCluster(world);

  TakeoverTest() {
    world.machines().forEach(machine -> machine.setClock(0, MILLI, 0));
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(4 * SECOND - world.nowMicros() % SECOND);
  }

  @Test
  void aShortSilenceIsBorneInTheMiddleOfAWindow() {
    world.runFor(310 * MILLI);
    assertThat(takeoversAfterAPause()).isZero();
  }

  @Test
  void theSameSilenceIsNotBorneWhileAWindowWaitsForIt() {
    world.runFor(910 * MILLI);
    assertThat(takeoversAfterAPause()).isPositive();
  }

  @Test
  void norIsItBorneJustAfterAWindowsEndWhileItsPairsWait() {
    world.runFor(1_010 * MILLI);
    assertThat(takeoversAfterAPause()).isPositive();
  }

  @Test
  void aLeaderThatReallyFailedGetsNoLongerLimitAfterItsReturn() {
    world.machine(0).pause();
    world.runFor(2 * SECOND);
    world.machine(0).resume();
    world.runFor(6_910 * MILLI);
    assertThat(takeoversAfterAPause()).isPositive();
  }

  @Test
  void streamsOfAProcessThatHasEndedAreReplacedAtOnce() {
    long before = sum(node -> count(node, Counter.FEED_FAILOVERS));
    world.machine(0).kill();
    world.runFor(100 * MILLI);
    assertThat(sum(node -> count(node, Counter.FEED_FAILOVERS))).isGreaterThan(before);
  }

  @Test
  void theFollowerThatFeedsTheRelaysLeavesTheLeadToTheOther() {
    int other = world.layout().holders(0)[2];
    long before = count(other, Counter.LANE_TAKEOVERS);
    world.machine(0).pause();
    world.runFor(SECOND);
    assertThat(count(other, Counter.LANE_TAKEOVERS)).isEqualTo(before + 1);
  }

  private long takeoversAfterAPause() {
    long before = sum(node -> count(node, Counter.LANE_TAKEOVERS));
    world.machine(0).pause();
    world.runFor(340 * MILLI);
    world.machine(0).resume();
    world.runFor(500 * MILLI);
    return sum(node -> count(node, Counter.LANE_TAKEOVERS)) - before;
  }

  /** Over the nodes that nothing happens to. */
  private static long sum(ToLongFunction<Integer> value) {
    return value.applyAsLong(1) + value.applyAsLong(2);
  }

  private long count(int node, Counter counter) {
    return world.machine(node).host().counters().get(counter);
  }
}
