package io.tidemark.join;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Arrays;

/**
 * The authorizations or the signals of a join. Only events of the same group can pair. A node
 * stamps a whole batch at once, so neighbours with one stamp form a run, and only runs are ever
 * sorted. Neighbours that also share a group, as those of a hot key do, may be added as one.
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

  void add(int group, long fromMicros, long toMicros, int weight) {
    if (runs == 0 || earliest[runs - 1] != fromMicros || latest[runs - 1] != toMicros) {
      startRun(fromMicros, toMicros);
    }
    if (size == groups.length) {
      groups = Arrays.copyOf(groups, 2 * size);
      weights = Arrays.copyOf(weights, 2 * size);
    }
    weights[size] = weight;
    groups[size++] = group;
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
