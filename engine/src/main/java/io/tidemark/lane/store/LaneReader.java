package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Coverage;
import io.tidemark.history.Ranges;
import io.tidemark.history.Span;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.Sighting;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds a lane's entries and times, in memory, in its chunks or in the cold store. For the node's
 * loop.
 */
public final class LaneReader {
  private final LaneLog log;
  private final LaneState state;
  private final LaneLog.Shared shared;
  private final Catalog catalog;
  private final ColdEntryReader cold;

  LaneReader(LaneLog log, LaneState state, LaneLog.Shared shared) {
    this.log = log;
    this.state = state;
    this.shared = shared;
    catalog = log.catalog();
    cold = new ColdEntryReader(catalog, shared.coldReading(), shared.host().loop());
  }

  /** As {@link Lane#read}, but for any entries up to and including {@code upTo}. */
  public void read(long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done) {
    long inMemoryAfter = state.start().position();
    if (after >= inMemoryAfter) {
      List<LaneEntry> entries = new ArrayList<>();
      long bytes = 0;
      for (long next = after + 1; next <= Math.min(upTo, log.last()) && bytes <= maxBytes; next++) {
        entries.add(state.entry(next).entry());
        bytes += state.entry(next).sizeBytes();
      }
      done.accept(entries);
    } else if (after < upTo && catalog.coverage().cold().contains(after)) {
      cold.read(after, Math.min(upTo, inMemoryAfter), maxBytes, done);
    } else if (after < upTo && log.has(after + 1) && !shared.stalled().getAsBoolean()) {
      shared
          .reading()
          .read(
              maxBytes,
              () -> Chunks.read(catalog, after, Math.min(upTo, inMemoryAfter), maxBytes),
              entries -> done.accept(entries.stream().map(StoredEntry::entry).toList()),
              () -> done.accept(List.of()));
    } else {
      done.accept(List.of());
    }
  }

  /** As in {@link Sighting}, for an entry up to the last. An entry on disk gives none. */
  public long fingerprintInMemory(long number) {
    return number > state.start().position()
        ? state.entry(number).entry().writtenAfterMicros()
        : Sighting.NO_FINGERPRINT;
  }

  /** As {@link Lane#oldest}. */
  public Lane.Start oldest() {
    return startAt(catalog.coverage().removed());
  }

  /** As {@link Lane#seek}. */
  public void seek(long timeMicros, Consumer<Lane.Start> done) {
    Boundary inMemory = state.lastBoundaryBefore(timeMicros);
    // Another copy knows better than one that can't look.
    Runnable failed =
        () -> done.accept(new Lane.Start(0, Micros.BEGINNING, Micros.BEGINNING, false));
    if (inMemory.position() <= log.removed()) {
      done.accept(oldest());
    } else if (inMemory.reachMicros() < timeMicros) {
      done.accept(startAt(inMemory));
    } else if (catalog.coverage().isColdAt(timeMicros)) {
      cold.attempt(
          reader -> Chunks.seek(reader, timeMicros),
          found -> found.map(this::startAt).ifPresentOrElse(done, failed),
          failed);
    } else if (shared.stalled().getAsBoolean()) {
      failed.run();
    } else {
      shared
          .reading()
          .read(
              0,
              () -> Chunks.seek(catalog, timeMicros),
              found -> found.map(this::startAt).ifPresentOrElse(done, failed),
              failed);
    }
  }

  private Lane.Start startAt(Boundary boundary) {
    Ranges later = log.gaps().within(boundary.position(), log.committed());
    return new Lane.Start(
        boundary.position(),
        boundary.frontierMicros(),
        boundary.reachMicros(),
        later.isEmpty() || later.without(MissingEntries.ranges(log.lost())).isEmpty());
  }

  /**
   * A committed entry of this copy, as a place to go on from. Its own term is left out if the copy
   * has forgotten that. Empty if the entry can't be read.
   */
  public void pointAt(long number, Consumer<Optional<SkipPoint>> done) {
    List<TermEnd> ends = log.termEnds();
    if (number == 0 || number == log.committed()) {
      done.accept(Optional.of(number == 0 ? SkipPoint.ORIGIN : log.skipPoint()));
    } else if (number == log.removed()) {
      List<TermEnd> earlier = ends.stream().filter(end -> end.number() <= number).toList();
      done.accept(Optional.of(new SkipPoint(catalog.coverage().removed(), earlier)));
    } else if (catalog.coverage().cold().contains(number - 1)) {
      cold.attempt(
          reader -> Chunks.lastReadable(catalog, reader, number - 1, number),
          found -> done.accept(found.map(point -> point.withEarlierTerms(ends))),
          () -> done.accept(Optional.empty()));
    } else {
      log.chunks().flush();
      shared
          .chunkWriting()
          .attempt(
              () -> Chunks.lastReadable(catalog, number - 1, number),
              found -> done.accept(found.map(point -> point.withEarlierTerms(ends))),
              error -> done.accept(Optional.empty()));
    }
  }

  /** The edges of this copy's gaps, its start, and the end of its committed entries. */
  public List<Boundary> edges() {
    return Stream.concat(
            catalog.coverage().gapSpans().stream()
                .flatMap(gap -> Stream.of(gap.start(), gap.end())),
            Stream.of(catalog.coverage().removed(), log.chunks().boundaryAt(log.committed())))
        .toList();
  }

  /** The entries in that range, with the narrowest times that are known here for their events. */
  MissingEntries withTimes(long after, long upTo) {
    Coverage coverage = catalog.coverage();
    Boundary from = coverage.end().position() <= after ? coverage.end() : coverage.removed();
    Boundary until = state.boundaryAt(Math.max(upTo, state.start().position()));
    for (Span gap : coverage.gapSpans()) {
      from = gap.start().position() <= after && after < gap.end().position() ? gap.start() : from;
      until = gap.start().position() < upTo && upTo <= gap.end().position() ? gap.end() : until;
    }
    return new MissingEntries(after, upTo, from.frontierMicros(), until.reachMicros());
  }
}
