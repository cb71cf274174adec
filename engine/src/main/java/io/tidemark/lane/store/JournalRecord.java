package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.WireWriter;

/** One change to one lane, as the journal has it. */
record JournalRecord(RecordHeader header, byte[] body) {
  static final byte[] NO_BODY = new byte[0];

  /** Whether this stands for a record whose bytes could not be read. */
  boolean isDamaged() {
    return body.length != header.lengthBytes();
  }

  boolean hasEvents() {
    return header.type() == RecordHeader.Type.ENTRY
        && header.lengthBytes() > LaneEntry.HEADER_BYTES;
  }

  boolean isSoundEntry() {
    return header.type() == RecordHeader.Type.ENTRY && !isDamaged();
  }

  WireWriter writeTo(WireWriter out) {
    return header.writeTo(out).raw(body);
  }
}
