package io.tidemark.liveview;

import io.tidemark.views.Partial;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gathers one step's events by key, into {@linkplain Entry entries} in no order. A key's first
 * event is written at once, since most keys have no second. Its arrays are used again.
 */
final class PartialTable implements ViewMemory.Reusable {
  /** Each entry has these ints. The first two are places in {@link #bytes}. */
  private static final int START = 0;

  private static final int END = 1;

  /** Its place in {@link #partials}, once it has several events. */
  private static final int PARTIAL = 2;

  /** The entry before it in the same share. */
  private static final int PREVIOUS = 3;

  private static final int ENTRY_INTS = 4;
  private static final int NONE = -1;
  private static final int LEAST_SLOTS = 16;

  /** A {@link Partial} takes so many times more on the heap than written, or more. */
  private static final int HEAP_PER_BYTE = 4;

  private final KeyOrder order;
  private final WireWriter bytes = new WireWriter();
  private final WireWriter piece = new WireWriter();
  private final WireWriter scratch = new WireWriter();
  private final List<Partial> partials = new ArrayList<>();

  /** Each has a hash, and its newest entry plus one. Only those up to {@link #mask} are in use. */
  private long[] slots = new long[LEAST_SLOTS];

  private int mask = LEAST_SLOTS - 1;
  private int[] entries = new int[ENTRY_INTS * LEAST_SLOTS / 2];
  private int[] hashes = new int[LEAST_SLOTS / 2];
  private int[] lastOfShare = {};
  private int count;
  private long partialsBytes;

  PartialTable(KeyOrder order) {
    this.order = order;
  }

  /** Must come before the first event. */
  void divideInto(int shares) {
    lastOfShare = new int[shares];
    Arrays.fill(lastOfShare, NONE);
  }

  /** Keys that share a hash take its slot in turn, so no choice of keys makes a search long. */
  void add(WireWriter key, long keyHash, int share, EventRow row, int roles) {
    int hash = order.of(keyHash);
    int slot = slotOf(hash);
    if (slots[slot] != 0 && addTo(ENTRY_INTS * ((int) slots[slot] - 1), key, row, roles)) {
      return;
    }
    int entry = ENTRY_INTS * count;
    entries[entry + START] = bytes.size();
    row.writePartial(roles, bytes.varint(key.size()).raw(key.array(), 0, key.size()));
    entries[entry + END] = bytes.size();
    entries[entry + PARTIAL] = NONE;
    entries[entry + PREVIOUS] = lastOfShare[share];
    lastOfShare[share] = entry;
    hashes[count++] = hash;
    slots[slot] = (long) hash << Integer.SIZE | count;
    if (2 * count > mask) {
      grow();
    }
  }

  private int slotOf(int hash) {
    int slot = hash & mask;
    while (slots[slot] != 0 && slots[slot] >>> Integer.SIZE != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Returns false if that entry has another key, or is full. */
  private boolean addTo(int entry, WireWriter key, EventRow row, int roles) {
    int start = entries[entry + START];
    int length = entries[entry + END] - start;
    if (!Entry.hasKey(bytes.array(), start, length, key)) {
      return false;
    }
    if (entries[entry + PARTIAL] == NONE) {
      Partial first = new Partial();
      first.merge(Entry.partial(bytes.array(), start, length));
      entries[entry + PARTIAL] = partials.size();
      partials.add(first);
      partialsBytes += first.heapBytes();
    }
    Partial partial = partials.get(entries[entry + PARTIAL]);
    long bytesBefore = partial.heapBytes();
    if (bytesBefore >= Entry.MOST_HEAP_BYTES) {
      return false;
    }
    row.addTo(partial, roles, scratch);
    partialsBytes += partial.heapBytes() - bytesBefore;
    return true;
  }

  private void grow() {
    int capacity = 2 * (mask + 1);
    if (capacity > slots.length) {
      slots = new long[capacity];
      entries = Arrays.copyOf(entries, ENTRY_INTS * capacity / 2);
      hashes = Arrays.copyOf(hashes, capacity / 2);
    }
    Arrays.fill(slots, 0, mask + 1, 0);
    mask = capacity - 1;
    for (int i = 0; i < count; i++) {
      slots[slotOf(hashes[i])] = (long) hashes[i] << Integer.SIZE | (i + 1);
    }
  }

  /** About what its entries take when written. */
  long sizeBytes() {
    return bytes.size() + partialsBytes / HEAP_PER_BYTE;
  }

  @Override
  public long heapBytes() {
    long written = (long) bytes.array().length + piece.array().length + scratch.array().length;
    long ints = 2L * slots.length + entries.length + hashes.length;
    return written + Integer.BYTES * ints + partialsBytes;
  }

  /** A piece for each share that has entries, which it then forgets. */
  List<Partials.Piece> drain(long step) {
    List<Partials.Piece> pieces = new ArrayList<>();
    for (int share = 0; share < lastOfShare.length; share++) {
      piece.clear();
      for (int entry = lastOfShare[share]; entry != NONE; entry = entries[entry + PREVIOUS]) {
        write(entry);
      }
      if (piece.size() > 0) {
        pieces.add(new Partials.Piece(step, share, piece.toBytes()));
      }
    }
    clear();
    return pieces;
  }

  private void write(int entry) {
    int start = entries[entry + START];
    int length = entries[entry + END] - start;
    if (entries[entry + PARTIAL] == NONE) {
      piece.varint(length).raw(bytes.array(), start, length);
    } else {
      int keyEnd = Entry.partial(bytes.array(), start, length).position();
      scratch.clear();
      partials.get(entries[entry + PARTIAL]).write(scratch.raw(bytes.array(), start, keyEnd - start));
      piece.varint(scratch.size()).raw(scratch.array(), 0, scratch.size());
    }
  }

  @Override
  public void clear() {
    Arrays.fill(slots, 0, mask + 1, 0);
    Arrays.fill(lastOfShare, NONE);
    mask = LEAST_SLOTS - 1;
    count = 0;
    bytes.clear();
    partials.clear();
    partialsBytes = 0;
  }
}
