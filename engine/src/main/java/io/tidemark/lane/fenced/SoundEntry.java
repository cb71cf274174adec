package io.tidemark.lane.fenced;

import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** The last entry of a lane that is surely from before the lane went back. */
public record SoundEntry(long number, long frontierMicros) {
  /** The lane has gone back, but its witness can't show how far. */
  static final SoundEntry UNKNOWN = new SoundEntry(0, Micros.BEGINNING);

  /** A lane's first entry has no events, so that one is always sound. */
  static SoundEntry lastCommittedIn(LaneLog log) {
    long committed = log.committed();
    return committed == 0
        ? new SoundEntry(1, Micros.BEGINNING)
        : new SoundEntry(committed, log.frontierAt(committed));
  }

  public static SoundEntry read(WireReader in) {
    return new SoundEntry(LogPosition.natural(in), Micros.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(number).int64(frontierMicros);
  }
}
