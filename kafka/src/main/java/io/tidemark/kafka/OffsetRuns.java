package io.tidemark.kafka;

import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A set of offsets as short text: for each run of them, the gap before it and then its length, in
 * base 36.
 */
final class OffsetRuns {
  /** By default, brokers take 4,096 bytes of metadata with an offset. */
  private static final int MAX_CHARS = 3_000;

  private static final int RADIX = 36;

  private OffsetRuns() {}

  /** It leaves out the highest ones if there is no room, which holds about 700 runs. */
  static String format(SortedSet<Long> offsets) {
    var text = new StringBuilder();
    long[] all = offsets.stream().mapToLong(Long::longValue).toArray();
    long next = 0;
    for (int from = 0, to = 0; from < all.length && text.length() < MAX_CHARS; from = to) {
      while (to < all.length && all[to] - all[from] == to - from) {
        to++;
      }
      text.append(Long.toString(all[from] - next, RADIX)).append('+');
      text.append(Long.toString(to - from, RADIX)).append(',');
      next = all[to - 1] + 1;
    }
    return text.toString();
  }

  static NavigableSet<Long> parse(String text) {
    NavigableSet<Long> offsets = new TreeSet<>();
    String[] numbers = text.split("[+,]", -1);
    long next = 0;
    for (int i = 0; i + 1 < numbers.length; i += 2) {
      next += Long.parseLong(numbers[i], RADIX);
      for (long left = Long.parseLong(numbers[i + 1], RADIX); left > 0; left--) {
        offsets.add(next++);
      }
    }
    return offsets;
  }
}
