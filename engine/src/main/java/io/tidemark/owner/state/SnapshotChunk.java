package io.tidemark.owner.state;

import io.tidemark.batch.SavedBatch;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A part of a {@link Snapshot}.
 *
 * @param events a run of saved events, as on a feed
 * @param next where the copy stands once these have been taken
 * @param isLast the source had no other wanted copy when it made this chunk
 */
public record SnapshotChunk(SavedBatch events, SnapshotCursor next, boolean isLast) {
  public WireWriter writeTo(WireWriter out) {
    return next.writeTo(events.writeTo(out.varint(events.sizeBytes()))).bool(isLast);
  }

  public static SnapshotChunk read(WireReader in) {
    return new SnapshotChunk(SavedBatch.read(in, in.count()), SnapshotCursor.read(in), in.bool());
  }
}
