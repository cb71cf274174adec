package io.tidemark.join;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Arrays;

/**
 * The authorizations or the signals of a join. Only events of the same group can pair. A node
 * stamps a whole batch at once, so neighbours with one stamp form a run, and only runs are ever
 * sorted.
 */
final class Side {
  final Order byEarliest = new Order();
  final Order byMidpoint = new Order();
  final Order byLatest = new Order();

  int size;
  int[] groups = new int[8];

  private int runs;
  private int[] starts = new int[8];
  private long[] earliest = new long[8];
  private long[] latest = new long[8];
  private long narrowest = Micros.NEVER;

  void add(int group, long from, long to) {
    if (runs == 0 || earliest[runs - 1] != from || latest[runs - 1] != to) {
      startRun(from, to);
    }
    if (size == groups.length) {
      groups = Arrays.copyOf(groups, 2 * size);
    }
    groups[size++] = group;
  }

  private void startRun(long from, long to) {
    if (runs + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * runs);
      earliest = Arrays.copyOf(earliest, 2 * runs);
      latest = Arrays.copyOf(latest, 2 * runs);
    }
    earliest[runs] = from;
    latest[runs] = to;
    starts[runs++] = size;
    narrowest = Math.min(narrowest, to - from);
  }

  void sort() {
    starts[runs] = size;
    byEarliest.reset(runs).sortBy(run -> earliest[run]);
    byMidpoint.reset(runs).sortBy(run -> Stamp.midpoint(earliest[run], latest[run]));
    byLatest.reset(runs).sortBy(run -> latest[run]);
  }

  int start(int run) {
    return starts[run];
  }

  int end(int run) {
    return starts[run + 1];
  }

  long uncertainty(int run) {
    return latest[run] - earliest[run];
  }

  long narrowest() {
    return narrowest;
  }

  void clear() {
    size = 0;
    runs = 0;
    narrowest = Micros.NEVER;
  }
}
