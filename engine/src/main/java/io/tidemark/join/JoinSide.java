package io.tidemark.join;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Arrays;

/**
 * The authorizations or the signals of a join. Only events of the same group can pair. A node
 * stamps a whole batch at once, so neighbours with one stamp form a run, and only runs are ever
 * sorted. Neighbours that also share a group, as those of a hot key do, are kept as one.
 */
final class JoinSide {
  final RadixSort byEarliest = new RadixSort();
  final RadixSort byMidpoint = new RadixSort();
  final RadixSort byLatest = new RadixSort();

  int size;
  int[] groups = new int[8];

  /** How many events each stands for. */
  int[] weights = new int[8];

  private int runs;
  private int[] starts = new int[8];
  private long[] earliest = new long[8];
  private long[] latest = new long[8];
  private long narrowestMicros = Micros.NEVER;

  void add(int group, long fromMicros, long toMicros) {
    open(fromMicros, toMicros, 1);
    weights[size] = 1;
    groups[size++] = group;
  }

  /**
   * Adds one run, but for those whose group is -1. Neighbours of one group become one entry.
   * Neither follows a pattern, so each event is written, and perhaps overwritten.
   */
  void add(StampRuns events, int run) {
    int from = events.start(run);
    int to = events.end(run);
    if (from == to) {
      return;
    }
    open(events.earliest(run), events.latest(run), to - from);
    int[] source = events.groups;
    int next = size;
    for (int n = from, last = -1, weight = 0; n < to; n++) {
      int group = source[n];
      int exists = ~group >>> 31;
      int joins = ((group ^ last) - 1) >>> 31 & (~last >>> 31) & exists;
      weight = (weight & -joins) + 1;
      next -= joins;
      groups[next] = group;
      weights[next] = weight;
      next += exists;
      last = group;
    }
    size = next;
  }

  private void open(long fromMicros, long toMicros, int more) {
    if (runs == 0 || earliest[runs - 1] != fromMicros || latest[runs - 1] != toMicros) {
      startRun(fromMicros, toMicros);
    }
    if (size + more > groups.length) {
      groups = Arrays.copyOf(groups, Math.max(size + more, 2 * size));
      weights = Arrays.copyOf(weights, groups.length);
    }
  }

  private void startRun(long fromMicros, long toMicros) {
    if (runs + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * runs);
      earliest = Arrays.copyOf(earliest, 2 * runs);
      latest = Arrays.copyOf(latest, 2 * runs);
    }
    earliest[runs] = fromMicros;
    latest[runs] = toMicros;
    starts[runs++] = size;
    narrowestMicros = Math.min(narrowestMicros, toMicros - fromMicros);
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

  long uncertaintyMicros(int run) {
    return latest[run] - earliest[run];
  }

  long narrowestMicros() {
    return narrowestMicros;
  }

  /** With what sorting and counting add, and the arrays' room to grow. */
  long memoryBytes() {
    return 40L * size + 130L * runs;
  }

  void clear() {
    size = 0;
    runs = 0;
    narrowestMicros = Micros.NEVER;
  }
}
