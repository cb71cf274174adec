package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.Names;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The keys that a subscriber wants: one of several equal shares of all keys, and some by name. */
public final class KeyFilter {
  public static final KeyFilter ALL = new KeyFilter(0, 1, List.of());

  static final KeyFilter NONE = only(List.of());

  private final int share;
  private final int shares;
  private final List<String> keys;

  /** The hashes that it accepts whatever the name. */
  private final HashRanges ranges;

  /** The lower half of the hash of each named key beyond those, once. */
  private final long[] hashesBeyondRanges;

  /**
   * A {@link HashSet}, which unlike {@link Set#copyOf} stays quick if names are made to collide.
   */
  private final Set<String> keySet;

  /** A bit for each named key, which turns most others away without a search. */
  private final long[] bitFilter;

  private final @Nullable String fault;

  /** With {@code shares} of 0, only the named keys pass. */
  public KeyFilter(int share, int shares, List<String> keys) {
    this(share, shares, HashRanges.ofShare(shares == 1 ? 0 : share, shares), keys);
  }

  private KeyFilter(int share, int shares, HashRanges ranges, List<String> keys) {
    this.ranges = ranges;
    this.share = share;
    this.shares = shares;
    this.keys = List.copyOf(keys);
    this.keySet = new HashSet<>(keys);
    this.bitFilter = new long[Integer.highestOneBit(2 * keys.size() + 1)];
    long[] hashes = keys.stream().mapToLong(KeyHash::hash).map(HashRanges::lowerHalf).toArray();
    for (long hash : hashes) {
      bitFilter[bitFilterWord(hash)] |= 1L << hash;
    }
    this.hashesBeyondRanges =
        LongStream.of(hashes).filter(hash -> !ranges.contains(hash)).distinct().toArray();
    this.fault = faultOf(share, shares, keys);
  }

  private static @Nullable String faultOf(int share, int shares, List<String> keys) {
    if (share < 0 || shares < 0 || (shares > 1 && share >= shares)) {
      return "There is no share %d of %d. Shares count from 0.".formatted(share, shares);
    }
    return keys.stream()
        .map(key -> Names.keyFault("key", key))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** What is wrong with it, or null. It is worked out once, since a chain asks at every step. */
  public @Nullable String fault() {
    return fault;
  }

  /** Several shares of any sizes, as a {@link KeyUnion} has them. Its {@link #shares} is 0. */
  public static KeyFilter of(HashRanges ranges, List<String> keys) {
    return new KeyFilter(0, 0, ranges, keys);
  }

  /** The same share, with other names. */
  public KeyFilter withNames(List<String> names) {
    return new KeyFilter(share, shares, ranges, names);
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
    return shares > 1 ? shareOf(hash, shares) == share : ranges.contains(hash);
  }

  /**
   * 0 if it accepts no key whose hash has this lower half, and otherwise 1. For one share or a few
   * ranges, no branch depends on the hash.
   */
  public int mayAccept(int hash) {
    int isInShare =
        shares > 1 ? ((shareOf(hash, shares) ^ share) - 1) >>> 31 : ranges.oneIfContains(hash);
    return isInShare | ((int) (bitFilter[bitFilterWord(hash)] >>> hash) & 1);
  }

  /** Whether it is sure to accept every key that the other does. It costs by the other's size. */
  public boolean covers(KeyFilter other) {
    if (other == this || isAll()) {
      return true;
    }
    for (String key : other.keys) {
      if (!keySet.contains(key) && (isNamesOnly() || !ranges.contains(KeyHash.hash(key)))) {
        return false;
      }
    }
    return ranges.covers(other.ranges);
  }

  /** Whether it accepts no key but those that it names. */
  public boolean isNamesOnly() {
    return shares <= 0 && ranges.count() == 0;
  }

  public HashRanges ranges() {
    return ranges;
  }

  long[] hashesBeyondRanges() {
    return hashesBeyondRanges;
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
