package io.tidemark.recovery.loss;

import io.tidemark.batch.EventColumns;
import io.tidemark.host.TableHash;
import io.tidemark.owner.state.Snapshot;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The copies that have come last, each by 128 bits of hash over all that it holds, stamp included.
 * It forgets the older half when it is full. A forgotten copy passes for new, which costs only
 * time, since equal copies change no result.
 */
final class SeenCopies {
  /** The most that a copy takes in a table that has just doubled. */
  private static final int COPY_BYTES = 44;

  private final TableHash first;
  private final TableHash second;
  private final long mostInHalf;
  private Long2LongMap newer = new Long2LongOpenHashMap();
  private Long2LongMap older = new Long2LongOpenHashMap();

  /** The two hashes must have different seeds. */
  SeenCopies(TableHash first, TableHash second, long mostBytes) {
    this.first = first;
    this.second = second;
    mostInHalf = Math.max(1, mostBytes / 2 / COPY_BYTES);
  }

  /** Remembers the copy, and says whether it is new. */
  boolean add(EventColumns events, int row) {
    long key = Snapshot.hashOf(events, row, first);
    long value = Snapshot.hashOf(events, row, second);
    if (newer.getOrDefault(key, ~value) == value || older.getOrDefault(key, ~value) == value) {
      return false;
    }
    if (newer.size() >= mostInHalf) {
      older = newer;
      newer = new Long2LongOpenHashMap();
    }
    newer.put(key, value);
    return true;
  }
}
