package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.SeriesKind;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that a copy needs to go on after a committed entry without having the entries up to it. It
 * plays the part of a snapshot's metadata in Raft.
 *
 * @param boundary the number, the times and the running hash of that entry
 * @param terms where the newest terms end, oldest first. The last of them ends with that entry
 */
public record SkipPoint(Boundary boundary, List<TermEnd> terms) {
  /** Before a lane's first entry. */
  public static final SkipPoint ORIGIN = new SkipPoint(SeriesKind.LANE.origin(), List.of());

  public static SkipPoint read(WireReader in) {
    SkipPoint point = new SkipPoint(Boundary.read(in), in.list(TermEnd::read));
    TermEnd previous = new TermEnd(0, -1);
    for (TermEnd end : point.terms) {
      if (end.number() <= previous.number() || end.term() <= previous.term()) {
        throw new MalformedException("The terms before a skip are out of order.");
      }
      previous = end;
    }
    if (previous.number() != point.number()) {
      throw new MalformedException("The terms before a skip do not end where it does.");
    }
    return point;
  }

  public WireWriter writeTo(WireWriter out) {
    return boundary.writeTo(out).list(terms, (to, end) -> end.writeTo(to));
  }

  public long number() {
    return boundary.position();
  }

  /** For a point that has only its own term: adds those of that list which end before it. */
  SkipPoint withEarlierTerms(List<TermEnd> ends) {
    Stream<TermEnd> earlier =
        ends.stream().filter(end -> end.number() < number() && end.term() < term());
    return new SkipPoint(boundary, Stream.concat(earlier, terms.stream()).toList());
  }

  long term() {
    return terms.isEmpty() ? 0 : terms.get(terms.size() - 1).term();
  }
}
