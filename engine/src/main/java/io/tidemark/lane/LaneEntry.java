package io.tidemark.lane;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One entry of a lane: stamped events grouped by partition, and the frontier after them.
 *
 * <pre>
 * frontier:int64  reach:int64  writtenAfter:int64  [80 00  {@link PartitionSections}]
 * </pre>
 *
 * Partitions ascend. The two bytes are a varint in a spelling that no writer uses, so {@link
 * RowEntries} of version 1 can't begin with them.
 */
public record LaneEntry(byte[] bytes) {
  public static final int HEADER_BYTES = 24;

  static final byte[] COLUMNS_MARK = {(byte) 0x80, 0};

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
    return sections(PartitionSections.ALL);
  }

  /** The same, but those outside the range may be left out. */
  public PartitionSections sections(PartitionRange wanted) {
    int start = Math.min(bytes.length, HEADER_BYTES + COLUMNS_MARK.length);
    if (bytes.length == HEADER_BYTES
        || Arrays.equals(bytes, HEADER_BYTES, start, COLUMNS_MARK, 0, COLUMNS_MARK.length)) {
      return new PartitionSections(bytes, start, bytes.length - start);
    }
    return RowEntries.toColumns(
        new WireReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES), wanted);
  }

  /** All of its events, each with its partition, for slow paths. Its proposals are handed over. */
  public EventColumns events(Consumer<Proposal> onProposal) {
    EventColumns events = new EventColumns();
    BlockReader reader = new BlockReader();
    for (PartitionSections section = sections(); section.next(onProposal); ) {
      section.read(reader, PartitionSections.ALL, events);
    }
    return events;
  }

  public EventColumns events() {
    return events(proposal -> {});
  }

  /** An entry's start; {@link EntryContent} may be written after it. */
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
