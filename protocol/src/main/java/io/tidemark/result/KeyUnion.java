package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers filters into one that accepts every key that any of them does. Its size is bounded: past
 * a few thousand names or ranges, it also accepts the keys whose hashes are near theirs.
 */
public final class KeyUnion {
  private static final int MOST_NAMES = 4_096;
  private static final int MOST_NAME_CHARS = 128 << 10;

  /** Ranges of this width can't be more than {@link HashRanges#MAX_RANGES} without touching. */
  private static final long COARSE_WIDTH = HashRanges.END / HashRanges.MAX_RANGES / 2;

  private final Set<String> names = new LinkedHashSet<>();
  private final NavigableMap<Long, Long> endByStart = new TreeMap<>();
  private long nameChars;
  private boolean isCoarse;

  /** The one filter that covers all others so far. While there is one, nothing else is kept. */
  private @Nullable KeyFilter widest = KeyFilter.NONE;

  public void add(KeyFilter filter) {
    if (widest == null) {
      merge(filter);
    } else if (filter.covers(widest)) {
      widest = filter;
    } else if (!widest.covers(filter)) {
      merge(widest);
      merge(filter);
      widest = null;
    }
  }

  public KeyFilter toFilter() {
    if (widest != null) {
      return widest;
    }
    HashRanges ranges =
        new HashRanges(
            endByStart.entrySet().stream()
                .flatMapToLong(range -> LongStream.of(range.getKey(), range.getValue()))
                .toArray());
    return ranges.covers(0, HashRanges.END)
        ? KeyFilter.ALL
        : KeyFilter.of(ranges, List.copyOf(names));
  }

  private void merge(KeyFilter filter) {
    for (int range = 0; range < filter.ranges().count(); range++) {
      addRange(filter.ranges().start(range), filter.ranges().end(range));
    }
    filter.keys().forEach(this::addName);
    if (!isCoarse
        && (names.size() > MOST_NAMES
            || nameChars > MOST_NAME_CHARS
            || endByStart.size() > HashRanges.MAX_RANGES)) {
      isCoarse = true;
      new TreeMap<>(endByStart).forEach(this::addRange);
      names.forEach(this::addName);
      names.clear();
    }
  }

  private void addName(String name) {
    if (isCoarse) {
      long hash = HashRanges.lowerHalf(KeyHash.hash(name));
      addRange(hash, hash + 1);
    } else if (names.add(name)) {
      nameChars += name.length();
    }
  }

  private void addRange(long exactStart, long exactEnd) {
    long start = isCoarse ? exactStart & -COARSE_WIDTH : exactStart;
    long end = isCoarse ? (exactEnd + COARSE_WIDTH - 1) & -COARSE_WIDTH : exactEnd;
    for (Map.Entry<Long, Long> touched = endByStart.floorEntry(end);
        touched != null && touched.getValue() >= start;
        touched = endByStart.floorEntry(end)) {
      if (touched.getKey() <= start && touched.getValue() >= end) {
        return;
      }
      start = Math.min(start, touched.getKey());
      end = Math.max(end, touched.getValue());
      endByStart.remove(touched.getKey());
    }
    endByStart.put(start, end);
  }
}
