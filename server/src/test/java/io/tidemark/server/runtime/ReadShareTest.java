package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReadShareTest {
  private static final long MILLI = 1_000_000;
  private long nowNanos;
  private long cpuNanos;
  private ReadShare share =
      new ReadShare(0.25, () -> nowNanos, () -> cpuNanos, nanos -> nowNanos += nanos);

  @Test
  void aBurstIsNotSlowedAndAFloodGetsItsShare() {
    assertThat(millisToWork(100)).isEqualTo(100);
    millisToWork(1_000);
    assertThat(millisToWork(1_000)).isEqualTo(4_000);

    nowNanos += 3_600_000 * MILLI;
    assertThat(millisToWork(1_000)).isBetween(3_500L, 3_700L);
  }

  @Test
  void troubleHalvesTheShareDownToAQuarterOfACoreAndCalmRestoresIt() {
    share = new ReadShare(1, () -> nowNanos, () -> cpuNanos, nanos -> nowNanos += nanos);
    for (long expected : new long[] {2_000, 4_000, 4_000}) {
      share.adapt(0.5);
      millisToWork(1_000);
      assertThat(millisToWork(1_000)).isEqualTo(expected);
    }
    for (int look = 0; look < 100; look++) {
      share.adapt(0);
    }
    assertThat(millisToWork(1_000)).isEqualTo(1_000);
  }

  @Test
  void aLargeShareKeepsTwoCoresHoweverLongTheTroubleLasts() {
    share = new ReadShare(4, () -> nowNanos, () -> cpuNanos, nanos -> nowNanos += nanos);
    for (int look = 0; look < 100; look++) {
      share.adapt(1);
    }
    // Four threads work at once, so a second of their work takes a quarter of one unless it waits.
    Runnable pace = share.begin();
    for (int step = 0; step < 100_000; step++) {
      nowNanos += MILLI / 4;
      cpuNanos += MILLI;
      pace.run();
    }
    assertThat(nowNanos / MILLI).isBetween(49_900L, 50_000L);
  }

  @Test
  void aViewThatIsBehindCatchesUpBesideAFloodOfFreshReads() {
    assertThat(millisForFiftyJobs(ReadShare::begin, ReadShare::begin)).isLessThan(3_000);

    assertThat(millisForFiftyJobs(ReadShare::begin, ReadShare::beginOnLeftovers)).isLessThan(1_000);
  }

  @Test
  void readsGetAQuarterOfTheShareBesideViewsThatTakeAllOfIt() {
    assertThat(millisForFiftyJobs(ReadShare::beginOnLeftovers, ReadShare::begin)).isLessThan(4_000);
  }

  @Test
  void readsAloneAreHeldToTheShare() {
    Runnable pace = share.beginOnLeftovers();
    for (int step = 0; step < 10_000; step++) {
      nowNanos += MILLI;
      cpuNanos += MILLI;
      pace.run();
    }
    assertThat(nowNanos / MILLI).isBetween(38_000L, 40_000L);
  }

  /** Each job takes 5 ms, as do those of another thread that always has one more. */
  private long millisForFiftyJobs(
      Function<ReadShare, Runnable> timed, Function<ReadShare, Runnable> other) {
    long[] slept = {0};
    share = new ReadShare(0.25, () -> nowNanos, () -> cpuNanos, nanos -> slept[0] = nanos);
    long began = nowNanos;
    long timedWakesAt = began;
    long otherWakesAt = began;
    for (int jobs = 0; jobs < 50; ) {
      boolean isTimed = timedWakesAt <= otherWakesAt;
      nowNanos = Math.min(timedWakesAt, otherWakesAt);
      Runnable pace = (isTimed ? timed : other).apply(share);
      cpuNanos += 5 * MILLI;
      pace.run();
      long wakesAt = nowNanos + 5 * MILLI + slept[0];
      if (isTimed) {
        timedWakesAt = wakesAt;
        jobs++;
      } else {
        otherWakesAt = wakesAt;
      }
    }
    return (nowNanos - began) / MILLI;
  }

  private long millisToWork(int millis) {
    long began = nowNanos;
    Runnable pace = share.begin();
    for (int step = 0; step < millis; step++) {
      nowNanos += MILLI;
      cpuNanos += MILLI;
      pace.run();
    }
    return (nowNanos - began) / MILLI;
  }
}
