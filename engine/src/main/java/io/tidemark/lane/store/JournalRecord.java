package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;

/** One change to one lane, as the journal has it. */
record JournalRecord(RecordHeader header, Slices content) {
  static final byte[] NO_BODY = new byte[0];

  JournalRecord(RecordHeader header, byte[] body) {
    this(header, Slices.of(body));
  }

  byte[] body() {
    return content.toBytes();
  }

  /** Whether this stands for a record whose bytes could not be read. */
  boolean isDamaged() {
    return content.sizeBytes() != header.lengthBytes();
  }

  boolean hasEvents() {
    return header.type() == RecordHeader.Type.ENTRY
        && header.lengthBytes() > LaneEntry.HEADER_BYTES;
  }

  boolean isSoundEntry() {
    return header.type() == RecordHeader.Type.ENTRY && !isDamaged();
  }

  WireWriter writeTo(WireWriter out) {
    return header.writeTo(out).raw(body());
  }
}
