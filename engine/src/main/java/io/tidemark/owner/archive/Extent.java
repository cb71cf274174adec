package io.tidemark.owner.archive;

import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Where some bytes lie in a segment's data file. The checksum is kept apart from what it covers.
 */
public record Extent(long position, int lengthBytes, int checksum) {
  static final Extent EMPTY = new Extent(0, 0, Checksums.of(new byte[0], 0, 0));

  static Extent read(WireReader in) {
    return new Extent(in.int64(), in.int32(), in.int32());
  }

  void write(WireWriter out) {
    out.int64(position).int32(lengthBytes).int32(checksum);
  }

  /** Whether it could lie in a file at all. If so, its end does not overflow. */
  boolean isPossible() {
    return position >= 0 && position < 1L << 60 && lengthBytes >= 0;
  }

  long end() {
    return position + lengthBytes;
  }
}
