package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The hashes whose unwatched keys a {@link Grader} must read before it closes a step. Once they are
 * too many to list, every key is one.
 */
final class Suspects {
  private static final int HASH_BYTES = 8;
  private static final int LEAST_LISTED = 256;

  interface Grading {
    void grade(int hash) throws IOException;
  }

  private IntSet fresh = new IntOpenHashSet();

  /** Their totals have not fitted in memory. */
  private final IntSet tooLarge = new IntOpenHashSet();

  private long mostListed = LEAST_LISTED;
  private boolean areAll;

  void limitTo(long bytes) {
    mostListed = Math.max(LEAST_LISTED, bytes / HASH_BYTES);
  }

  void add(int hash) {
    if (!areAll && !tooLarge.contains(hash) && fresh.add(hash) && size() > mostListed) {
      areAll = true;
      fresh = new IntOpenHashSet();
    }
  }

  void addTooLarge(int hash) {
    if (!areAll && tooLarge.add(hash)) {
      areAll = size() > mostListed;
    }
  }

  /** Those that may be worth watching, in order. */
  int[] takeFresh() {
    int[] hashes = fresh.toIntArray();
    fresh = new IntOpenHashSet();
    Arrays.sort(hashes);
    return hashes;
  }

  boolean isEmpty() {
    return !areAll && size() == 0;
  }

  /** Passes each on once, in order. The runs have every key whose grade can change. */
  void drain(Supplier<List<Run>> runs, Grading grading) throws IOException {
    if (areAll) {
      long[] last = {-1};
      Run.readMerged(
          runs.get(),
          (hash, step, entry, offset, length) -> {
            if (hash != last[0]) {
              last[0] = hash;
              grading.grade((int) hash);
            }
          });
    } else {
      fresh.addAll(tooLarge);
      for (int hash : takeFresh()) {
        grading.grade(hash);
      }
    }
  }

  long heapBytes() {
    return HASH_BYTES * size();
  }

  private long size() {
    return (long) fresh.size() + tooLarge.size();
  }
}
