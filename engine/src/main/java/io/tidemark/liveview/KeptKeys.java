package io.tidemark.liveview;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import java.io.IOException;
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

  /** As {@link KeptIndexes#of}, for the keys that it does not keep. */
  List<Run> withIndexes(List<Run> runs) throws DamagedException {
    List<Run> indexed = indexes.of(runs, holding.limitBytes() / 2);
    makeRoom();
    return indexed;
  }

  /**
   * As {@link KeptKey#result}, and null too for a key that it does not keep. One key may take a
   * quarter of its memory, so each is charged before the next is read.
   */
  @Nullable ViewResult result(
      ViewPlan plan,
      StepStore.Published stored,
      ViewKey key,
      int hash,
      long lastStep,
      List<TailPiece> unstored)
      throws IOException {
    KeptKey known = find(key, hash);
    if (known == null) {
      return null;
    }
    ViewResult result = known.result(plan, stored, lastStep, unstored, holding.limitBytes() / 4);
    charge(key);
    return result;
  }

  /** Null if the key has not been read lately. */
  private synchronized @Nullable KeptKey find(ViewKey key, int hash) {
    Slot slot = slots.get(key);
    if (slot == null && recentHashes[hash % RECENT_HASHES] == hash) {
      slot = new Slot(new KeptKey(key, hash, store));
      slots.put(key, slot);
    }
    recentHashes[hash % RECENT_HASHES] = hash;
    return slot == null ? null : slot.key;
  }

  private synchronized void charge(ViewKey key) {
    Slot slot = slots.get(key);
    if (slot != null) {
      long bytes = key.bytes().length + slot.key.heapBytes();
      heapBytes += bytes - slot.chargedBytes;
      slot.chargedBytes = bytes;
    }
    makeRoom();
  }

  /** Forgets keys until all fit beside the indexes. */
  private synchronized void makeRoom() {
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
