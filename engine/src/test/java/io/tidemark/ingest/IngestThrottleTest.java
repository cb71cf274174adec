package io.tidemark.ingest;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Tuning;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A throttle in front of a queue that is worked off at a fixed rate, and reports 400 ms late. */
class IngestThrottleTest {
  private static final int CAPACITY_PER_MILLI = 10_000;

  private static final double FLOOR = IngestThrottle.floor(6, Tuning.USUAL);

  /** It starts a limit only in a surge. */
  private static final long SHORT_WAIT_MICROS = 300 * MILLI;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private long waitMicros;
  private final IngestThrottle throttle = new IngestThrottle(world.loop(), FLOOR);
  private int capacity = CAPACITY_PER_MILLI;
  private long steeredAtMicros;
  private long queued;
  private long longestQueueMillis;
  private long worked;
  private long refused;

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2, 10})
  void overloadLeavesTheClusterBusyAndItsQueueShort(double load) {
    offer(0.5, 10 * SECOND);
    offer(load, 20 * SECOND);
    offer(load, 60 * SECOND);
    assertThat(worked).isGreaterThan((long) (0.97 * CAPACITY_PER_MILLI * 60_000));
    assertThat(longestQueueMillis).isLessThan(400);
  }

  @Test
  void nothingIsRefusedBeforeAnOverloadOrSoonAfterIt() {
    offer(0.95, 20 * SECOND);
    assertThat(refused).isZero();
    offer(2, 20 * SECOND);
    assertThat(refused).isPositive();
    offer(0.8, 5 * SECOND);
    offer(0.8, 20 * SECOND);
    assertThat(refused).isZero();
  }

  @Test
  void aTrickleIsTakenHoweverBusyTheClusterIs() {
    waitMicros = SECOND;
    for (int second = 0; second < 20; second++) {
      assertThat(admits(throttle, 50_000)).isTrue();
      assertThat(admits(throttle, 50_000)).isTrue();
      world.runFor(SECOND);
    }
  }

  @Test
  void theLimitFollowsAClusterThatGetsMuchFaster() {
    capacity = CAPACITY_PER_MILLI / 4;
    offer(0.9, 20 * SECOND);
    capacity = CAPACITY_PER_MILLI;
    offer(0.9, 8 * SECOND);
    offer(0.9, 10 * SECOND);
    assertThat(refused).isZero();
  }

  @Test
  void aSteadyLoadsLimitStartsWithoutDebtWhateverTheLoopsClockReads() {
    Loop before = new ShiftedLoop(world.loop(), -2 * World.EPOCH_MICROS);
    IngestThrottle shifted = new IngestThrottle(before, FLOOR);
    for (int i = 0; i < 100; i++) {
      world.runFor(100 * MILLI);
      admits(shifted, 1_000_000);
    }
    waitMicros = SECOND;
    for (int i = 0; i < 6; i++) {
      world.runFor(100 * MILLI);
      assertThat(shifted.isLimiting()).isFalse();
      shifted.charge(1_000_000);
      shifted.steer(waitMicros, IngestThrottle.Onset.IN_A_SURGE);
    }
    assertThat(shifted.isLimiting()).isTrue();

    assertThat(admits(shifted, 10_000_000)).isTrue();
    assertThat(admits(shifted, 1)).isFalse();
  }

  @Test
  void aQueueThatIsBriefOrShrinksUnderASteadyLoadRefusesNothing() {
    for (int i = 0; i < 1_000; i++) {
      world.runFor(20 * MILLI);
      // After ten seconds a failure leaves two seconds of work, which take one to work off.
      waitMicros = i < 500 ? 0 : Math.max(0, 2 * SECOND - (i - 500) * 40 * MILLI);
      assertThat(admits(throttle, 200_000)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 500, 700})
  void aPauseThatIsMadeUpWithAFifthToSpareRefusesNothing(int millis) {
    offer(0.8, 10 * SECOND);
    capacity = 0;
    offer(0.8, millis * MILLI);
    long refusedInPause = refused;
    capacity = CAPACITY_PER_MILLI;
    offer(0.8, 10 * SECOND);

    assertThat(refusedInPause + refused).isZero();
  }

  @Test
  void whatProducersSendLateAfterAPauseIsNoSurge() {
    feed(40, 10_000, 0);
    feed(0, 500, 0);

    assertThat(feed(240, 100, SHORT_WAIT_MICROS)).isFalse();
    assertThat(feed(40, 1_000, SHORT_WAIT_MICROS)).isFalse();
  }

  @Test
  void aLimitIsNotKeptDownByStopsThatAreOverAtOnce() {
    feed(10, 10_000, 0);
    assertThat(feed(40, 300, SHORT_WAIT_MICROS)).isTrue();

    for (int i = 0; i < 60; i++) {
      feed(40, 200, 50 * MILLI);
      feed(40, 150, 450 * MILLI);
    }

    assertThat(throttle.usual()).isGreaterThan(36);
  }

  @Test
  void aSteepRiseIsASurgeUntilItHasBecomeUsual() {
    feed(10, 10_000, 0);
    feed(40, 5_000, 0);
    assertThat(feed(40, 1_000, SHORT_WAIT_MICROS)).isFalse();
    feed(40, 1_000, 0);
    assertThat(feed(160, 200, SHORT_WAIT_MICROS)).isTrue();
  }

  @Test
  void fewEventsAndASlowRiseAreNoSurge() {
    assertThat(feed(1, 10_000, SHORT_WAIT_MICROS)).isFalse();
    feed(30, 10_000, 0);
    for (int rate = 30; rate < 100; rate += 3) {
      assertThat(feed(rate, 1_000, SHORT_WAIT_MICROS)).isFalse();
    }
  }

  @Test
  void aFloodIntoAnIdleClusterIsASurge() {
    feed(0, 1_000, 0);
    assertThat(feed(30, 200, SHORT_WAIT_MICROS)).isTrue();
  }

  /** Says whether there was a limit at any time. */
  private boolean feed(int megabytesPerSecond, int millis, long heardMicros) {
    boolean wasLimiting = false;
    waitMicros = heardMicros;
    for (int left = millis; left > 0; left--) {
      world.runFor(MILLI);
      admits(throttle, megabytesPerSecond * 1_000);
      wasLimiting |= throttle.isLimiting();
    }
    return wasLimiting;
  }

  private boolean admits(IngestThrottle by, int bytes) {
    if (world.nowMicros() - steeredAtMicros >= 20 * MILLI) {
      steeredAtMicros = world.nowMicros();
      by.steer(waitMicros, IngestThrottle.Onset.IN_A_SURGE);
    }
    boolean isOpen = by.isOpen();
    if (isOpen) {
      by.charge(bytes);
    } else {
      by.noteRefusal();
    }
    return isOpen;
  }

  private record ShiftedLoop(Loop real, long shiftMicros) implements Loop {
    @Override
    public long nowMicros() {
      return real.nowMicros() + shiftMicros;
    }

    @Override
    public void execute(Runnable task) {
      real.execute(task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      return real.schedule(delayMicros, task);
    }
  }

  /** Offers so many times the full capacity, and counts afresh. */
  private void offer(double load, long micros) {
    worked = refused = longestQueueMillis = 0;
    int bytes = (int) (load * CAPACITY_PER_MILLI);
    for (long left = micros; left > 0; left -= MILLI) {
      if (admits(throttle, bytes)) {
        queued += bytes;
      } else {
        refused += bytes;
      }
      long done = Math.min(queued, capacity);
      queued -= done;
      worked += done;
      long queuedMillis = queued / (capacity > 0 ? capacity : CAPACITY_PER_MILLI);
      longestQueueMillis = Math.max(longestQueueMillis, queuedMillis);
      long measured = queuedMillis * MILLI;
      world.loop().schedule(400 * MILLI, () -> waitMicros = measured);
      world.runFor(MILLI);
    }
  }
}
