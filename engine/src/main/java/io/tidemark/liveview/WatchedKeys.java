package io.tidemark.liveview;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.views.ViewTotals;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The keys whose exact totals a {@link Grader} has in memory, by their hashes. */
final class WatchedKeys {
  private static final int KEY_BYTES = 96;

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
  private long heapBytes;

  /** The one that has the key of that entry, or null. */
  @Nullable Watched find(int hash, byte[] entry, int offset) {
    Watched one = byHash.get(hash);
    while (one != null && !Entry.hasKey(entry, offset, one.key)) {
      one = one.nextOfHash;
    }
    return one;
  }

  void add(Watched one) {
    one.nextOfHash = byHash.put(one.hash, one);
    charge(one);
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
