package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The place just before a position, with all that can be said there without reading a record. It is
 * the same on every node. Blocks, files and gaps begin and end at boundaries.
 *
 * @param frontierMicros no record from here on has an earlier event
 * @param reachMicros no record before here has a later event
 * @param hash commits to every record before here, if the series is chained
 */
public record Boundary(long position, long frontierMicros, long reachMicros, Hash hash) {
  private static final Boundary ZERO = ofTime(0);

  /** For a series whose positions are times. Such a series is not chained. */
  public static Boundary ofTime(long micros) {
    return new Boundary(micros, micros, micros, Hash.NONE);
  }

  public static Boundary read(WireReader in) {
    return read(in, ZERO);
  }

  static Boundary read(WireReader in, Boundary base) {
    long position = inRange(base.position + in.zigzag());
    long frontierMicros = inRange(base.frontierMicros + in.zigzag());
    long reachMicros = inRange(frontierMicros + in.zigzag());
    return new Boundary(position, frontierMicros, reachMicros, Hash.read(in));
  }

  static long inRange(long positionOrMicros) {
    if (!Micros.isTime(positionOrMicros)) {
      throw new MalformedException("A position or a time is out of range.");
    }
    return positionOrMicros;
  }

  public WireWriter writeTo(WireWriter out) {
    return writeTo(out, ZERO);
  }

  /** Writes the differences from a boundary nearby, which take fewer bytes. */
  WireWriter writeTo(WireWriter out, Boundary base) {
    out.zigzag(position - base.position).zigzag(frontierMicros - base.frontierMicros);
    return hash.writeTo(out.zigzag(reachMicros - frontierMicros));
  }

  /** The boundary that follows the next record. In a chained series, this hashes its body. */
  public Boundary after(HistoryRecord next) {
    return new Boundary(
        next.position() + 1, next.frontierMicros(), next.reachMicros(), hash.after(next));
  }

  /**
   * The boundary at a position that no record separates from this one. A chained series has a
   * record at every position, so the two can differ only where positions are times.
   */
  Boundary movedTo(long otherPosition) {
    if (hash.isKnown() && otherPosition != position) {
      throw new IllegalArgumentException("A chained series has no record at " + position + ".");
    }
    return hash.isKnown() ? this : ofTime(otherPosition);
  }

  /** Whether nobody who starts to read at that time needs a record before this boundary. */
  public boolean isBefore(long micros) {
    return latestMicros() < micros;
  }

  /** The frontier of a closed lane is beyond every time, so there only the events count. */
  public long latestMicros() {
    return frontierMicros >= Micros.NEVER ? reachMicros : Math.max(frontierMicros, reachMicros);
  }

  public Boundary orLater(Boundary other) {
    return other.position > position ? other : this;
  }

  public Boundary orEarlier(Boundary other) {
    return other.position < position ? other : this;
  }
}
