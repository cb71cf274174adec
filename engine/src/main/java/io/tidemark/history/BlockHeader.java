package io.tidemark.history;

import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Optional;

/**
 * Describes a stored block in full, so that it can be used when all around it is damaged.
 *
 * <p>A record may have <em>attachments</em>, such as a window's pages of events, which are too
 * large to be read together. Each is a block with an empty span at the record's position. They are
 * stored before the record, so a record that has survived a crash has all of them.
 *
 * @param attachmentsBefore how many attachments of the same record precede this block
 * @param checksum the CRC32C of the stored bytes
 */
public record BlockHeader(
    SeriesId series,
    Span span,
    int attachmentsBefore,
    Codec codec,
    int contentBytes,
    int storedBytes,
    int checksum) {
  /** The length of a frame fits in one byte, beside its magic number and checksum. */
  public static final int MAX_FRAME_BYTES = 9 + 255;

  private static final int MAGIC = 0xB10C_7D3A;

  static BlockHeader read(WireReader in) {
    BlockHeader header =
        new BlockHeader(
            SeriesId.read(in),
            Span.read(in),
            in.natural(),
            in.oneOf(Codec.values()),
            in.natural(),
            in.natural(),
            in.int32());
    if (!header.hasBoundariesOfItsKind()) {
      throw new MalformedException("A block's boundaries are not those of its kind of series.");
    }
    return header;
  }

  WireWriter writeTo(WireWriter out) {
    span.writeTo(series.writeTo(out)).varint(attachmentsBefore).varint(codec.ordinal());
    return out.varint(contentBytes).varint(storedBytes).int32(checksum);
  }

  /** Reads what {@link #frame} made. Empty if no sound header begins there. */
  static Optional<BlockHeader> readFrame(WireReader in) {
    try {
      if (in.int32() != MAGIC) {
        return Optional.empty();
      }
      int length = in.int8();
      int start = in.skip(length);
      return in.int32() == Checksums.of(in.array(), start, length)
          ? Optional.of(read(new WireReader(in.array(), start, length)))
          : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** The header as it stands before its block: marked so that a scan finds it, and checksummed. */
  public byte[] frame() {
    byte[] fields = writeTo(new WireWriter(MAX_FRAME_BYTES)).toBytes();
    WireWriter out = new WireWriter(MAX_FRAME_BYTES).int32(MAGIC).int8(fields.length).raw(fields);
    return out.int32(Checksums.of(fields, 0, fields.length)).toBytes();
  }

  boolean isOf(SeriesId other) {
    return series.equals(other);
  }

  boolean isAttachment() {
    return span.range().isEmpty();
  }

  private boolean hasBoundariesOfItsKind() {
    return series.kind().positionsAreTimes()
        ? span.start().equals(Boundary.ofTime(span.start().position()))
            && span.end().equals(Boundary.ofTime(span.end().position()))
        : !isAttachment() && span.start().hash().isKnown() && span.end().hash().isKnown();
  }
}
