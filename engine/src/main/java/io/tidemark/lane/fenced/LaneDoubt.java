package io.tidemark.lane.fenced;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A leader's note that the lane may have gone back, and that some member has not yet said whether
 * it has. It is part of the configuration, so it binds every later leader. The lane saves events,
 * but its frontier stands still.
 *
 * @param soundEntries the last entry that was known to be committed when the doubt arose
 * @param frontierMicros that entry's frontier
 */
record LaneDoubt(long soundEntries, long frontierMicros) {
  static final LaneDoubt NONE = new LaneDoubt(Long.MAX_VALUE, Micros.NEVER);

  static LaneDoubt read(WireReader in) {
    return in.bool() ? new LaneDoubt(LogPosition.natural(in), Micros.read(in)) : NONE;
  }

  WireWriter writeTo(WireWriter out) {
    return exists() ? out.bool(true).varint(soundEntries).int64(frontierMicros) : out.bool(false);
  }

  boolean exists() {
    return frontierMicros != Micros.NEVER;
  }
}
