package io.tidemark.lane;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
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
 *
 * <p>It is a view, so that a follower keeps an entry in the message that brought it.
 */
public record LaneEntry(byte[] array, int offset, int sizeBytes) {
  public static final int HEADER_BYTES = 24;

  static final byte[] COLUMNS_MARK = {(byte) 0x80, 0};

  public LaneEntry(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public static LaneEntry of(Slices bytes) {
    ByteBuffer whole = bytes.toBuffer();
    return new LaneEntry(whole.array(), whole.arrayOffset(), whole.remaining());
  }

  public Slices slices() {
    return new Slices().add(array, offset, sizeBytes);
  }

  /** For slow paths, since it may be a copy. */
  public byte[] bytes() {
    return slices().toBytes();
  }

  /** No later entry has an event whose {@code earliest} is below this. It never falls. */
  public long frontier() {
    return new WireReader(array, offset, sizeBytes).int64();
  }

  /** The highest {@code earliest} in this entry and all before it, or {@code Micros.BEGINNING}. */
  public long reachMicros() {
    WireReader in = new WireReader(array, offset, sizeBytes);
    in.skip(8);
    return in.int64();
  }

  /**
   * A time that had passed when the entry was written, by the leader's clock. That may be wrong, so
   * it decides no result. It is also the entry's {@linkplain Sighting fingerprint}.
   */
  public long writtenAfterMicros() {
    WireReader in = new WireReader(array, offset, sizeBytes);
    in.skip(16);
    return in.int64();
  }

  public PartitionSections sections() {
    return sections(PartitionSections.ALL);
  }

  /** The same, but those outside the range may be left out. */
  public PartitionSections sections(PartitionRange wanted) {
    int end = offset + sizeBytes;
    int start = Math.min(end, offset + HEADER_BYTES + COLUMNS_MARK.length);
    if (sizeBytes == HEADER_BYTES
        || Arrays.equals(
            array, offset + HEADER_BYTES, start, COLUMNS_MARK, 0, COLUMNS_MARK.length)) {
      return new PartitionSections(array, start, end - start);
    }
    return RowEntries.toColumns(
        new WireReader(array, offset + HEADER_BYTES, sizeBytes - HEADER_BYTES), wanted);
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
