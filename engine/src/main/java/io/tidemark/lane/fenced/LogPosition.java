package io.tidemark.lane.fenced;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A log's end. Of two logs, the one with the greater end has every committed entry of the other.
 */
public record LogPosition(long term, long number) {
  public static final LogPosition START = new LogPosition(0, 0);

  static LogPosition read(WireReader in) {
    return new LogPosition(Terms.read(in), natural(in));
  }

  /** A number or a time, with room to count on. */
  static long natural(WireReader in) {
    long value = in.varint();
    if (value < 0 || value >= Micros.NEVER) {
      throw new MalformedException("The number " + value + " is out of range.");
    }
    return value;
  }

  void writeTo(WireWriter out) {
    Terms.write(out, term).varint(number);
  }

  public boolean covers(LogPosition other) {
    return term == other.term ? number >= other.number : term > other.term;
  }

  public LogPosition max(LogPosition other) {
    return covers(other) ? this : other;
  }
}
