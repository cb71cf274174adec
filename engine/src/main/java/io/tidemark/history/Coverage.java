package io.tidemark.history;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one disk has of a series: every position from {@link #removed} up to {@link #end}, but for
 * the gaps. It is immutable, and its size depends only on the number of gaps.
 */
public final class Coverage {
  private final Boundary removed;
  private final Boundary furthestRemoval;
  private final Boundary end;
  private final Ranges gaps;
  private final List<Span> gapSpans;

  /** Each end of a gap must be {@code removed}, {@code end} or among the known boundaries. */
  private Coverage(
      Boundary removed, Boundary furthestRemoval, Boundary end, Ranges gaps, List<Span> known) {
    this.removed = removed;
    this.furthestRemoval = furthestRemoval.orLater(removed);
    this.end = end.orLater(removed);
    this.gaps = gaps.within(removed.position(), end.position());
    gapSpans =
        this.gaps.list().stream()
            .map(
                gap ->
                    new Span(
                        find(gap.from(), known).orElseThrow(),
                        find(gap.until(), known).orElseThrow()))
            .toList();
  }

  static Coverage empty(SeriesKind kind) {
    return new Coverage(kind.origin(), kind.origin(), kind.origin(), Ranges.NONE, List.of());
  }

  static Coverage read(WireReader in) {
    Span kept = Span.read(in);
    Boundary furthestRemoval = Boundary.read(in);
    List<Span> gapSpans = in.list(Span::read);
    Ranges gaps = new Ranges(gapSpans.stream().map(Span::range).toList());
    return new Coverage(kept.start(), furthestRemoval, kept.end(), gaps, gapSpans);
  }

  WireWriter writeTo(WireWriter out) {
    furthestRemoval.writeTo(new Span(removed, end).writeTo(out));
    return out.list(gapSpans, (to, gap) -> gap.writeTo(to));
  }

  /** All before this has been given up for good, as a rule because {@code keep} passed it. */
  public Boundary removed() {
    return removed;
  }

  /**
   * How far {@link #removed} has been, perhaps under a shorter {@code keep}. That is forgotten once
   * all of it is back, so that it can't explain a later loss.
   */
  public Boundary furthestRemoval() {
    return furthestRemoval;
  }

  /** Where the next append begins. */
  public Boundary end() {
    return end;
  }

  public Ranges gaps() {
    return gaps;
  }

  /** The gaps with their boundaries, oldest first. */
  public List<Span> gapSpans() {
    return gapSpans;
  }

  public Optional<Span> gapAt(long position) {
    return gapSpans.stream().filter(gap -> gap.range().contains(position)).findFirst();
  }

  /** From {@link #removed} up to {@link #end}, gaps included. */
  public Range range() {
    return new Range(removed.position(), end.position());
  }

  /** The positions that can be read. */
  public Ranges present() {
    return Ranges.of(range()).without(gaps);
  }

  /** Whether a piece fits into one of the gaps. */
  boolean admits(Span piece) {
    return !piece.range().isEmpty()
        && gapAt(piece.start().position()).filter(gap -> gap.admits(piece)).isPresent();
  }

  public boolean has(long position) {
    return removed.position() <= position && position < end.position() && !gaps.contains(position);
  }

  /** The boundary at that position, if the series or one of its gaps begins or ends there. */
  Optional<Boundary> edgeAt(long position) {
    return find(position, gapSpans);
  }

  /** With a span that files now cover. If it starts beyond the end, that leaves a gap. */
  Coverage with(Span held) {
    Ranges newGaps = gaps.with(end.position(), held.start().position()).without(held.range());
    boolean isAllBack = newGaps.firstFrom(removed.position()) >= furthestRemoval.position();
    return new Coverage(
        removed,
        isAllBack ? removed : furthestRemoval,
        end.orLater(held.end()),
        newGaps,
        edgesAnd(held));
  }

  Coverage withGap(Span lost) {
    return new Coverage(removed, furthestRemoval, end, gaps.with(lost.range()), edgesAnd(lost));
  }

  Coverage removedBefore(Boundary first) {
    return new Coverage(removed.orLater(first), furthestRemoval, end, gaps, gapSpans);
  }

  /** What was removed is a gap again. */
  Coverage restoredFrom(Boundary origin) {
    Ranges newGaps = gaps.with(origin.position(), removed.position());
    return new Coverage(origin, furthestRemoval, end, newGaps, edgesAnd(new Span(origin, removed)));
  }

  /** Positions beyond the new end may be used again, so they no longer count as removed either. */
  Coverage truncatedAt(Boundary newEnd) {
    return new Coverage(
        removed.orEarlier(newEnd),
        furthestRemoval.orEarlier(newEnd),
        end.orEarlier(newEnd),
        gaps,
        gapSpans);
  }

  private List<Span> edgesAnd(Span more) {
    return Stream.concat(gapSpans.stream(), Stream.of(new Span(removed, end), more)).toList();
  }

  /** A boundary with a hash is exact, so it goes before one that was only estimated. */
  private Optional<Boundary> find(long position, List<Span> spans) {
    return Stream.concat(spans.stream(), Stream.of(new Span(removed, end)))
        .flatMap(span -> Stream.of(span.start(), span.end()))
        .filter(boundary -> boundary.position() == position)
        .max(Comparator.comparing(boundary -> boundary.hash().isKnown()));
  }

  @Override
  public String toString() {
    return range() + ", without " + gaps;
  }
}
