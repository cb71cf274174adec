package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * The positions from {@code from} up to, but not including, {@code until}. It is empty unless
 * {@code from} is the lower.
 */
public record Range(long from, long until) {
  /** Positions have the same bounds as times, since those of an archive are times. */
  public static final Range ALL = new Range(Micros.BEGINNING, Micros.NEVER);

  /** Just that position. */
  public static Range at(long position) {
    return new Range(position, position + 1);
  }

  public static Range read(WireReader in) {
    Range range = new Range(Micros.read(in), Micros.read(in));
    if (range.isEmpty()) {
      throw new MalformedException("A range of positions is empty.");
    }
    return range;
  }

  public WireWriter writeTo(WireWriter out) {
    return out.int64(from).int64(until);
  }

  public boolean isEmpty() {
    return from >= until;
  }

  public long size() {
    return isEmpty() ? 0 : until - from;
  }

  public boolean contains(long position) {
    return from <= position && position < until;
  }

  public boolean contains(Range other) {
    return from <= other.from && other.until <= until;
  }

  public boolean overlaps(Range other) {
    return !within(other).isEmpty();
  }

  /** The positions that are in both ranges. */
  public Range within(Range bounds) {
    return new Range(Math.max(from, bounds.from), Math.min(until, bounds.until));
  }

  @Override
  public String toString() {
    return from <= Micros.BEGINNING ? "before " + until : "from " + from + " up to " + until;
  }
}
