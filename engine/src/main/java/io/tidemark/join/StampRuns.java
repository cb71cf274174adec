package io.tidemark.join;

/**
 * Events of one kind on their way into a {@link Join}, in runs that share a stamp. A node stamps a
 * whole batch at once, so a stamp is read and kept once for each run. Runs may be of any length, so
 * each event names its run, and loops need not branch on their ends. The caller fills the arrays,
 * and uses them again for its next events.
 */
public final class StampRuns {
  /** By event: where its caller has it, and its run. */
  public int[] places = {};

  public int[] runs = {};

  /** By event, as {@link Join} means them. */
  public int[] keys = {};

  public int[] groups = {};
  public long[] hashes = {};

  /** How many events there are. */
  public int count;

  private long[] earliest = {};
  private long[] latest = {};
  private int runCount;

  /** Empties it, and makes room for so many events. */
  public void reset(int events) {
    if (places.length < events) {
      places = new int[events];
      runs = new int[events];
      keys = new int[events];
      groups = new int[events];
      hashes = new long[events];
      earliest = new long[events];
      latest = new long[events];
    }
    count = 0;
    runCount = 0;
  }

  /** Returns its number. */
  public int addRun(long earliestMicros, long latestMicros) {
    earliest[runCount] = earliestMicros;
    latest[runCount] = latestMicros;
    return runCount++;
  }

  public long earliest(int event) {
    return earliest[runs[event]];
  }

  public long latest(int event) {
    return latest[runs[event]];
  }

  /** Drops the events whose key is -1. Their groups and hashes must not have been set yet. */
  public void dropUnknownKeys() {
    int kept = 0;
    for (int n = 0; n < count; n++) {
      move(n, kept);
      kept += ~keys[n] >>> 31;
    }
    count = kept;
  }

  void move(int event, int to) {
    places[to] = places[event];
    runs[to] = runs[event];
    keys[to] = keys[event];
  }
}
