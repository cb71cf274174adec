package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/** A set of values of the lower half of a {@link KeyHash}. It never changes. */
public final class HashRanges {
  static final int MAX_RANGES = 1 << 13;

  private static final int FEW_BOUNDS = 8;

  static final long END = 1L << Integer.SIZE;
  static final HashRanges NONE = new HashRanges();

  /** Where each range starts, and then where it ends. No two ranges touch. */
  private final long[] bounds;

  HashRanges(long... bounds) {
    this.bounds = bounds;
  }

  /** The hashes for which {@link KeyFilter#shareOf} gives that share. */
  static HashRanges ofShare(int share, int shares) {
    return share < 0 || share >= shares
        ? NONE
        : new HashRanges(startOf(share, shares), startOf(share + 1, shares));
  }

  private static long startOf(int share, int shares) {
    return (share * END + shares - 1) / shares;
  }

  static long lowerHalf(long hash) {
    return hash & (END - 1);
  }

  public int count() {
    return bounds.length / 2;
  }

  /** The fraction of all hashes that it has. */
  public double fraction() {
    long hashes = 0;
    for (int range = 0; range < count(); range++) {
      hashes += end(range) - start(range);
    }
    return (double) hashes / END;
  }

  long start(int range) {
    return bounds[2 * range];
  }

  long end(int range) {
    return bounds[2 * range + 1];
  }

  boolean contains(long hash) {
    return covers(lowerHalf(hash), lowerHalf(hash) + 1);
  }

  /** For a loop over many hashes, where a search's branches would be guessed wrongly. */
  int oneIfContains(long hash) {
    if (bounds.length > FEW_BOUNDS) {
      return contains(hash) ? 1 : 0;
    }
    int passed = 0;
    for (long bound : bounds) {
      passed += (int) ((bound - 1 - lowerHalf(hash)) >>> 63);
    }
    return passed & 1;
  }

  boolean covers(HashRanges other) {
    for (int range = 0; range < other.count(); range++) {
      if (!covers(other.start(range), other.end(range))) {
        return false;
      }
    }
    return true;
  }

  boolean covers(long start, long end) {
    int found = Arrays.binarySearch(bounds, start);
    int firstAbove = found >= 0 ? found + 1 : -found - 1;
    return firstAbove % 2 == 1 && end <= bounds[firstAbove];
  }

  public void writeTo(WireWriter out) {
    out.varint(count());
    for (int i = 0; i < bounds.length; i++) {
      out.varint(bounds[i] - (i == 0 ? 0 : bounds[i - 1]));
    }
  }

  public static HashRanges read(WireReader in) {
    int count = in.count();
    if (count > MAX_RANGES) {
      throw new MalformedException(
          "It has %d ranges of hashes; the limit is %d.".formatted(count, MAX_RANGES));
    }
    long[] bounds = new long[2 * count];
    long bound = 0;
    for (int i = 0; i < bounds.length; i++) {
      long step = in.varint();
      if (step < Math.min(i, 1) || step > END - bound) {
        throw new MalformedException("Ranges of hashes are empty, touch, or pass 2^32.");
      }
      bound += step;
      bounds[i] = bound;
    }
    return new HashRanges(bounds);
  }
}
