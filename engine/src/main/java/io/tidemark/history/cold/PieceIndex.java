package io.tidemark.history.cold;

import io.tidemark.history.FileIndex;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * The index of what one upload has stored. The blocks lie as in a {@link HistoryFile}, each after
 * its header, but are cut into objects, so that none need be larger than a node's memory. The last
 * object ends with this index, and the piece's {@link SpanRef} leads there.
 *
 * @param earlier the objects before that last one
 * @param blocks their offsets count through all of the objects
 */
record PieceIndex(List<Part> earlier, FileIndex blocks) {
  /** An object, and how many bytes of blocks it has. */
  record Part(String name, int bytes) {}

  static PieceIndex read(WireReader in) {
    return new PieceIndex(
        in.list(one -> new Part(one.string(), one.natural())), FileIndex.read(in));
  }

  /** With the names by which a reader that has come by that reference finds its objects. */
  PieceIndex below(SpanRef ref) {
    return new PieceIndex(
        earlier.stream().map(part -> new Part(ref.keeper() + part.name, part.bytes)).toList(),
        blocks);
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter();
    out.list(earlier, (to, part) -> to.string(part.name).varint(part.bytes));
    return blocks.writeTo(out).toBytes();
  }
}
