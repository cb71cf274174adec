package io.tidemark.lane.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryRangesTest {
  private static final int SIZE = 40;

  @Test
  void agreesWithABitSet() {
    SplittableRandom random = new SplittableRandom(1);
    EntryRanges ranges = new EntryRanges();
    BitSet numbers = new BitSet();
    for (int step = 0; step < 2_000; step++) {
      int after = random.nextInt(SIZE);
      int upTo = after + random.nextInt(8);
      boolean adds = random.nextBoolean();
      numbers.set(after + 1, upTo + 1, adds);
      assertThat((adds ? ranges.add(after, upTo) : ranges.remove(after, upTo)).newestFirst())
          .isEqualTo(rangesOf(numbers));

      int probe = random.nextInt(SIZE);
      int next = numbers.nextSetBit(probe + 1);
      assertThat(ranges.unbrokenUpTo(probe)).isEqualTo(numbers.nextClearBit(probe + 1) - 1);
      assertThat(ranges.absentUpTo(probe)).isEqualTo(next < 0 ? Long.MAX_VALUE : next - 1);
      BitSet within = numbers.get(0, probe + 6);
      within.clear(0, probe + 1);
      assertThat(ranges.newestWithin(new EntryRange(probe, probe + 5)))
          .isEqualTo(rangesOf(within).stream().findFirst().orElse(null));
    }
  }

  private static List<EntryRange> rangesOf(BitSet numbers) {
    List<EntryRange> ranges = new ArrayList<>();
    for (int last = numbers.length() - 1; last > 0; ) {
      int after = numbers.previousClearBit(last);
      ranges.add(new EntryRange(after, last));
      last = numbers.previousSetBit(after);
    }
    return ranges;
  }
}
