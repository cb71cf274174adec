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
    reserve(1);
    open(fromMicros, toMicros);
    weights[size] = 1;
    groups[size++] = group;
  }

  /**
   * Leaves out those whose group is -1. Neighbours of one run and group become one entry. Neither
   * follows a pattern, so each event is written, and perhaps overwritten.
   */
  void add(StampRuns events) {
    reserve(events.count);
    int next = size;
    for (int n = 0, run = -1, last = -1, weight = 0; n < events.count; n++) {
      if (events.runs[n] != run) {
        run = events.runs[n];
        last = -1;
        size = next;
        open(events.earliest(n), events.latest(n));
      }
      int group = events.groups[n];
      int exists = ~group >>> 31;
      int joins = (((group ^ last) - 1) & ~(group | last)) >>> 31;
      weight = (weight & -joins) + 1;
      next -= joins;
      groups[next] = group;
      weights[next] = weight;
      next += exists;
      last = group;
    }
    size = next;
  }

  private void reserve(int more) {
    if (size + more > groups.length) {
      groups = Arrays.copyOf(groups, Math.max(size + more, 2 * size));
      weights = Arrays.copyOf(weights, groups.length);
    }
  }

  /** A run that has stayed empty gives up its place. */
  private void open(long fromMicros, long toMicros) {
    runs -= runs > 0 && starts[runs - 1] == size ? 1 : 0;
    if (runs == 0 || earliest[runs - 1] != fromMicros || latest[runs - 1] != toMicros) {
      startRun(fromMicros, toMicros);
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
