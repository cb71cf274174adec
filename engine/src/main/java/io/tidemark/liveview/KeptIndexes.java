package io.tidemark.liveview;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The indexes of a shard's runs, in memory while it is read fresh. A key's window lies in dozens of
 * runs, and nearly all of a read's time is in its calls to the disk. Any job may use it.
 */
final class KeptIndexes {
  /** A job loads about so much, so that no read waits for a whole window's. */
  private static final long LOADED_AT_ONCE_BYTES = 64 << 10;

  /** A run that a job is loading stands for itself. */
  private final Map<Run, Run> indexed = new HashMap<>();

  private long heapBytes;

  /** The same runs, as many as fit with their indexes. It forgets those of all others. */
  List<Run> of(List<Run> runs, long mostBytes) throws DamagedException {
    for (Run run : claim(runs, mostBytes)) {
      Run loaded = run.withIndexes();
      synchronized (this) {
        indexed.replace(run, loaded);
      }
    }
    synchronized (this) {
      return runs.stream().map(run -> indexed.getOrDefault(run, run)).toList();
    }
  }

  private synchronized List<Run> claim(List<Run> runs, long mostBytes) {
    List<Run> missing = runs.stream().filter(run -> !indexed.containsKey(run)).toList();
    if (heapBytes > mostBytes || indexed.size() > runs.size() - missing.size()) {
      indexed.keySet().retainAll(heapBytes > mostBytes ? Set.of() : new HashSet<>(runs));
      heapBytes = indexed.keySet().stream().mapToLong(Run::indexBytes).sum();
    }
    List<Run> claimed = new ArrayList<>();
    long untilBytes = heapBytes + LOADED_AT_ONCE_BYTES;
    for (Run run : missing) {
      // A quarter stays free, so that a limit which wavers does not empty it again and again.
      if (heapBytes < untilBytes && heapBytes + run.indexBytes() < mostBytes / 4 * 3) {
        indexed.put(run, run);
        heapBytes += run.indexBytes();
        claimed.add(run);
      }
    }
    return claimed;
  }

  synchronized long heapBytes() {
    return heapBytes;
  }
}
