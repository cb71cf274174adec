package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one node has of a series: every position from {@link #removed} up to {@link #end}, but for
 * the gaps. Some of that may be {@link #cold}, and the rest is on its disk. It is immutable, and
 * its size depends only on the number of gaps and of cold stretches.
 */
public final class Coverage {
  /** The first version of the file that has cold stretches. */
  private static final int WITH_COLD = 9;

  private final Boundary removed;
  private final Boundary unagreedRemoval;
  private final Boundary end;
  private final Ranges gaps;
  private final Ranges cold;
  private final List<Span> gapSpans;
  private final List<Span> coldSpans;

  /**
   * Each end of a gap or a cold stretch must be {@code removed}, {@code end} or among the known
   * boundaries. What is named as both is a gap.
   */
  private Coverage(
      Boundary removed,
      Boundary unagreedRemoval,
      Boundary end,
      Ranges gaps,
      Ranges cold,
      List<Span> known) {
    this.removed = removed;

    this.end = end.orLater(removed);
    this.gaps = gaps.within(removed.position(), end.position());
    this.cold = cold.within(removed.position(), end.position()).without(gaps);
    this.unagreedRemoval =
        this.gaps.firstFrom(Micros.BEGINNING) < unagreedRemoval.position()
            ? unagreedRemoval
            : removed;
    gapSpans = spans(this.gaps, known);
    coldSpans = spans(this.cold, known);
  }

  public static Coverage empty(SeriesKind kind) {
    Boundary origin = kind.origin();
    return new Coverage(origin, origin, origin, Ranges.NONE, Ranges.NONE, List.of());
  }

  static Coverage read(WireReader in, int version) {
    Span kept = Span.read(in);
    Boundary unagreedRemoval = Boundary.read(in);
    List<Span> gapSpans = in.list(Span::read);
    List<Span> coldSpans = version < WITH_COLD ? List.of() : in.list(Span::read);
    List<Span> known = Stream.concat(gapSpans.stream(), coldSpans.stream()).toList();
    return new Coverage(
        kept.start(), unagreedRemoval, kept.end(), ranges(gapSpans), ranges(coldSpans), known);
  }

  WireWriter writeTo(WireWriter out) {
    unagreedRemoval.writeTo(new Span(removed, end).writeTo(out));
    out.list(gapSpans, (to, gap) -> gap.writeTo(to));
    return out.list(coldSpans, (to, stretch) -> stretch.writeTo(to));
  }

  private static Ranges ranges(List<Span> spans) {
    return new Ranges(spans.stream().map(Span::range).toList());
  }

  private List<Span> spans(Ranges ranges, List<Span> known) {
    return ranges.list().stream()
        .map(
            range ->
                new Span(
                    find(range.from(), known).orElseThrow(),
                    find(range.until(), known).orElseThrow()))
        .toList();
  }

  /** All before this is no part of the history any more, since {@code keep} has passed it. */
  public Boundary removed() {
    return removed;
  }

  /**
   * How far a start found the series removed, if the cluster's {@code removed_before} did not
   * explain that, and some of it has not been copied back. Otherwise it is {@link #removed}.
   */
  Boundary unagreedRemoval() {
    return unagreedRemoval;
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

  /** The part of {@link #present} that only the cold store has. */
  public Ranges cold() {
    return cold;
  }

  /** The part of {@link #present} that is on this disk. */
  public Ranges local() {
    return present().without(cold);
  }

  List<Span> coldSpans() {
    return coldSpans;
  }

  /** Whether a reader that starts at that time starts within a cold stretch. */
  public boolean isColdAt(long micros) {
    return coldSpans.stream()
        .anyMatch(
            span -> span.start().reachMicros() < micros && micros <= span.end().reachMicros());
  }

  /** The cold stretch that has that position. */
  Optional<Span> coldAt(long position) {
    return coldSpans.stream().filter(span -> span.range().contains(position)).findFirst();
  }

  /** Whether a piece fits into one of the gaps. */
  boolean admits(Span piece) {
    return !piece.range().isEmpty()
        && gapAt(piece.start().position()).filter(gap -> gap.admits(piece)).isPresent();
  }

  public boolean has(long position) {
    return removed.position() <= position && position < end.position() && !gaps.contains(position);
  }

  /** The boundary at that position, if the series, a gap or a cold stretch has an end there. */
  public Optional<Boundary> edgeAt(long position) {
    return find(position, edges());
  }

  /** With a span that files now cover. If it starts beyond the end, that leaves a gap. */
  Coverage with(Span held) {
    Ranges newGaps = gaps.with(end.position(), held.start().position()).without(held.range());

    return new Coverage(
        removed,
        unagreedRemoval,
        end.orLater(held.end()),
        newGaps,
        cold.without(held.range()),
        edgesAnd(held));
  }

  /** As {@link #with}, for a span that the cold store has. */
  public Coverage withCold(Span stored) {
    Coverage all = with(stored);
    Ranges newCold = cold.with(stored.range());
    return new Coverage(removed, all.unagreedRemoval, all.end, all.gaps, newCold, edgesAnd(stored));
  }

  public Coverage withGap(Span lost) {
    return new Coverage(
        removed, unagreedRemoval, end, gaps.with(lost.range()), cold, edgesAnd(lost));
  }

  public Coverage removedBefore(Boundary first) {
    return new Coverage(removed.orLater(first), unagreedRemoval, end, gaps, cold, edges());
  }

  /** With the cold stretches as the store has them: removed by now, lacking, or there. */
  Coverage heldAgainst(Coverage stored) {
    Ranges lacking = cold.without(stored.present());
    boolean areRemoved = cold.firstFrom(removed.position()) < stored.removed.position();
    return new Coverage(
        areRemoved ? stored.removed.orEarlier(end) : removed,
        unagreedRemoval,
        end,
        gaps.with(lacking),
        cold,
        Stream.concat(edges().stream(), stored.edgesAnd(new Span(removed, end)).stream()).toList());
  }

  /** What was removed is a gap again. */
  Coverage restoredFrom(Boundary origin) {
    Ranges newGaps = gaps.with(origin.position(), removed.position());
    return new Coverage(
        origin,
        unagreedRemoval.orLater(removed),
        end,
        newGaps,
        cold,
        edgesAnd(new Span(origin, removed)));
  }

  /** Positions beyond the new end may be used again, so they no longer count as removed either. */
  Coverage truncatedAt(Boundary newEnd) {
    return new Coverage(
        removed.orEarlier(newEnd),
        unagreedRemoval.orEarlier(newEnd),
        end.orEarlier(newEnd),
        gaps,
        cold,
        edges());
  }

  private List<Span> edges() {
    return Stream.concat(gapSpans.stream(), coldSpans.stream()).toList();
  }

  private List<Span> edgesAnd(Span more) {
    return Stream.concat(edges().stream(), Stream.of(new Span(removed, end), more)).toList();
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
    return range() + ", without " + gaps + (cold.isEmpty() ? "" : ", and cold " + cold);
  }
}
