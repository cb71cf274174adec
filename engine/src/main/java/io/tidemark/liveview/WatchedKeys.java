package io.tidemark.liveview;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.views.AlertScreen;
import io.tidemark.views.ViewTotals;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The keys whose exact totals a {@link Grader} has in memory, by their hashes. */
final class WatchedKeys {
  private static final int KEY_BYTES = 104;
  private static final long FILTER_BITS_PER_KEY = 32;

  static final class Watched {
    final int hash;
    final ViewKey key;
    final ViewTotals totals;

    /** In the last window that was graded. */
    AlertGrade grade = AlertGrade.NONE;

    private long chargedBytes;
    private @Nullable Watched nextOfHash;

    Watched(int hash, ViewKey key, ViewTotals totals) {
      this.hash = hash;
      this.key = key;
      this.totals = totals;
    }
  }

  private final Int2ObjectMap<Watched> byHash = new Int2ObjectOpenHashMap<>();

  /**
   * By their highest bits, the hashes that it has or has had. Sorted entries read it in a sweep.
   */
  private BitSet filter = new BitSet();

  private int filterShift = AlertScreen.HASH_BITS;
  private int addsUntilNewFilter;
  private long heapBytes;

  /** The one that has the key of that entry, or null. */
  @Nullable Watched find(int hash, byte[] entry, int offset) {
    Watched one = filter.get(hash >>> filterShift) ? byHash.get(hash) : null;
    while (one != null && !Entry.hasKey(entry, offset, one.key)) {
      one = one.nextOfHash;
    }
    return one;
  }

  void add(Watched one) {
    one.nextOfHash = byHash.put(one.hash, one);
    charge(one);
    filter.set(one.hash >>> filterShift);
    if (--addsUntilNewFilter < 0) {
      makeFilter();
    }
  }

  private void makeFilter() {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(FILTER_BITS_PER_KEY * byHash.size());
    filterShift = Math.max(0, AlertScreen.HASH_BITS - bits);
    filter = new BitSet(1 << (AlertScreen.HASH_BITS - filterShift));
    byHash.keySet().forEach((int hash) -> filter.set(hash >>> filterShift));
    addsUntilNewFilter = byHash.size() / 2;
  }

  /** Brings the sum up to date with totals that have changed. */
  void charge(Watched one) {
    long bytes = KEY_BYTES + one.key.bytes().length + one.totals.heapBytes();
    heapBytes += bytes - one.chargedBytes;
    one.chargedBytes = bytes;
  }

  void remove(Watched one) {
    heapBytes -= one.chargedBytes;
    for (Watched other = byHash.remove(one.hash), next; other != null; other = next) {
      next = other.nextOfHash;
      if (other != one) {
        other.nextOfHash = byHash.put(other.hash, other);
      }
    }
  }

  /** Forgets any keys until the rest fit. None may be touched. */
  void shrinkTo(long mostBytes) {
    for (Iterator<Watched> all = byHash.values().iterator();
        heapBytes > mostBytes && all.hasNext(); ) {
      for (Watched one = all.next(); one != null; one = one.nextOfHash) {
        heapBytes -= one.chargedBytes;
      }
      all.remove();
    }
  }

  long heapBytes() {
    return heapBytes;
  }
}
