package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.history.Block;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.Coverage;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.Span;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One lane as the cold store or its running holders have it. All those entries are committed, and
 * each is held to its copy's chain of hashes.
 */
final class ChainedLane extends LaneEntries {
  private final AuditSource source;
  private final int lane;
  private final Finder finder;
  private final Boundary end;
  private List<Copy> copies;
  private long lookedAgainAt = -1;

  /** Says who may have the lane, by name. */
  interface Finder {
    /** {@code afresh} is set if some entries have not been found. */
    Map<String, Catalogs> find(boolean afresh) throws IOException;
  }

  ChainedLane(AuditSource source, int lane, Finder finder, AuditFindings findings)
      throws IOException {
    super(source.name(lane), findings);
    this.source = source;
    this.lane = lane;
    this.finder = finder;
    copies = open(false);
    end =
        copies.stream()
            .map(copy -> endOf(copy.coverage()))
            .max(Comparator.comparingLong(Boundary::position))
            .orElse(SeriesKind.LANE.origin());
    if (end.position() == 0 && source.lagMicros() == 0) {
      findings.damage(name, source.lacks() + " its lane");
    }
    passWhatKeepRemoved();
  }

  private List<Copy> open(boolean afresh) throws IOException {
    List<Copy> found = new ArrayList<>();
    Map<String, Catalogs> holders = finder.find(afresh);
    Map<String, Catalogs.Opening> openings = new HashMap<>();
    holders.forEach((holder, all) -> openings.put(holder, all.beginToOpen(SeriesId.lane(lane))));
    for (var holder : holders.entrySet()) {
      try {
        Catalog catalog = requireNonNull(openings.get(holder.getKey())).finish();
        found.add(new Copy(holder.getKey(), holder.getValue(), catalog));
      } catch (MissingHistoryException e) {
        findings.damage(name, String.valueOf(e.getMessage()));
      }
    }
    return found;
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

  /**
   * Nodes remove entries at different moments. The lane starts as early as it can without a hole.
   */
  private void passWhatKeepRemoved() {
    List<Boundary> starts =
        copies.stream()
            .map(copy -> copy.coverage().removed())
            .sorted(Comparator.comparingLong(Boundary::position))
            .toList();
    Ranges present = present();
    for (Boundary start : starts) {
      if (present.skip(Math.max(number, start.position()))
          >= starts.get(starts.size() - 1).position()) {
        if (start.position() > number) {
          number = start.position();
          removedReachMicros = Math.max(removedReachMicros, start.reachMicros());
        }
        return;
      }
    }
  }

  @Override
  long lastCommitted() throws IOException {
    if (copies.isEmpty()) {
      throw new IOException(source.lacks() + " the lane.");
    }
    return end.position();
  }

  @Override
  long frontier() {
    return end.frontierMicros();
  }

  @Override
  long committedFrontier() {
    return frontier();
  }

  @Override
  Ranges present() {
    return copies.stream().map(copy -> copy.readable).reduce(Ranges.NONE, Ranges::with);
  }

  @Override
  List<Boundary> seek(long micros) throws IOException {
    if (copies.size() <= 1) {
      return copies.isEmpty() ? List.of() : copies.get(0).seek(micros).stream().toList();
    }
    try (ParallelJobs jobs = new ParallelJobs(copies.size(), () -> {})) {
      return jobs.run(copies.size(), index -> copies.get(index).seek(micros)).stream()
          .flatMap(Optional::stream)
          .toList();
    }
  }

  @Override
  Optional<Boundary> boundaryAt(long position) throws IOException {
    for (Copy copy : copies) {
      Optional<Boundary> found =
          copy.reader.findBoundaryAt(position).filter(edge -> edge.hash().isKnown());
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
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
  Optional<StoredEntry> next() throws IOException {
    long position = number++;
    for (Copy copy : copies) {
      if (copy.lacksInMemory(position) && !copy.coverage().cold().contains(position)) {
        copy.reader.expect(position);
      }
    }
    Map<String, StoredEntry> versions = new LinkedHashMap<>();
    boolean hasCold = false;
    for (Copy copy : copies) {
      // All nodes would give the cold store's one copy.
      boolean isCold = copy.coverage().cold().contains(position);
      Optional<StoredEntry> found = isCold && hasCold ? Optional.empty() : copy.entryAt(position);
      if (found.isPresent()) {
        versions.put(copy.holder, found.get());
        hasCold |= isCold;
      }
    }
    return choose(versions);
  }

  @Override
  boolean skipAbsent() throws IOException {
    long position = --number;
    Ranges reported = copies.stream().map(copy -> copy.damaged).reduce(Ranges.NONE, Ranges::with);
    Ranges lost = MissingEntries.ranges(source.lostEntries(lane));
    if (!reported.with(lost).contains(position) && position > lookedAgainAt) {
      // Running nodes copy and delete history.
      lookedAgainAt = position;
      copies = open(true);
    }
    passWhatKeepRemoved();
    if (number == position) {
      number = Math.min(end.position(), present().firstFrom(position));
      source.reportAbsent(lane, Ranges.of(position, number).without(reported), findings);
    }
    return true;
  }

  @Override
  void finish() {}

  private final class Copy {
    private final String holder;
    private final Catalogs catalogs;
    private Catalog catalog;
    private HistoryReader reader;
    private Ranges readable;
    private Ranges damaged = Ranges.NONE;
    private @Nullable Block block;

    Copy(String holder, Catalogs catalogs, Catalog opened) {
      this.holder = holder;
      this.catalogs = catalogs;
      use(opened);
    }

    private void use(Catalog opened) {
      catalog = opened;
      reader = catalog.reader();
      readable = catalog.coverage().present().without(damaged);
    }

    Coverage coverage() {
      return catalog.coverage();
    }

    boolean lacksInMemory(long position) {
      return (block == null || !block.span().range().contains(position))
          && readable.contains(position);
    }

    Optional<Boundary> seek(long micros) throws IOException {
      try {
        return Optional.of(reader.lastBoundaryWhollyBefore(micros));
      } catch (MissingHistoryException e) {
        // Unless another copy knows, the lane is read from its start, which shows the damage.
        return Optional.empty();
      }
    }

    Optional<StoredEntry> entryAt(long position) throws IOException {
      for (boolean isRepeat = false; readable.contains(position); isRepeat = true) {
        try {
          Block found = lacksInMemory(position) ? read(position) : requireNonNull(block);
          return Optional.of(
              StoredEntry.of(
                  found.records().get((int) (position - found.span().start().position()))));
        } catch (MalformedException e) {
          reportUnreadable(Range.at(position), e);
        } catch (MissingHistoryException e) {
          if (isRepeat || !tryToReopen()) {
            reportUnreadable(new Range(position, Math.max(position + 1, e.range().until())), e);
          }
        }
      }
      return Optional.empty();
    }

    private boolean tryToReopen() throws IOException {
      try {
        use(catalogs.open(SeriesId.lane(lane)));
        return true;
      } catch (MissingHistoryException e) {
        return false;
      }
    }

    private Block read(long position) throws IOException {
      Block found = reader.block(position);
      Boundary start = found.span().start();
      boolean follows = block != null && block.span().end().position() == position;
      // A block that was cut where a node's own files begin may overlap the one before it.
      if (!found.isConsistent()
          || (follows
              && !requireNonNull(block)
                  .span()
                  .end()
                  .equals(start.position() == position ? start : found.boundaryAt(position)))) {
        findings.damage(
            holder,
            "the hashes of lane %s do not lead through %s"
                .formatted(name, MissingEntries.describe(found.span().range())));
      }
      block = found;
      return found;
    }

    private void reportUnreadable(Range range, Exception why) {
      Ranges accepted = MissingEntries.ranges(source.lostEntries(lane));
      if (accepted.contains(range.from())) {
        // A manifest still leads to objects that are lost. What follows them may be sound.
        readable = readable.without(new Range(range.from(), accepted.skip(range.from())));
        return;
      }
      damaged = damaged.with(range);
      readable = readable.without(range);
      findings.damage(
          holder,
          "%s of lane %s can't be read. %s"
              .formatted(MissingEntries.describe(range), name, why.getMessage()));
    }
  }
}
