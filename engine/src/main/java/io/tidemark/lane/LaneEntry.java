package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * One entry of a lane: stamped events grouped by partition, and the frontier after them.
 *
 * <pre>
 * frontier:int64  reach:int64  writtenAfter:int64  (partition:varint  length:varint  events)*
 * </pre>
 *
 * Partitions ascend, so a column's part is one stretch of bytes that is passed on unread.
 */
public record LaneEntry(byte[] bytes) {
  public static final int HEADER_BYTES = 24;

  /** No later entry has an event whose {@code earliest} is below this. It never falls. */
  public long frontier() {
    return new WireReader(bytes).int64();
  }

  /** The highest {@code earliest} in this entry and all before it, or {@code Micros.BEGINNING}. */
  public long reachMicros() {
    WireReader in = new WireReader(bytes);
    in.skip(8);
    return in.int64();
  }

  /**
   * A time that had passed when the entry was written, by the leader's clock. That may be wrong, so
   * nothing is decided by it.
   */
  public long writtenAfterMicros() {
    WireReader in = new WireReader(bytes);
    in.skip(16);
    return in.int64();
  }

  public PartitionSections sections() {
    return new PartitionSections(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
  }

  /** An entry's start; sections may be written after it. */
  public static WireWriter header(long frontier, long reachMicros, int sectionBytes) {
    return header(frontier, reachMicros, Micros.BEGINNING, sectionBytes);
  }

  public static WireWriter header(
      long frontier, long reachMicros, long writtenAfterMicros, int sectionBytes) {
    return new WireWriter(HEADER_BYTES + sectionBytes)
        .int64(frontier)
        .int64(reachMicros)
        .int64(writtenAfterMicros);
  }
}
