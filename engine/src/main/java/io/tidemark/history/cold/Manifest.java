package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.Coverage;
import io.tidemark.history.Epoch;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * All that the cold store has of one series. It is immutable. Each change is a new manifest under
 * the next number, and the store lets only one writer take a number. So the newest one is the
 * truth, and an object that it does not lead to is no part of the history.
 *
 * <p>It is the root of a tree ({@link ManifestTree}), so its size grows only with the logarithm of
 * the history's length, and with the number of holes.
 *
 * @param uploads the random ids of the uploads that made this manifest and the last ones before it
 * @param removed {@code keep} has removed all before this. Its hash still commits to that
 * @param refs in order. Where two touch, they agree on the hash
 * @param superseded what accepted losses have cut off. No node reads it, but it may be the only
 *     copy, so it stays until {@code keep} has passed it
 * @param garbage prefixes of objects that are to be deleted before the next manifest is written
 */
public record Manifest(
    SeriesId series,
    long sequence,
    List<Long> uploads,
    Epoch epoch,
    Boundary removed,
    List<SpanRef> refs,
    List<SpanRef> superseded,
    List<String> garbage,
    ClusterTimes times) {
  /** Stands for the upload of a manifest that nobody could read. Its objects are never deleted. */
  static final long UNKNOWN_UPLOAD = 0;

  private static final int REMEMBERED_UPLOADS = 32;

  public Manifest {
    for (int i = 1; i < refs.size(); i++) {
      Boundary end = refs.get(i - 1).span().end();
      Boundary start = refs.get(i).span().start();
      if (start.position() < end.position()
          || (start.position() == end.position() && start.hash().contradicts(end.hash()))) {
        throw new MalformedException(
            "The cold store's %s before position %d is not that of this node."
                .formatted(series, start.position()));
      }
    }
    refs = List.copyOf(refs);
    superseded = List.copyOf(superseded);
    garbage = List.copyOf(garbage);
  }

  /** For a series of which the store has nothing. */
  public static Manifest none(SeriesId series, Epoch epoch) {
    return new Manifest(
        series,
        0,
        List.of(),
        epoch,
        series.kind().origin(),
        List.of(),
        List.of(),
        List.of(),
        ClusterTimes.UNKNOWN);
  }

  static Manifest read(WireReader in) {
    return new Manifest(
        SeriesId.read(in),
        in.varint(),
        in.list(WireReader::int64),
        Epoch.read(in),
        Boundary.read(in),
        in.list(SpanRef::read),
        in.list(SpanRef::read),
        in.list(WireReader::string),
        ClusterTimes.read(in));
  }

  byte[] toBytes() {
    WireWriter out = series.writeTo(new WireWriter()).varint(sequence);
    removed.writeTo(epoch.writeTo(out.list(uploads, WireWriter::int64)));
    out.list(refs, (to, ref) -> ref.writeTo(to)).list(superseded, (to, ref) -> ref.writeTo(to));
    return times.writeTo(out.list(garbage, WireWriter::string)).toBytes();
  }

  /** A program that reads only version 1 would delete a piece with the first of its references. */
  Format format() {
    return superseded.isEmpty() ? Format.COLD_STORE : Format.SUPERSEDING_MANIFEST;
  }

  /** The folder of the series' objects. */
  String folder() {
    return series + "/";
  }

  /** What can be read, as unbroken spans. */
  List<Span> spans() {
    List<Span> spans = new ArrayList<>();
    for (SpanRef ref : refs) {
      Boundary start = ref.span().start().orLater(removed);
      if (!spans.isEmpty() && spans.get(spans.size() - 1).end().position() == start.position()) {
        start = spans.remove(spans.size() - 1).start();
      }
      if (start.position() < ref.span().end().position()) {
        spans.add(new Span(start, ref.span().end()));
      }
    }
    return spans;
  }

  public Ranges ranges() {
    return new Ranges(spans().stream().map(Span::range).toList());
  }

  /** Its holes are gaps. */
  Coverage coverage() {
    Coverage coverage = Coverage.empty(series.kind()).removedBefore(removed);
    for (Span span : spans()) {
      coverage = coverage.withCold(span);
    }
    return coverage;
  }

  /** Whether more removed pieces lie before that time than one manifest can give up. */
  boolean hasExpiredPieces(long keptFromMicros) {
    return !refs.isEmpty()
        && refs.get(0).range().until() <= removed.position()
        && refs.get(0).span().end().isBefore(keptFromMicros);
  }

  /** The id of the upload that made the manifest with that number, if it is still known. */
  OptionalLong uploadOf(long number) {
    long age = sequence - number;
    return 0 <= age && age < uploads.size()
        ? OptionalLong.of(uploads.get((int) age))
        : OptionalLong.empty();
  }

  /** The next manifest as it begins. The first so many prefixes of garbage have been deleted. */
  public Manifest next(long upload, int deletedGarbage) {
    List<Long> latest =
        Stream.concat(Stream.of(upload), uploads.stream()).limit(REMEMBERED_UPLOADS).toList();
    List<String> left = garbage.subList(deletedGarbage, garbage.size());
    return new Manifest(
        series, sequence + 1, latest, epoch, removed, refs, superseded, left, times);
  }

  /**
   * Nodes have deleted their files on the earlier manifest's word.
   *
   * @param lost what the store is known to have lost, and so may become a hole
   */
  void checkHasAllOf(Manifest earlier, List<Range> lost) {
    Ranges dropped = earlier.ranges().without(ranges()).without(new Ranges(lost));
    if (dropped.end() > removed.position()) {
      throw new IllegalStateException(
          "Manifest %d of %s would drop %s, though keep has only removed all before %d."
              .formatted(sequence, series, dropped, removed.position()));
    }
  }

  /**
   * Comes before its garbage is deleted.
   *
   * @throws MalformedException if it still leads to some of that. Another node may have written it,
   *     so this one need not stop
   */
  void checkGarbage() {
    for (SpanRef ref : refs) {
      if (ref.range().until() > removed.position()
          && ref.objects().filter(garbage::contains).isPresent()) {
        throw new MalformedException(
            "Manifest %d of %s gives up %s, but still needs it %s. So nothing is deleted."
                .formatted(sequence, series, ref.name(), ref.range()));
      }
    }
  }

  /** With a piece that lies in a hole, or beyond the end. Idle spans that touch become one. */
  public Manifest with(SpanRef piece) {
    List<SpanRef> all = new ArrayList<>(refs);
    int place =
        (int) refs.stream().filter(ref -> ref.range().from() < piece.range().from()).count();
    if (place > 0
        && piece.isIdle()
        && all.get(place - 1).isIdle()
        && all.get(place - 1).range().until() == piece.range().from()) {
      all.set(place - 1, all.get(place - 1).upTo(piece.span().end()));
    } else {
      all.add(place, piece);
    }
    return with(all, superseded, List.of());
  }

  Manifest with(List<SpanRef> newRefs, List<SpanRef> newSuperseded, List<String> moreGarbage) {
    List<String> all = Stream.concat(garbage.stream(), moreGarbage.stream()).toList();
    return new Manifest(
        series, sequence, uploads, epoch, removed, newRefs, newSuperseded, all, times);
  }

  Manifest with(Epoch newEpoch, Boundary newRemoved) {
    return new Manifest(
        series, sequence, uploads, newEpoch, newRemoved, refs, superseded, garbage, times);
  }

  Manifest with(ClusterTimes newTimes) {
    return new Manifest(
        series, sequence, uploads, epoch, removed, refs, superseded, garbage, newTimes);
  }

  /** Whether neither this series' identity nor an ancestor has changed it since the other. */
  boolean isSameReadingAs(Manifest other) {
    return sequence == other.sequence && inherited().equals(other.inherited());
  }

  private List<SpanRef> inherited() {
    return refs.stream().filter(ref -> !ref.keeper().isEmpty()).toList();
  }
}
