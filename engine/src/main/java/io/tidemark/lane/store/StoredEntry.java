package io.tidemark.lane.store;

import io.tidemark.history.HistoryRecord;
import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * An entry, with its number and the term in which it was appended. In a chunk it is the record at
 * position {@code number - 1}. The record has the entry's frontier and reach, and this body, which
 * is so short for an entry without events that thousands of those pack into a few bytes:
 *
 * <pre>
 * term:varint  (writtenAfter - frontier):zigzag  sections
 * </pre>
 */
public record StoredEntry(long number, long term, LaneEntry entry) {
  public static StoredEntry of(HistoryRecord record) {
    WireReader in = new WireReader(record.body());
    long term = TermEnd.readNumber(in);
    long writtenAfterMicros = record.frontierMicros() + in.zigzag();
    WireWriter out =
        LaneEntry.header(
            record.frontierMicros(), record.reachMicros(), writtenAfterMicros, in.remaining());
    out.raw(in.array(), in.position(), in.remaining());
    return new StoredEntry(record.position() + 1, term, new LaneEntry(out.array()));
  }

  public HistoryRecord toRecord() {
    WireWriter head = new WireWriter(20);
    head.varint(term).zigzag(entry.writtenAfterMicros() - entry.frontier());
    Slices body =
        Slices.of(head).add(entry.array(), entry.offset() + LaneEntry.HEADER_BYTES, sectionBytes());
    return new HistoryRecord(number - 1, entry.frontier(), entry.reachMicros(), body);
  }

  int sizeBytes() {
    return entry.sizeBytes();
  }

  int sectionBytes() {
    return sizeBytes() - LaneEntry.HEADER_BYTES;
  }
}
