package io.tidemark.cli.audit;

import io.tidemark.history.Block;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Coverage;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.Span;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** One lane as the cold store has it. Every entry is held to the lane's chain of hashes. */
final class ColdLane extends LaneEntries {
  private final ColdHistory source;
  private final int lane;
  private final AuditFindings findings;
  private final Deque<HistoryRecord> block = new ArrayDeque<>();
  private Optional<Catalog> catalog;
  private Boundary end = SeriesKind.LANE.origin();
  private long removedReachMicros = Micros.BEGINNING;

  /** Where the last block ended, unless something has been skipped since. */
  private Optional<Boundary> reached = Optional.empty();

  private long number;

  ColdLane(ColdHistory source, int lane, long fromMicros, AuditFindings findings)
      throws IOException {
    this.source = source;
    this.lane = lane;
    this.findings = findings;
    catalog = open();
    if (catalog.isPresent()) {
      Coverage coverage = catalog.get().coverage();
      end = endOf(coverage);
      removedReachMicros = coverage.removed().reachMicros();
      number = coverage.removed().position();
      try (HistoryReader reader = catalog.get().reader()) {
        number = reader.lastBoundaryBefore(fromMicros).position();
      } catch (MissingHistoryException e) {
        findings.damage(source.name(lane), String.valueOf(e.getMessage()));
      }
    }
  }

  private Optional<Catalog> open() throws IOException {
    try {
      return Optional.of(source.catalogs().open(SeriesId.lane(lane)));
    } catch (MissingHistoryException e) {
      findings.damage(source.name(lane), String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  /**
   * A holder uploads what it has. Another soon fills the hole, and until then the lane ends there.
   */
  private Boundary endOf(Coverage coverage) {
    Ranges lost = MissingEntries.ranges(source.lostEntries(lane));
    return coverage.gapSpans().stream()
        .filter(gap -> !Ranges.of(gap.range()).without(lost).isEmpty())
        .filter(
            gap ->
                gap.end().frontierMicros() > coverage.end().frontierMicros() - source.lagMicros())
        .map(Span::start)
        .findFirst()
        .orElse(coverage.end());
  }

  @Override
  long frontier() {
    return end.frontierMicros();
  }

  @Override
  long removedReachMicros() {
    return removedReachMicros;
  }

  @Override
  boolean isCommitted() {
    return true;
  }

  @Override
  boolean hasNext() {
    return number < end.position();
  }

  @Override
  Optional<LaneEntry> next() throws IOException {
    if (block.isEmpty()) {
      readBlock();
    }
    if (block.isEmpty()) {
      reached = Optional.empty();
      return Optional.empty();
    }
    number++;
    try {
      return Optional.of(StoredEntry.of(block.remove()).entry());
    } catch (MalformedException e) {
      findings.damage(source.name(lane), place() + " is lost: " + e.getMessage());
      return Optional.empty();
    }
  }

  /** If it can't, it reports that and goes on to the next entry that may be there. */
  private void readBlock() throws IOException {
    Optional<Span> hole = catalog.orElseThrow().coverage().gapAt(number);
    if (hole.isPresent()) {
      source.reportAbsent(lane, Ranges.of(number, hole.get().end().position()), findings);
      number = hole.get().end().position();
      return;
    }
    try (HistoryReader reader = catalog.orElseThrow().reader()) {
      Block found = reader.block(number);
      if (!found.isConsistent()
          || !reached.orElse(found.span().start()).equals(found.span().start())) {
        findings.damage(
            source.name(lane),
            "its lane's hashes in the cold store do not lead through "
                + MissingEntries.describe(found.span().range()));
      }
      reached = Optional.of(found.span().end());
      found.records().stream().filter(one -> one.position() >= number).forEach(block::add);
    } catch (MissingHistoryException e) {
      passMissing(e);
    }
  }

  private void passMissing(MissingHistoryException missing) throws IOException {
    Optional<Catalog> now = open();
    Optional<Boundary> removed =
        now.map(one -> one.coverage().removed()).filter(first -> first.position() > number);
    if (removed.isPresent()) {
      catalog = now;
      number = removed.get().position();
      removedReachMicros = Math.max(removedReachMicros, removed.get().reachMicros());
    } else {
      Range lost = new Range(number, Math.max(number + 1, missing.range().until()));
      findings.damage(
          source.name(lane),
          "%s of its lane can't be read. %s"
              .formatted(MissingEntries.describe(lost), missing.getMessage()));
      number = lost.until();
    }
  }

  @Override
  boolean skipAbsent() {
    return true;
  }

  @Override
  String place() {
    return "entry " + number + " of lane " + source.name(lane);
  }

  @Override
  void finish() {}
}
