package io.tidemark.history;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Who computed one record of an archive, and what came out. A copy of the record says the same.
 *
 * @param range the positions that the record stands for
 * @param digest the same for equal results, and 0 for none
 */
public record Computed(Range range, int author, long digest) {
  static Computed read(WireReader in) {
    return new Computed(Range.read(in), in.natural(), in.int64());
  }

  WireWriter writeTo(WireWriter out) {
    return range.writeTo(out).varint(author).int64(digest);
  }
}
