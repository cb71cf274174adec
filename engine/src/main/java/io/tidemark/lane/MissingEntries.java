package io.tidemark.lane;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * The committed entries of a lane from {@code after + 1} to {@code upTo}, which some disk lacks.
 * The stamps of their events lie between the two times, which may be wider than need be.
 */
public record MissingEntries(long after, long upTo, long fromMicros, long untilMicros) {

  public static MissingEntries read(WireReader in) {
    var entries = new MissingEntries(in.varint(), in.varint(), Micros.read(in), Micros.read(in));
    if (entries.after < 0 || entries.upTo < entries.after) {
      throw new MalformedException("A range of missing entries is out of order.");
    }
    return entries;
  }

  /** Their positions in the lane's history, where entry {@code n} is at {@code n - 1}. */
  public static Ranges ranges(List<MissingEntries> all) {
    return new Ranges(all.stream().map(one -> new Range(one.after, one.upTo)).toList());
  }

  /** The times in which the {@code earliest} of their events may lie. */
  public static Ranges times(List<MissingEntries> all) {
    return new Ranges(
        all.stream().map(one -> new Range(one.fromMicros, one.untilMicros + 1)).toList());
  }

  /** The entries at those positions, in words. */
  public static String describe(Range range) {
    return range.size() == 1
        ? "entry " + range.until()
        : "entries " + (range.from() + 1) + " to " + range.until();
  }

  public WireWriter writeTo(WireWriter out) {
    return out.varint(after).varint(upTo).int64(fromMicros).int64(untilMicros);
  }
}
