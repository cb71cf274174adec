package io.tidemark.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.BitSet;

/**
 * Finds the copies that may have an identity, in one 64-bit slot for each: a fingerprint and a
 * locator. It can say "new" by itself, but a match must be checked against the copy's real bytes.
 *
 * <p>It is many small tables with linear probing. One that fills up is rebuilt without its expired
 * slots, at the size that fits; they differ in size, so that they do not all fill up at once.
 */
final class IdTable {
  private static final int TABLES = 512;
  private static final long EMPTY = 0;
  private static final long REMOVED = 1;

  private final Pages pages;
  private final LongBuffer[] tables = new LongBuffer[TABLES];
  private final int[] room = new int[TABLES];
  private final BitSet spilled = new BitSet();
  private long[] survivors = new long[0];
  private long slots;
  private long heapSlots;
  private int nextToTend;

  IdTable(Pages pages) {
    this.pages = pages;
  }

  /** Reads an identity's place, so that the cache misses of a whole batch overlap. */
  long touch(long identity) {
    LongBuffer table = tables[tableOf(identity)];
    if (table == null) {
      return 0;
    }
    int home = home(fingerprint(identity), table.capacity());
    return table.get(home) + table.get(Math.min(home + 7, table.capacity() - 1));
  }

  /** Remembers a copy, and adds to {@code matches} the locators of those that came before it. */
  void add(long identity, int locator, IntArrayList matches) {
    int number = tableOf(identity);
    if (room[number] == 0) {
      rebuild(number, null);
    }
    room[number]--;
    long fingerprint = fingerprint(identity);
    LongBuffer table = tables[number];
    table.put(probe(table, fingerprint, matches), slot(fingerprint, locator));
  }

  IntArrayList find(long identity) {
    IntArrayList matches = new IntArrayList();
    LongBuffer table = tables[tableOf(identity)];
    if (table != null) {
      probe(table, fingerprint(identity), matches);
    }
    return matches;
  }

  void remove(long identity, int locator) {
    LongBuffer table = tables[tableOf(identity)];
    long slot = slot(fingerprint(identity), locator);
    int at = home(fingerprint(identity), table.capacity());
    while (table.get(at) != slot) {
      at = (at + 1) % table.capacity();
    }
    table.put(at, REMOVED);
  }

  private int probe(LongBuffer table, long fingerprint, IntArrayList matches) {
    int capacity = table.capacity();
    int at = home(fingerprint, capacity);
    for (long slot; (slot = table.get(at)) != EMPTY; at = at + 1 == capacity ? 0 : at + 1) {
      if (slot >>> 32 == fingerprint && pages.isLive((int) slot)) {
        matches.add((int) slot);
      }
    }
    return at;
  }

  /** Gives back the room of ids that expired while few new ones came. Call it now and then. */
  void shrink() {
    for (int i = 0; i < 16 && slots > 4 * pages.mostCopies() + 16 * TABLES; i++) {
      nextToTend = (nextToTend + 1) % TABLES;
      if (tables[nextToTend] != null) {
        rebuild(nextToTend, null);
      }
    }
  }

  /** A table on the heap that is worth moving to the disk, or -1. */
  int nextToSpill() {
    for (int i = 0; i < TABLES; i++) {
      nextToTend = (nextToTend + 1) % TABLES;
      if (!spilled.get(nextToTend)
          && tables[nextToTend] != null
          && tables[nextToTend].capacity() >= 64) {
        return nextToTend;
      }
    }
    return -1;
  }

  /** Room to grow, since a table that outgrows its place comes back to the heap. */
  int spillBytes(int number) {
    return 2 * Long.BYTES * tables[number].capacity();
  }

  void spill(int number, ByteBuffer place) {
    rebuild(number, place.order(ByteOrder.nativeOrder()).asLongBuffer());
  }

  private void rebuild(int number, LongBuffer offered) {
    LongBuffer old = tables[number];
    int count = old == null ? 0 : collectSurvivors(old);
    int wanted = 8 + (int) (count * (1.7 + 0.4 * number / TABLES));
    LongBuffer table;
    if (offered != null && offered.capacity() >= wanted) {
      table = install(number, offered, true);
    } else if (old != null && old.capacity() >= wanted * 0.9 && old.capacity() <= wanted * 3L) {
      table = old;
      for (int at = 0; at < old.capacity(); at++) {
        old.put(at, EMPTY);
      }
    } else {
      table = install(number, LongBuffer.allocate(wanted), false);
    }
    refill(table, count);
    room[number] = (int) (table.capacity() * 0.8) - count;
  }

  private int collectSurvivors(LongBuffer table) {
    if (survivors.length < table.capacity() || survivors.length > 8L * table.capacity()) {
      survivors = new long[table.capacity() * 3 / 2];
    }
    int count = 0;
    for (int at = 0; at < table.capacity(); at++) {
      long slot = table.get(at);
      survivors[count] = slot;
      count += slot >>> 32 != 0 & pages.isLive((int) slot) ? 1 : 0;
    }
    return count;
  }

  private void refill(LongBuffer table, int count) {
    int capacity = table.capacity();
    for (int i = 0; i < count; i++) {
      int at = home(survivors[i] >>> 32, capacity);
      while (table.get(at) != EMPTY) {
        at = at + 1 == capacity ? 0 : at + 1;
      }
      table.put(at, survivors[i]);
    }
  }

  private LongBuffer install(int number, LongBuffer table, boolean onDisk) {
    int before = tables[number] == null ? 0 : tables[number].capacity();
    slots += table.capacity() - before;
    heapSlots += (onDisk ? 0 : table.capacity()) - (spilled.get(number) ? 0 : before);
    spilled.set(number, onDisk);
    tables[number] = table;
    return table;
  }

  long heapBytes() {
    return heapSlots * Long.BYTES;
  }

  private static int tableOf(long identity) {
    return (int) identity & TABLES - 1;
  }

  private static long fingerprint(long identity) {
    return Math.max(1, identity >>> 32);
  }

  private static long slot(long fingerprint, int locator) {
    return fingerprint << 32 | locator & 0xFFFFFFFFL;
  }

  private static int home(long fingerprint, int capacity) {
    return (int) (fingerprint * capacity >>> 32);
  }
}
