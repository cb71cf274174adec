package io.tidemark.cli.audit;

import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Counts the pairs that authorizations have with some signals, from the contract's definitions. */
final class SignalPairs {
  interface Sink {
    void pairs(Stamp authorization, long certain, long likely, long possible) throws IOException;
  }

  private SignalPairs() {}

  /**
   * Sorts both lists. A certain signal lies wholly inside {@code [a.latest - withinMicros,
   * a.earliest + withinMicros]}. Signals enter a Fenwick tree as the upper edge passes their end,
   * each at the rank of its start.
   */
  static void count(List<Stamp> authorizations, List<Stamp> signals, long withinMicros, Sink sink)
      throws IOException {
    if (authorizations.isEmpty() || signals.isEmpty()) {
      return;
    }
    authorizations.sort(Comparator.comparingLong(Stamp::earliest));
    signals.sort(Comparator.comparingLong(Stamp::latest));
    long[] earliests = sorted(signals, Stamp::earliest);
    long[] latests = sorted(signals, Stamp::latest);
    long[] midpoints = sorted(signals, ResultCalculator::midpointMicros);
    int[] tree = new int[earliests.length + 1];
    int entered = 0;
    for (Stamp a : authorizations) {
      for (;
          entered < latests.length && latests[entered] <= a.earliest() + withinMicros;
          entered++) {
        for (int i = below(earliests, signals.get(entered).earliest()) + 1;
            i < tree.length;
            i += i & -i) {
          tree[i]++;
        }
      }
      long certain = entered;
      for (int i = below(earliests, a.latest() - withinMicros); i > 0; i -= i & -i) {
        certain -= tree[i];
      }
      // All that start early enough, less those that are over too early.
      int possible =
          below(earliests, a.latest() + withinMicros + 1)
              - below(latests, a.earliest() - withinMicros);
      long midpoint = ResultCalculator.midpointMicros(a);
      int likely =
          below(midpoints, midpoint + withinMicros + 1) - below(midpoints, midpoint - withinMicros);
      sink.pairs(a, certain, likely, possible);
    }
  }

  private static long[] sorted(List<Stamp> signals, ToLongFunction<Stamp> time) {
    long[] times = new long[signals.size()];
    Arrays.setAll(times, i -> time.applyAsLong(signals.get(i)));
    Arrays.sort(times);
    return times;
  }

  /** How many of the sorted times are below the limit. */
  private static int below(long[] times, long limitMicros) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < limitMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
