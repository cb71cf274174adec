package io.tidemark.liveview;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeptKey}s of one shard: those that are read again soon, as far as they fit in memory.
 * Any job may use it.
 */
final class KeptKeys {
  private static final int RECENT_HASHES = 1 << 12;

  private static final class Slot {
    final KeptKey key;
    long chargedBytes;

    Slot(KeptKey key) {
      this.key = key;
    }
  }

  private final KeptIndexes indexes = new KeptIndexes();
  private final StepStore store;
  private final ViewMemory.Holding holding;

  /**
   * The last one that was read with each ending. Most cards come once, and are not worth a slot.
   */
  private final int[] recentHashes = new int[RECENT_HASHES];

  /** The one that was read longest ago is first. */
  private final Map<ViewKey, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);

  private long heapBytes = (long) Integer.BYTES * RECENT_HASHES;

  KeptKeys(StepStore store, ViewMemory memory) {
    this.store = store;
    holding = memory.open();
  }

  /** What one key may take. */
  long keyBytes() {
    return holding.limitBytes() / 4;
  }

  /** As {@link KeptIndexes#of}, for the keys that it does not keep. */
  List<Run> withIndexes(List<Run> runs) throws DamagedException {
    return indexes.of(runs, holding.limitBytes() / 2);
  }

  /** Null if the key has not been read lately. */
  synchronized @Nullable KeptKey find(ViewKey key, int hash) {
    Slot slot = slots.get(key);
    if (slot == null && recentHashes[hash % RECENT_HASHES] == hash) {
      slot = new Slot(new KeptKey(key, hash, store));
      slots.put(key, slot);
    }
    recentHashes[hash % RECENT_HASHES] = hash;
    return slot == null ? null : slot.key;
  }

  /** Takes note of what those keys now take, and forgets others until all fit. */
  synchronized void charge(List<ViewKey> read) {
    for (ViewKey key : read) {
      Slot slot = slots.get(key);
      if (slot != null) {
        long bytes = key.bytes().length + slot.key.heapBytes();
        heapBytes += bytes - slot.chargedBytes;
        slot.chargedBytes = bytes;
      }
    }
    long indexBytes = indexes.heapBytes();
    long limitBytes = holding.limitBytes() - indexBytes;
    for (Iterator<Slot> oldest = slots.values().iterator();
        heapBytes > limitBytes && oldest.hasNext();
        oldest.remove()) {
      heapBytes -= oldest.next().chargedBytes;
    }
    holding.set(heapBytes + indexBytes);
  }

  void close() {
    holding.close();
  }
}
