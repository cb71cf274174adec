package io.tidemark.history;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** A block as it lies in a file and travels between nodes, which copy it without recoding it. */
public record StoredBlock(BlockHeader header, Slices bytes) {
  /** The entries of an idle lane are no larger, and are so alike that they compress well. */
  private static final int TINY_RECORD_BYTES = 32;

  public StoredBlock(BlockHeader header, ByteBuffer stored) {
    this(header, Slices.of(stored));
  }

  static StoredBlock of(SeriesId series, Block block, int attachments) {
    Slices content = block.encode();
    int count = block.records().size();
    boolean tiny = count > TINY_RECORD_BYTES && content.sizeBytes() / count <= TINY_RECORD_BYTES;
    return of(series, block.span(), attachments, tiny ? Codec.DEFLATE : Codec.NONE, content);
  }

  static StoredBlock attachment(SeriesId series, long position, int index, ByteBuffer content) {
    ByteBuffer onHeap =
        content.hasArray()
            ? content.slice()
            : ByteBuffer.allocate(content.remaining()).put(content.duplicate()).flip();
    return of(series, Span.at(Boundary.ofTime(position)), index, Codec.NONE, Slices.of(onHeap));
  }

  /** For a series whose positions are times. */
  public static StoredBlock empty(SeriesId series, Range range) {
    return of(series, Block.of(Boundary.ofTime(range.from()), List.of(), range.until()), 0);
  }

  private static StoredBlock of(
      SeriesId series, Span span, int attachmentsBefore, Codec codec, Slices content) {
    Slices stored = codec.encode(content);
    return new StoredBlock(
        new BlockHeader(
            series,
            span,
            attachmentsBefore,
            codec,
            content.sizeBytes(),
            stored.sizeBytes(),
            stored.checksum()),
        stored);
  }

  static StoredBlock read(WireReader in) {
    BlockHeader header = BlockHeader.read(in);
    int start = in.skip(header.storedBytes());
    return new StoredBlock(header, ByteBuffer.wrap(in.array()).slice(start, header.storedBytes()));
  }

  WireWriter writeTo(WireWriter out) {
    ByteBuffer stored = stored();
    return header.writeTo(out).raw(stored.array(), stored.arrayOffset(), stored.remaining());
  }

  /** A view of an array, whose position is 0. */
  ByteBuffer stored() {
    return bytes.toBuffer();
  }

  /** Returns this block, or throws {@link MalformedException} if its bytes are damaged. */
  public StoredBlock checked() {
    if (bytes.sizeBytes() != header.storedBytes() || bytes.checksum() != header.checksum()) {
      throw new MalformedException("A block's checksum is wrong.");
    }
    return this;
  }

  ByteBuffer content() {
    return header.codec().decode(stored(), header.contentBytes());
  }

  public Block decode() {
    return Block.decode(header.span(), content());
  }

  /** The part of a block of records that lies within a range, which must overlap it. */
  public StoredBlock within(Range bounds) {
    if (bounds.contains(header.span().range())) {
      return this;
    }
    Block part = decode().within(bounds);
    return of(header.series(), part, part.records().isEmpty() ? 0 : header.attachmentsBefore());
  }
}
