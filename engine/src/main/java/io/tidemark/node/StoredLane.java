package io.tidemark.node;

import io.tidemark.lane.MissingEntries;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What one node's disk has of a lane, whether or not the node still holds it.
 *
 * @param timesForced how often the lane has gone on after an accepted loss, as far as it knows
 * @param frontierMicros the frontier of the entry {@code committed}, as far as a forced change
 *     would keep this copy
 * @param missing the entries up to {@code committed} that it has not copied, or knows to be damaged
 */
public record StoredLane(
    int lane, int timesForced, long committed, long frontierMicros, List<MissingEntries> missing) {
  static StoredLane read(WireReader in) {
    return new StoredLane(
        in.natural(), in.natural(), in.varint(), in.int64(), in.list(MissingEntries::read));
  }

  WireWriter writeTo(WireWriter out) {
    return out.varint(lane)
        .varint(timesForced)
        .varint(committed)
        .int64(frontierMicros)
        .list(missing, (to, entries) -> entries.writeTo(to));
  }
}
