package io.tidemark.owner.state;

import io.tidemark.owner.archive.InfluenceBounds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copies that may have an identity, in one 64-bit slot for each: a fingerprint and a
 * locator. It can say "new" by itself, but a match must be checked against the copy's real bytes.
 *
 * <p>It is many small tables with linear probing. One that fills up is rebuilt without its expired
 * slots, at the size that fits; they differ in size, so that they do not all fill up at once.
 */
public final class IdTable {
  private static final int TABLES = 512;
  private static final int SLOTS_PER_CACHE_LINE = 8;
  private static final int MIN_TO_SPILL = 64;
  private static final double FULL = 0.75;
  private static final double MAX_GROWTH = 3;
  private static final long EMPTY = 0;
  private static final long REMOVED = 1;

  private final PagePool pages;
  private final InfluenceBounds influence;
  private final SlotArrays slots = new SlotArrays(TABLES);
  private final int[] room = new int[TABLES];
  private long[] survivors = new long[0];
  private int nextToMaintain;

  IdTable(PagePool pages, InfluenceBounds influence) {
    this.influence = influence;
    this.pages = pages;
  }

  /** Reads the places of a batch of identities, so that their cache misses overlap. */
  long touch(long[] identities, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int table = tableOf(identities[i]);
      int home = home(table, identities[i] >>> 32);
      sum +=
          slots.get(table, home)
              + slots.get(table, Math.min(home + SLOTS_PER_CACHE_LINE, slots.size(table) - 1));
    }
    return sum;
  }

  /** Remembers a copy, and adds to {@code matches} the locators of those that came before it. */
  void add(long identity, int locator, IntArrayList matches) {
    int table = tableOf(identity);
    if (room[table] == 0) {
      rebuild(table, null);
    }
    room[table]--;
    slots.set(table, probe(table, fingerprint(identity), matches), slot(identity, locator));
  }

  /**
   * Remembers copies under consecutive locators, up to and with the first that has matches. Returns
   * the index of that one, or {@code to}.
   */
  int addWhileNew(long[] identities, int from, int to, int locator, IntArrayList matches) {
    for (int i = from; i < to; i++) {
      add(identities[i], locator + i - from, matches);
      if (!matches.isEmpty()) {
        return i;
      }
    }
    return to;
  }

  public IntArrayList find(long identity) {
    IntArrayList matches = new IntArrayList();
    probe(tableOf(identity), fingerprint(identity), matches);
    return matches;
  }

  void remove(long identity, int locator) {
    int table = tableOf(identity);
    int at = home(table, fingerprint(identity));
    while (slots.get(table, at) != slot(identity, locator)) {
      at = after(table, at);
    }
    slots.set(table, at, REMOVED);
  }

  /** Returns the first empty place. */
  private int probe(int table, long fingerprint, IntArrayList matches) {
    int at = home(table, fingerprint);
    for (long slot; (slot = slots.get(table, at)) != EMPTY; at = after(table, at)) {
      if (slot >>> 32 == fingerprint && pages.liveBit((int) slot) == 1) {
        matches.add((int) slot);
      }
    }
    return at;
  }

  /** Gives back the room of ids that expired while few new ones came. Call it now and then. */
  void shrink() {
    for (int i = 0; i < 16 && slots.total() > 8 * pages.mostCopies() + 32 * TABLES; i++) {
      nextToMaintain = (nextToMaintain + 1) % TABLES;
      rebuild(nextToMaintain, null);
    }
  }

  /** A table on the heap that is worth moving to the disk, or -1. */
  int nextToSpill() {
    for (int i = 0; i < TABLES; i++) {
      nextToMaintain = (nextToMaintain + 1) % TABLES;
      if (slots.isOnHeap(nextToMaintain) && slots.size(nextToMaintain) >= MIN_TO_SPILL) {
        return nextToMaintain;
      }
    }
    return -1;
  }

  /** Room to grow, since a table that outgrows its place comes back to the heap. */
  int spillBytes(int table) {
    return 2 * Long.BYTES * slots.size(table);
  }

  void spill(int table, ByteBuffer place) {
    rebuild(table, place.order(ByteOrder.nativeOrder()).asLongBuffer());
  }

  private void rebuild(int table, @Nullable LongBuffer offered) {
    int count = collectSurvivors(table);
    double growth = offered == null && slots.isOnHeap(table) ? expectedGrowth() : 1;
    int wanted = 8 + (int) (count * growth * (1.8 + 0.4 * table / TABLES));
    if (offered != null && offered.capacity() >= wanted) {
      slots.renewOnDisk(table, offered);
    } else if (slots.size(table) >= wanted * 0.9 && slots.size(table) <= wanted * 3L) {
      slots.clear(table);
    } else {
      slots.renewOnHeap(table, wanted);
    }
    for (int i = 0; i < count; i++) {
      int at = home(table, survivors[i] >>> 32);
      while (slots.get(table, at) != EMPTY) {
        at = after(table, at);
      }
      slots.set(table, at, survivors[i]);
    }
    room[table] = (int) (slots.size(table) * FULL) - count;
  }

  /**
   * Until two horizons have passed no id expires. Growing in a few large steps towards the size
   * that the rate so far implies leaves far less garbage than many small ones.
   */
  private double expectedGrowth() {
    double growth =
        (double) influence.rememberedMicros()
            / (Math.max(0, pages.spanMicros()) + influence.window());
    return Math.max(1, Math.min(growth, MAX_GROWTH));
  }

  private int collectSurvivors(int table) {
    int size = slots.size(table);
    if (survivors.length < size || survivors.length > 8L * size) {
      survivors = new long[size + size / 2];
    }
    int count = 0;
    for (int at = 0; at < size; at++) {
      // Live and expired slots come in no pattern, so this does without a branch.
      long slot = slots.get(table, at);
      survivors[count] = slot;
      count += (int) (-(slot >>> 32) >>> 63) & pages.liveBit((int) slot);
    }
    return count;
  }

  long heapBytes() {
    return slots.totalOnHeap() * Long.BYTES;
  }

  private static int tableOf(long identity) {
    return (int) identity & TABLES - 1;
  }

  private static long fingerprint(long identity) {
    return Math.max(1, identity >>> 32);
  }

  private static long slot(long identity, int locator) {
    return fingerprint(identity) << 32 | (locator & 0xFFFFFFFFL);
  }

  private int home(int table, long fingerprint) {
    return (int) ((fingerprint * slots.size(table)) >>> 32);
  }

  private int after(int table, int at) {
    return at + 1 == slots.size(table) ? 0 : at + 1;
  }
}
