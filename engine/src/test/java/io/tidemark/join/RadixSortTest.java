package io.tidemark.join;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void sortsStablyByKeysOfAnyRange() {
    RadixSort sort = new RadixSort();
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      for (int size : new int[] {0, 1, 2, 37, 1100}) {
        long[] minor = keys(size, Long.SIZE - bits);
        long[] major = keys(size, bits);
        int[] expected =
            IntStream.range(0, size)
                .boxed()
                .sorted(
                    Comparator.<Integer>comparingLong(item -> major[item])
                        .thenComparingLong(item -> minor[item]))
                .mapToInt(item -> item)
                .toArray();

        sort.reset(size).sortBy(item -> minor[item]).sortBy(item -> major[item]);

        assertArrayEquals(expected, Arrays.copyOf(sort.items, size));
        assertArrayEquals(Arrays.stream(major).sorted().toArray(), Arrays.copyOf(sort.keys, size));
      }
    }
  }

  /** They have both signs, and many are equal. */
  private long[] keys(int size, int bits) {
    long[] drawn =
        random.longs(size).map(key -> bits == 0 ? 7 : key >> (Long.SIZE - bits)).toArray();
    return Arrays.stream(drawn).map(key -> drawn[random.nextInt(size)]).toArray();
  }
}
