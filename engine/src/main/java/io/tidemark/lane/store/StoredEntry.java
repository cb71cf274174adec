package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** An entry, and the term in which it was appended. */
record StoredEntry(long term, LaneEntry entry) {
  static StoredEntry read(WireReader in) {
    long term = HistoryMessageHeader.natural(in);
    byte[] bytes = in.bytes();
    if (bytes.length < LaneEntry.HEADER_BYTES) {
      throw new MalformedException("An entry has only " + bytes.length + " bytes.");
    }
    return new StoredEntry(term, new LaneEntry(bytes));
  }

  void writeTo(WireWriter out) {
    out.varint(term).bytes(entry.bytes());
  }

  int length() {
    return entry.bytes().length;
  }

  /** Whether this could come after that one in a lane, where none of the three ever falls. */
  boolean mayFollow(StoredEntry earlier) {
    return term >= earlier.term
        && entry.frontier() >= earlier.entry.frontier()
        && entry.reachMicros() >= earlier.entry.reachMicros();
  }
}
