package io.tidemark.lane.store;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * What a node has of a lane, as it tells another.
 *
 * @param layoutVersion the version of the layout by which it decides what to keep
 * @param removed the last entry that {@code keep} has removed there
 * @param furthestRemoval the last that it has ever removed there, perhaps when it was shorter
 * @param entries all that it can give, which leaves out those that it knows to be damaged
 */
record LaneInventory(
    int layoutVersion,
    long removed,
    EntryBoundary furthestRemoval,
    long committed,
    EntryRanges entries) {
  /** That of a node which has never held the lane. */
  static LaneInventory empty(int layoutVersion) {
    return new LaneInventory(
        layoutVersion,
        0,
        new EntryBoundary(0, Micros.BEGINNING, Micros.BEGINNING),
        0,
        new EntryRanges());
  }

  static LaneInventory read(WireReader in) {
    int layoutVersion = in.natural();
    long removed = HistoryMessageHeader.natural(in);
    EntryBoundary furthest =
        new EntryBoundary(HistoryMessageHeader.natural(in), in.int64(), in.int64());
    if (!Micros.isTime(furthest.frontier()) || !Micros.isTime(furthest.reachMicros())) {
      throw new MalformedException("A removed entry's times are out of range.");
    }
    long committed = HistoryMessageHeader.natural(in);
    EntryRanges entries = new EntryRanges();
    for (int left = in.count(); left > 0; left--) {
      entries.add(HistoryMessageHeader.natural(in), HistoryMessageHeader.natural(in));
    }
    return new LaneInventory(layoutVersion, removed, furthest, committed, entries);
  }

  WireWriter writeTo(WireWriter out) {
    out.varint(layoutVersion).varint(removed).varint(furthestRemoval.number());
    out.int64(furthestRemoval.frontier()).int64(furthestRemoval.reachMicros());
    return out.varint(committed)
        .list(entries.newestFirst(), (to, range) -> to.varint(range.after()).varint(range.upTo()));
  }

  /** Whether it has every entry that {@code keep} has left, up to at least that one. */
  boolean isWholeUpTo(long number) {
    return committed >= number && entries.unbrokenUpTo(removed) >= committed;
  }
}
