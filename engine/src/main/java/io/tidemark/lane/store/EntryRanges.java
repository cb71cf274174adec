package io.tidemark.lane.store;

import io.tidemark.lane.MissingEntries;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of entry numbers, kept as ranges that neither touch nor overlap. */
public final class EntryRanges {
  private final TreeMap<Long, Long> upToByAfter = new TreeMap<>();

  public static EntryRanges of(List<MissingEntries> missing) {
    EntryRanges ranges = new EntryRanges();
    missing.forEach(entries -> ranges.add(entries.after(), entries.upTo()));
    return ranges;
  }

  public EntryRanges add(long after, long upTo) {
    if (after < upTo) {
      Map.Entry<Long, Long> below = upToByAfter.floorEntry(after);
      Map.Entry<Long, Long> top = upToByAfter.floorEntry(upTo);
      long from = below != null && below.getValue() >= after ? below.getKey() : after;
      long to = top == null ? upTo : Math.max(upTo, top.getValue());
      upToByAfter.subMap(from, true, upTo, true).clear();
      upToByAfter.put(from, to);
    }
    return this;
  }

  public EntryRanges addAll(EntryRanges other) {
    other.upToByAfter.forEach(this::add);
    return this;
  }

  public EntryRanges remove(long after, long upTo) {
    Map.Entry<Long, Long> top = upToByAfter.lowerEntry(upTo);
    if (after < upTo && top != null) {
      Map.Entry<Long, Long> below = upToByAfter.lowerEntry(after);
      upToByAfter.subMap(after, upTo).clear();
      if (below != null && below.getValue() > after) {
        upToByAfter.put(below.getKey(), after);
      }
      if (top.getValue() > upTo) {
        upToByAfter.put(upTo, top.getValue());
      }
    }
    return this;
  }

  public EntryRanges removeAll(EntryRanges other) {
    other.upToByAfter.forEach(this::remove);
    return this;
  }

  public boolean isEmpty() {
    return upToByAfter.isEmpty();
  }

  public boolean contains(long number) {
    return unbrokenUpTo(number - 1) >= number;
  }

  /** How far the set goes on without a gap after that number; the number itself if not at all. */
  public long unbrokenUpTo(long after) {
    Map.Entry<Long, Long> range = upToByAfter.floorEntry(after);
    return range == null ? after : Math.max(after, range.getValue());
  }

  /** How far the set has nothing after that number; {@code Long.MAX_VALUE} if it never has. */
  public long absentUpTo(long after) {
    Long next = upToByAfter.higherKey(after);
    return contains(after + 1) ? after : next == null ? Long.MAX_VALUE : next;
  }

  /** The highest unbroken part of that range which is in the set, or null. */
  EntryRange newestWithin(EntryRange bounds) {
    Map.Entry<Long, Long> range = upToByAfter.lowerEntry(bounds.upTo());
    return range == null || range.getValue() <= bounds.after() || bounds.size() <= 0
        ? null
        : new EntryRange(
            Math.max(range.getKey(), bounds.after()), Math.min(range.getValue(), bounds.upTo()));
  }

  public List<EntryRange> newestFirst() {
    return upToByAfter.descendingMap().entrySet().stream()
        .map(range -> new EntryRange(range.getKey(), range.getValue()))
        .toList();
  }
}
