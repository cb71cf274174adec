package io.tidemark.join;

/**
 * Events of one kind on their way into a {@link Join}, in runs that share a stamp. A node stamps a
 * whole batch at once, so whatever depends only on time is decided once for each run. The caller
 * fills the arrays, and uses them again for its next events.
 */
public final class StampRuns {
  /** By event: where its caller has it, and its key, group and hash as {@link Join} means them. */
  public int[] places = {};

  public int[] keys = {};
  public int[] groups = {};
  public long[] hashes = {};

  /** By run: its first event, and then the number of all. A run may be empty. */
  int[] starts = {0};

  long[] earliest = {};
  long[] latest = {};
  private int runs;

  /** Empties it, and makes room for so many events. */
  public void reset(int events) {
    if (places.length < events) {
      places = new int[events];
      keys = new int[events];
      groups = new int[events];
      hashes = new long[events];
      starts = new int[events + 1];
      earliest = new long[events];
      latest = new long[events];
    }
    runs = 0;
  }

  /** Gives a stamp to the events from the last run's end up to {@code end}. */
  public void endRun(int end, long earliestMicros, long latestMicros) {
    earliest[runs] = earliestMicros;
    latest[runs] = latestMicros;
    starts[++runs] = end;
  }

  public int runs() {
    return runs;
  }

  public int events() {
    return starts[runs];
  }

  public int start(int run) {
    return starts[run];
  }

  public int end(int run) {
    return starts[run + 1];
  }

  public long earliest(int run) {
    return earliest[run];
  }

  public long latest(int run) {
    return latest[run];
  }

  /** Drops the events whose key is -1. Their groups and hashes must not have been set yet. */
  public void dropUnknownKeys() {
    int kept = 0;
    for (int run = 0, n = 0; run < runs; run++) {
      for (int end = end(run); n < end; n++) {
        int key = keys[n];
        places[kept] = places[n];
        keys[kept] = key;
        kept += ~key >>> 31;
      }
      starts[run + 1] = kept;
    }
  }
}
