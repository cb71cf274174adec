package io.tidemark.owner.ledger;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A part of a {@link Snapshot}.
 *
 * @param events a run of saved events, as on a feed
 * @param next where the copy stands once these have been taken
 * @param isLast the source had no other copy when it made this chunk
 */
public record SnapshotChunk(byte[] events, SnapshotCursor next, boolean isLast) {
  public Writer writeTo(Writer out) {
    return next.writeTo(out.bytes(events)).bool(isLast);
  }

  public static SnapshotChunk read(Reader in) {
    return new SnapshotChunk(in.bytes(), SnapshotCursor.read(in), in.bool());
  }
}
