package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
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

  /** The other thread is a fresh read's, or else that of another view which is behind. */
  @Test
  void aViewThatIsBehindCatchesUpBesideAFloodOfFreshReads() {
    assertThat(millisForFiftyJobsOfALateView(false)).isLessThan(3_000);

    long besideReads = millisForFiftyJobsOfALateView(true);

    KnownBug.expectFailure(
        "fresh-read-flood-delays-alerts", () -> assertThat(besideReads).isLessThan(6_000));
  }

  /** Each job takes 5 ms, as do those of another thread that always has one more. */
  private long millisForFiftyJobsOfALateView(boolean isOtherUrgent) {
    long[] slept = {0};
    share = new ReadShare(0.25, () -> nowNanos, () -> cpuNanos, nanos -> slept[0] = nanos);
    long began = nowNanos;
    long viewWakesAt = began;
    long otherWakesAt = began;
    for (int jobs = 0; jobs < 50; ) {
      boolean isView = viewWakesAt <= otherWakesAt;
      nowNanos = Math.min(viewWakesAt, otherWakesAt);
      Runnable pace = isView || !isOtherUrgent ? share.begin() : share.beginUrgent();
      cpuNanos += 5 * MILLI;
      pace.run();
      long wakesAt = nowNanos + 5 * MILLI + slept[0];
      if (isView) {
        viewWakesAt = wakesAt;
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
