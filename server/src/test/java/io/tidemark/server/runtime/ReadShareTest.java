package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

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
