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
public record TermEnd(long number, long term, long frontier, long reachMicros) {
  public static TermEnd read(WireReader in) {
    TermEnd end =
        new TermEnd(
            HistoryMessageHeader.natural(in),
            HistoryMessageHeader.natural(in),
            in.int64(),
            in.int64());
    if (!Micros.isTime(end.frontier) || !Micros.isTime(end.reachMicros)) {
      throw new MalformedException("The times of entry " + end.number + " are out of range.");
    }
    return end;
  }

  public void writeTo(WireWriter out) {
    out.varint(number).varint(term).int64(frontier).int64(reachMicros);
  }
}
