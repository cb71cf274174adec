package io.tidemark.lane.fenced;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A log's end. Of two logs, the one with the greater end has every committed entry of the other.
 */
record Position(long term, long number) implements Comparable<Position> {
  static final Position START = new Position(0, 0);

  static Position read(Reader in) {
    return new Position(Terms.read(in), natural(in));
  }

  /** A number or a time, with room to count on. */
  static long natural(Reader in) {
    long value = in.varint();
    if (value < 0 || value >= Micros.NEVER) {
      throw new MalformedException("The number " + value + " is out of range.");
    }
    return value;
  }

  void writeTo(Writer out) {
    Terms.write(out, term).varint(number);
  }

  boolean covers(Position other) {
    return compareTo(other) >= 0;
  }

  Position max(Position other) {
    return covers(other) ? this : other;
  }

  @Override
  public int compareTo(Position other) {
    return term == other.term ? Long.compare(number, other.number) : Long.compare(term, other.term);
  }
}
