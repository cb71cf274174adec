package io.tidemark.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void anOrdinaryHeapHasTheUsualSizes() {
    for (long heapBytes : new long[] {768L << 20, 30L << 30, Long.MAX_VALUE}) {
      Tuning tuning = Tuning.forHeap(heapBytes);
      assertThat(SizeLimit.values()).allMatch(size -> tuning.get(size) == size.usual());
    }
  }

  @Test
  void inASmallHeapNoSizeGoesBelowWhatIsSimulated() {

    Tuning smallest = Tuning.forHeap(32 << 20);
    assertThat(SizeLimit.values())
        .filteredOn(size -> size.least() < size.usual())
        .allMatch(size -> smallest.get(size) >= size.least());
  }
}
