package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamProgressTest {
  private final StreamProgress<String> progress = new StreamProgress<>(2 * SECOND);

  @Test
  void theSlowestPartitionDecidesUntilItFallsSilent() {
    progress.assigned("fast");
    progress.assigned("slow");
    listen(100, 101);
    progress.settled("fast", 100 * SECOND);
    assertThat(progress.lowWaterMicros(101 * SECOND)).isNegative();

    progress.settled("slow", 90 * SECOND);
    listen(101, 102);
    assertThat(progress.lowWaterMicros(102 * SECOND)).isEqualTo(88 * SECOND);

    listen(102, 104);
    progress.settled("fast", 103 * SECOND);
    assertThat(progress.lowWaterMicros(104 * SECOND)).isEqualTo(101 * SECOND);
    listen(104, 110);
    assertThat(progress.lowWaterMicros(110 * SECOND)).isEqualTo(108 * SECOND);
  }

  @Test
  void aWorkerThatStoodStillTakesNoPartitionForSilent() {
    progress.assigned("behind");
    listen(100, 101);
    progress.settled("behind", 90 * SECOND);

    listen(120, 120);
    assertThat(progress.lowWaterMicros(120 * SECOND)).isEqualTo(88 * SECOND);
  }

  private void listen(int fromSecond, int toSecond) {
    for (long now = fromSecond * SECOND; now <= toSecond * SECOND; now += SECOND / 10) {
      progress.polled(now);
    }
  }
}
