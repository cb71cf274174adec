package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamProgressTest {
  private final StreamProgress<String> progress = new StreamProgress<>(2 * SECOND);

  @Test
  void theSlowestPartitionDecidesUntilItFallsSilent() {
    progress.assigned("fast", 100 * SECOND);
    progress.assigned("slow", 100 * SECOND);
    progress.settled("fast", 100 * SECOND, 101 * SECOND);
    assertThat(progress.lowWater(101 * SECOND)).isNegative();

    progress.settled("slow", 90 * SECOND, 101 * SECOND);
    assertThat(progress.lowWater(102 * SECOND)).isEqualTo(88 * SECOND);

    progress.settled("fast", 103 * SECOND, 104 * SECOND);
    assertThat(progress.lowWater(104 * SECOND)).isEqualTo(101 * SECOND);
    assertThat(progress.lowWater(110 * SECOND)).isEqualTo(108 * SECOND);
  }
}
