package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The keys that a subscriber wants: one of several equal shares of all keys, and some by name. */
public final class KeyFilter {
  public static final KeyFilter ALL = new KeyFilter(0, 1, List.of());

  private final int share;
  private final int shares;
  private final List<String> keys;

  /**
   * A {@link HashSet}, which unlike {@link Set#copyOf} stays quick if names are made to collide.
   */
  private final Set<String> keySet;

  /** A bit for each named key, which turns most others away without a search. */
  private final long[] bitFilter;

  /** With {@code shares} of 0, only the named keys pass. */
  public KeyFilter(int share, int shares, List<String> keys) {
    this.share = share;
    this.shares = shares;
    this.keys = List.copyOf(keys);
    this.keySet = new HashSet<>(keys);
    this.bitFilter = new long[Integer.highestOneBit(2 * keys.size() + 1)];
    for (String key : keys) {
      long hash = KeyHash.hash(key);
      bitFilter[bitFilterWord(hash)] |= 1L << hash;
    }
  }

  private int bitFilterWord(long hash) {
    return (int) (hash >>> 6) & bitFilter.length - 1;
  }

  public static KeyFilter only(List<String> keys) {
    return new KeyFilter(0, 0, keys);
  }

  /** Shares cut across partitions: each has keys in all of them. */
  public static int shareOf(long keyHash, int shares) {
    return (int) (((keyHash & 0xFFFFFFFFL) * shares) >>> 32);
  }

  public boolean accepts(byte[] key, int offset, int length) {
    return accepts(KeyHash.hash(key, offset, length), key, offset, length);
  }

  /** For a caller that already has the key's {@link KeyHash#hash}. */
  public boolean accepts(long hash, byte[] key, int offset, int length) {
    return isInShare(hash)
        || ((bitFilter[bitFilterWord(hash)] >>> hash & 1) != 0
            && keySet.contains(new String(key, offset, length, StandardCharsets.UTF_8)));
  }

  /** Whether it accepts a key with this hash whatever its name. Only the lower half matters. */
  public boolean isInShare(long hash) {
    return shares > 0 && shareOf(hash, shares) == share;
  }

  /** 0 if it accepts no key whose hash has this lower half, and otherwise 1. It does not branch. */
  public int mayAccept(int hash) {
    int isInShare = ((shareOf(hash, shares) ^ share) - 1 & -shares) >>> 31;
    return isInShare | ((int) (bitFilter[bitFilterWord(hash)] >>> hash) & 1);
  }

  public boolean isAll() {
    return shares == 1;
  }

  public int share() {
    return share;
  }

  public int shares() {
    return shares;
  }

  public List<String> keys() {
    return keys;
  }
}
