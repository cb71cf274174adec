package io.tidemark.lane.fenced;

import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.Trail;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * A message that names committed entries of a lane. It needs no session.
 *
 * @param nonce of the {@link EvidencePoll} that asks or is answered, or else 0
 * @param exact those of them whose frontiers must be compared too, which may take a read of the
 *     disk
 * @param archivedBeforeMicros in an answer to a poll, the end of the sender's newest stored final
 * @param trail in an answer to a poll, what the sender has witnessed
 */
record NamedEntries(
    long nonce,
    List<CommitPoint> entries,
    List<CommitPoint> exact,
    long archivedBeforeMicros,
    Trail trail) {
  NamedEntries(long nonce, List<CommitPoint> entries) {
    this(nonce, entries, List.of(), Micros.BEGINNING, Trail.empty());
  }

  static NamedEntries read(WireReader in) {
    return new NamedEntries(
        in.int64(),
        in.list(CommitPoint::read),
        in.list(CommitPoint::read),
        Micros.read(in),
        Trail.read(in));
  }

  byte[] toBytes(int lane, LaneMessageHeader.Kind kind) {
    WireWriter message =
        new LaneMessageHeader(lane, kind)
            .message(64)
            .int64(nonce)
            .list(entries, (out, entry) -> entry.writeTo(out))
            .list(exact, (out, entry) -> entry.writeTo(out))
            .int64(archivedBeforeMicros);
    return trail.writeTo(message).toBytes();
  }
}
