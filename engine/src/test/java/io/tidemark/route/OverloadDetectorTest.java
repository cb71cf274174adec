package io.tidemark.route;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long STEP = 50 * MILLI;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private OverloadDetector overloadDetector;
  private long fed;
  private long worked;

  @BeforeEach
  void start() {
    world.boot(host -> (from, message) -> {});
    overloadDetector = new OverloadDetector(world.machine(0).host(), () -> worked, () -> 0);
    assertThat(isEverOverloaded(1, 1, 5 * SECOND)).isFalse();
  }

  @Test
  void anOwnerThatFallsBehindIsOverloadedUntilItsQueueIsShort() {
    assertThat(isEverOverloaded(1, 0.5, 2 * SECOND)).isTrue();
    assertThat(isEverOverloaded(1, 1, 2 * SECOND)).isTrue();
    assertThat(isEverOverloaded(1, 1.5, 2 * SECOND)).isTrue();
    assertThat(isEverOverloaded(1, 1.5, 5 * SECOND)).isFalse();
  }

  @Test
  void aStallAndACatchUpInFitsAndStartsAreNoStrain() {
    assertThat(isEverOverloaded(0, 1, 600 * SECOND)).isFalse();
    for (int fit = 0; fit < 20; fit++) {
      assertThat(isEverOverloaded(6, 5, SECOND)).isFalse();
      assertThat(isEverOverloaded(0, 0, SECOND)).isFalse();
    }
  }

  @Test
  void theBacklogOfAStallSlowsNoProducerForAsLongAsItShrinks() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    fed += 60 * SECOND;
    assertThat(isEverOverloaded(1, 0, SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 1.2, 400 * SECOND)).isFalse();
  }

  @Test
  void aBacklogThatHardlyShrinksSlowsProducersInTheEnd() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    fed += 60 * SECOND;
    assertThat(isEverOverloaded(1, 1.05, 25 * SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 1.05, 15 * SECOND)).isTrue();
  }

  @Test
  void aBacklogThatGrowsSlowsProducersGentlyAndOnlyUntilItShrinks() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    fed += 60 * SECOND;
    assertThat(isEverOverloaded(1, 0.5, 8 * SECOND)).isTrue();
    isEverOverloaded(1, 0.5, 120 * SECOND);
    assertThat(overloadDetector.waitMicros()).isBetween(Timing.QUEUE_MICROS, SECOND);
    isEverOverloaded(1, 2, SECOND);
    assertThat(isEverOverloaded(1, 2, 30 * SECOND)).isFalse();
  }

  @Test
  void whatWasGainedExcusesASetbackForAsLongAsTheStallLasted() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    fed += 60 * SECOND;
    assertThat(isEverOverloaded(1, 12, 5 * SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 0.9, 50 * SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 0.9, 25 * SECOND)).isTrue();
  }

  @Test
  void aShortStallDoesNotEndTheTimeThatALongOneHasEarned() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 1, SECOND)).isFalse();
    assertThat(isEverOverloaded(0, 1, 7 * SECOND)).isFalse();
    fed += 67 * SECOND;
    assertThat(isEverOverloaded(1, 1.2, 45 * SECOND)).isFalse();
    assertThat(overloadDetector.slackMicros()).isEqualTo(Micros.NEVER);
  }

  @Test
  void anOwnerThatHasCaughtUpIsExcusedNoLonger() {
    assertThat(isEverOverloaded(0, 1, 60 * SECOND)).isFalse();
    fed += 60 * SECOND;
    assertThat(isEverOverloaded(1, 20, 8 * SECOND)).isFalse();
    assertThat(isEverOverloaded(1, 0.5, 2 * SECOND)).isTrue();
  }

  @Test
  void aFrontierThatWaitsForTheOwnersOwnQueueExcusesNothing() {
    assertThat(isEverOverloaded(1, 0, 5 * SECOND)).isTrue();
    isEverOverloaded(0, 0, 60 * SECOND);
    isEverOverloaded(1, 0.9, SECOND);
    assertThat(isEverOverloaded(1, 0.9, SECOND)).isTrue();
  }

  /** The speeds are in seconds of events for each second that passes. */
  private boolean isEverOverloaded(double feeding, double working, long micros) {
    boolean overloaded = false;
    for (long left = micros; left > 0; left -= STEP) {
      world.runFor(STEP);
      fed += (long) (feeding * STEP);
      worked = Math.min(fed, worked + (long) (working * STEP));
      overloadDetector.fed(0, fed);
      overloaded |= overloadDetector.waitMicros() > Timing.QUEUE_MICROS;
    }
    return overloaded;
  }
}
