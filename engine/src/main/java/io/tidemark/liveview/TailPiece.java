package io.tidemark.liveview;

import io.tidemark.time.Micros;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What one partition's events add to one key, from a time to the end of its round.
 *
 * @param hasFiled as {@link Partial#hasFiled}
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
record TailPiece(long fromMicros, boolean hasFiled, byte[] partial) {
  static TailPiece of(long fromMicros, Partial partial) {
    WireWriter out = new WireWriter();
    partial.write(out);
    return new TailPiece(fromMicros, partial.hasFiled(), out.toBytes());
  }

  static long bytesOf(List<TailPiece> pieces) {
    long bytes = 0;
    for (TailPiece piece : pieces) {
      bytes += 48 + piece.partial.length;
    }
    return bytes;
  }

  WireWriter writeTo(WireWriter out) {
    return out.int64(fromMicros).bool(hasFiled).bytes(partial);
  }

  static TailPiece read(WireReader in) {
    return new TailPiece(Micros.read(in), in.bool(), in.bytes());
  }
}
