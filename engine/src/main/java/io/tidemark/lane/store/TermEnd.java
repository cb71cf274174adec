package io.tidemark.lane.store;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The last entry of a term that is known to be committed. A term has one leader, so any log's
 * entries of that term are committed too, up to this number. Kafka's leader epochs serve the same
 * purpose.
 */
public record TermEnd(long number, long term) {
  static TermEnd read(WireReader in) {
    return new TermEnd(readNumber(in), readNumber(in));
  }

  /** An entry's number or a term, with room to count on. */
  static long readNumber(WireReader in) {
    long value = in.varint();
    if (value < 0 || value >= Micros.NEVER) {
      throw new MalformedException("The number " + value + " is out of range.");
    }
    return value;
  }

  void writeTo(WireWriter out) {
    out.varint(number).varint(term);
  }
}
