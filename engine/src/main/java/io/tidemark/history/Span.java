package io.tidemark.history;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** A range of positions, with the times and hashes at both of its ends. */
public record Span(Boundary start, Boundary end) {
  /** The empty span at a boundary. */
  static Span at(Boundary place) {
    return new Span(place, place);
  }

  public static Span read(WireReader in) {
    Boundary start = Boundary.read(in);
    Boundary end = Boundary.read(in, start);
    if (end.position() < start.position()) {
      throw new MalformedException("A span of positions ends before it starts.");
    }
    return new Span(start, end);
  }

  public WireWriter writeTo(WireWriter out) {
    return end.writeTo(start.writeTo(out), start);
  }

  public Range range() {
    return new Range(start.position(), end.position());
  }

  /** Whether a piece lies inside this gap, by its positions, its times and its hashes. */
  boolean admits(Span piece) {
    return range().contains(piece.range())
        && start.frontierMicros() <= piece.start.frontierMicros()
        && piece.end.reachMicros() <= end.reachMicros()
        && !contradict(start, piece.start)
        && !contradict(end, piece.end);
  }

  private static boolean contradict(Boundary one, Boundary other) {
    return one.position() == other.position() && one.hash().contradicts(other.hash());
  }
}
