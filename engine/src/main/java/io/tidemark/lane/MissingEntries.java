package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The committed entries of a lane from {@code after + 1} to {@code upTo}, which some disk lacks.
 * The stamps of their events lie between the two times, which may be wider than need be.
 */
public record MissingEntries(long after, long upTo, long fromMicros, long untilMicros) {
  public static MissingEntries read(WireReader in) {
    var entries = new MissingEntries(in.varint(), in.varint(), in.int64(), in.int64());
    if (entries.after < 0
        || entries.upTo < entries.after
        || !Micros.isTime(entries.fromMicros)
        || !Micros.isTime(entries.untilMicros)) {
      throw new MalformedException("A range of missing entries is out of order or of range.");
    }
    return entries;
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(after).varint(upTo).int64(fromMicros).int64(untilMicros);
  }
}
