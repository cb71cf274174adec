package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A committed entry with its fingerprint. A lane that has gone back may use an entry's number, term
 * and frontier again, but not the microsecond that its leader wrote into it. That time is only ever
 * compared for equality, so no clock need be right.
 *
 * @param fingerprint the entry's {@link LaneEntry#writtenAfterMicros}, {@link #NO_FINGERPRINT} or
 *     {@link #UNRECORDED}
 */
public record Sighting(CommitPoint entry, long fingerprint) {
  /** The leader had no checked clock, or the entry was not read. It identifies nothing. */
  public static final long NO_FINGERPRINT = Micros.BEGINNING;

  /** From a file of format 9 or less, where the frontier has to do. */
  static final long UNRECORDED = Micros.NEVER;

  public static Sighting read(WireReader in) {
    return read(in, CommitPoint.read(in));
  }

  /** Reads what {@link #writeFingerprint} wrote. */
  public static Sighting read(WireReader in, CommitPoint entry) {
    return new Sighting(entry, entry.frontierMicros() + in.zigzag());
  }

  public WireWriter writeTo(WireWriter out) {
    return writeFingerprint(entry.writeTo(out));
  }

  public WireWriter writeFingerprint(WireWriter out) {
    return out.zigzag(fingerprint - entry.frontierMicros());
  }

  boolean hasFingerprint() {
    return fingerprint > 0;
  }

  /** Whether a copy's entry of this number and term is another one. */
  public boolean differsFrom(LaneEntry found) {
    return found.frontier() != entry.frontierMicros()
        || (hasFingerprint()
            && fingerprint != UNRECORDED
            && fingerprint != found.writtenAfterMicros());
  }

  /** Whether it is this very entry, so that the copy has the same past too. */
  public boolean identifies(LaneEntry found) {
    return hasFingerprint() && !differsFrom(found);
  }
}
