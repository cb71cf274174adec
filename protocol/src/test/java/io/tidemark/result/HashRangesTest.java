package io.tidemark.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HashRangesTest {
  @Test
  void aRangeHasItsStartButNotItsEndHoweverManyThereAre() {
    for (int count = 0; count < 20; count++) {
      long first = HashRanges.END - 3L * (2 * count - 1);
      HashRanges ranges =
          new HashRanges(LongStream.range(0, 2L * count).map(n -> first + 3 * n).toArray());
      for (long hash = HashRanges.END - 200; hash < HashRanges.END; hash++) {
        boolean expected = hash >= first && (hash - first) / 3 % 2 == 0;
        assertThat(ranges.contains(hash)).isEqualTo(expected);
        assertThat(ranges.contains((int) hash)).isEqualTo(expected);
      }
    }
  }
}
