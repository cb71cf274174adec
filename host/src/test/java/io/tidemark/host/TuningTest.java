package io.tidemark.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void anOrdinaryHeapHasTheUsualSizes() {
    for (long heapBytes : new long[] {768L << 20, 30L << 30, Long.MAX_VALUE}) {
      Tuning tuning = Tuning.forHeap(heapBytes);
      assertThat(SizeLimit.values()).allMatch(size -> tuning.get(size) == size.usual());
      assertThat(tuning.slackBytes(12_345)).isEqualTo(12_345);
    }
  }

  @Test
  void theSlackShrinksWithASmallHeapButNoSizeGoesBelowWhatIsSimulated() {
    assertThat(LongStream.of(32, 96, 160))
        .map(heapMb -> Tuning.forHeap(heapMb << 20).slackBytes(1_000))
        .containsExactly(100L, 100L, 500L);

    Tuning smallest = Tuning.forHeap(32 << 20);
    assertThat(SizeLimit.values())
        .filteredOn(size -> size.least() < size.usual())
        .allMatch(size -> smallest.get(size) >= size.least());
  }
}
