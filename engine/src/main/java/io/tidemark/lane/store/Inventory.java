package io.tidemark.lane.store;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * What a node has of a lane, as it tells another.
 *
 * @param layoutVersion the version of the layout by which it decides what to keep
 * @param removed the last entry that {@code keep} has removed there
 * @param furthestRemoval the last that it has ever removed there, perhaps when it was shorter
 * @param entries all that it can give, which leaves out those that it knows to be damaged
 */
record Inventory(
    int layoutVersion, long removed, Boundary furthestRemoval, long committed, Ranges entries) {
  /** That of a node which has never held the lane. */
  static Inventory empty(int layoutVersion) {
    return new Inventory(
        layoutVersion, 0, new Boundary(0, Micros.BEGINNING, Micros.BEGINNING), 0, new Ranges());
  }

  static Inventory read(Reader in) {
    int layoutVersion = in.natural();
    long removed = Envelope.natural(in);
    Boundary furthest = new Boundary(Envelope.natural(in), in.int64(), in.int64());
    if (!Micros.isTime(furthest.frontier()) || !Micros.isTime(furthest.reach())) {
      throw new MalformedException("A removed entry's times are out of range.");
    }
    long committed = Envelope.natural(in);
    Ranges entries = new Ranges();
    for (int left = in.count(); left > 0; left--) {
      entries.add(Envelope.natural(in), Envelope.natural(in));
    }
    return new Inventory(layoutVersion, removed, furthest, committed, entries);
  }

  Writer writeTo(Writer out) {
    out.varint(layoutVersion).varint(removed).varint(furthestRemoval.number());
    out.int64(furthestRemoval.frontier()).int64(furthestRemoval.reach());
    return out.varint(committed)
        .list(entries.newestFirst(), (to, range) -> to.varint(range.after()).varint(range.upTo()));
  }

  /** Whether it has every entry that {@code keep} has left, up to at least that one. */
  boolean isWholeUpTo(long number) {
    return committed >= number && entries.unbrokenUpTo(removed) >= committed;
  }
}
