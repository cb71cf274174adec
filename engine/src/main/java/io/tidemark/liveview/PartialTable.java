package io.tidemark.liveview;

import io.tidemark.cluster.KeyHash;
import io.tidemark.views.AlertScreen;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Divides one step's {@linkplain Entry entries} among shares, and combines them without sorting. A
 * key's first entry goes straight into its piece, since most keys have no second. All later ones
 * become one more.
 */
final class PartialTable implements ViewMemory.Reusable {
  private static final int BATCH_ENTRIES = 64;
  private static final int LEAST_SLOTS = 4 * BATCH_ENTRIES;

  /** Up to so many slots are cleared sooner than they would grow again. */
  private static final int KEPT_SLOTS = 1 << 17;

  /** A {@link Partial} takes about so many times more on the heap than written. */
  private static final int HEAP_PER_BYTE = 2;

  /** What a key has beyond its first entry, which lies at {@code first} in that piece. */
  private record Repeats(WireWriter piece, int first, Partial partial) {}

  private final KeyOrder order;
  private final List<WireWriter> pieces = new ArrayList<>();
  private final List<Repeats> repeats = new ArrayList<>();
  private final WireWriter scratch = new WireWriter();

  /** Entries wait here, so that writing, hashing and searching don't each wait for the last. */
  private final WireWriter batch = new WireWriter();

  private final int[] starts = new int[BATCH_ENTRIES + 1];
  private final long[] keyHashes = new long[BATCH_ENTRIES];
  private int waiting;

  /**
   * Each has a hash, and then where its first entry lies, which is never 0, or the complement of its
   * place in {@link #repeats}. Keys of one hash take its slot in turn, so no search is long.
   */
  private long[] slots = new long[LEAST_SLOTS];

  private int usedSlots;
  private BitSet wanted = new BitSet();
  private int shares;
  private long sizeBytes;

  PartialTable(KeyOrder order) {
    this.order = order;
  }

  /** Must come before the first entry. It drops those of the shares that are not wanted. */
  void divideInto(int shares, BitSet wanted) {
    this.shares = shares;
    this.wanted = wanted;
    while (pieces.size() < shares) {
      pieces.add(new WireWriter());
    }
  }

  /** Where the next entry is written, before {@link #endEntry}. */
  WireWriter out() {
    return batch;
  }

  void endEntry() {
    starts[++waiting] = batch.size();
    if (waiting == BATCH_ENTRIES) {
      addBatch();
    }
  }

  private void addBatch() {
    if (usedSlots == 0 && waiting > 0) {
      // Only now, since it also brings them into the cache.
      Arrays.fill(slots, 0);
    }
    if (2 * (usedSlots + waiting) > slots.length) {
      grow();
    }
    for (int i = 0; i < waiting; i++) {
      keyHashes[i] = Entry.keyHash(batch.array(), starts[i], starts[i + 1] - starts[i]);
    }
    WireReader in = new WireReader(batch.array());
    // The share is part of the hash, so keys of one hash are in one piece.
    int shareMask = Integer.highestOneBit(2 * shares - 1) - 1;
    for (int i = 0; i < waiting; i++) {
      int share = KeyHash.partition(keyHashes[i], shares);
      if (wanted.get(share)) {
        int hash = (order.of(keyHashes[i]) & ~shareMask) | share;
        add(hash, pieces.get(share), in, starts[i], starts[i + 1] - starts[i]);
      }
    }
    waiting = 0;
    batch.clear();
  }

  private void add(int hash, WireWriter piece, WireReader in, int start, int length) {
    int slot = slotOf(hash);
    int place = (int) slots[slot];
    Repeats known = place < 0 ? repeats.get(~place) : null;
    int first = known == null ? place : known.first();
    if (first == 0 || !Entry.haveSameKey(piece.array(), first, in.array(), start)) {
      put(slot, hash, piece.varint(length).size());
      piece.raw(in.array(), start, length);
      sizeBytes += length;
      return;
    }
    if (known == null) {
      known = new Repeats(piece, place, new Partial());
      put(slot, hash, ~repeats.size());
      repeats.add(known);
    } else {
      sizeBytes -= known.partial().heapBytes() / HEAP_PER_BYTE;
    }
    if (known.partial().heapBytes() >= Entry.MOST_HEAP_BYTES) {
      write(known);
    }
    known.partial().merge(in.at(Entry.keyEnd(in.array(), start)));
    sizeBytes += known.partial().heapBytes() / HEAP_PER_BYTE;
  }

  private void write(Repeats one) {
    byte[] bytes = one.piece().array();
    scratch.clear();
    scratch.raw(bytes, one.first(), Entry.keyEnd(bytes, one.first()) - one.first());
    one.partial().write(scratch);
    one.partial().clear();
    one.piece().varint(scratch.size()).raw(scratch.array(), 0, scratch.size());
    sizeBytes += scratch.size();
  }

  private int slotOf(int hash) {
    int slot = (int) (((long) hash * slots.length) >>> AlertScreen.HASH_BITS);
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void put(int slot, int hash, int place) {
    usedSlots += slots[slot] == 0 ? 1 : 0;
    slots[slot] = (long) hash << Integer.SIZE | Integer.toUnsignedLong(place);
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long slot : old) {
      if (slot != 0) {
        slots[slotOf((int) (slot >>> Integer.SIZE))] = slot;
      }
    }
  }

  /** About what its entries take when written. */
  long sizeBytes() {
    return sizeBytes + batch.size();
  }

  @Override
  public long heapBytes() {
    long written = pieces.stream().mapToLong(piece -> piece.array().length).sum();
    return written + batch.array().length + scratch.array().length + (long) Long.BYTES * slots.length;
  }

  /** A piece for each share that has entries, which it then forgets. */
  List<Partials.Piece> drain(long step) {
    addBatch();
    repeats.forEach(this::write);
    List<Partials.Piece> made = new ArrayList<>();
    for (int share = 0; share < shares; share++) {
      if (pieces.get(share).size() > 0) {
        made.add(new Partials.Piece(step, share, pieces.get(share).toBytes()));
      }
    }
    clear();
    return made;
  }

  @Override
  public void clear() {
    if (usedSlots > 0 && slots.length > Math.max(KEPT_SLOTS, 1024L * usedSlots)) {
      slots = new long[KEPT_SLOTS];
    }
    pieces.forEach(WireWriter::clear);
    repeats.clear();
    batch.clear();
    usedSlots = 0;
    waiting = 0;
    sizeBytes = 0;
  }
}
