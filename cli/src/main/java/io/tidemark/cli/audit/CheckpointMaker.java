package io.tidemark.cli.audit;

import io.tidemark.cli.audit.Checkpoint.Statements;
import io.tidemark.history.Boundary;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Makes the {@link Checkpoint} of all that a source has committed. It reads only the lanes' ends.
 */
final class CheckpointMaker {
  private final AuditSource source;
  private final AuditFindings findings;
  private final SortedMap<Integer, Boundary> marks = new ConcurrentSkipListMap<>();
  private final LongAccumulator removedReachMicros =
      new LongAccumulator(Math::max, Micros.BEGINNING);

  CheckpointMaker(AuditSource source, AuditFindings findings) {
    this.source = source;
    this.findings = findings;
  }

  /** Empty if it has met damage. The findings then say what. */
  Optional<Checkpoint> make() throws IOException {
    try (ParallelJobs jobs = new ParallelJobs(source.laneEndsAtOnce(), () -> {})) {
      var all =
          List.copyOf(
              source.openCountedLanes(jobs, lane -> source.openLane(lane, findings)).entrySet());
      var slowest = Collections.min(all, Comparator.comparingLong(this::frontierOf));
      long frontierMicros = frontierOf(slowest);
      if (frontierMicros == Micros.BEGINNING) {
        findings.damage(slowest.getValue().name, source.lacks() + " a committed entry of its lane");
        return Optional.empty();
      }

      List<List<Checkpoint.ChainEnd>> ends =
          jobs.run(
              all.size(),
              index -> mark(all.get(index).getKey(), all.get(index).getValue(), frontierMicros));
      source.finish(findings, false);
      return findings.isEmpty()
          ? Optional.of(
              Checkpoint.of(
                  source.clusterId(),
                  source.layout().settings(),
                  frontierMicros,
                  marks,
                  ends.stream().flatMap(List::stream).toList(),
                  removedReachMicros.get(),
                  Statements.of(Statements.before(frontierMicros, source.layout()))))
          : Optional.empty();
    }
  }

  private long frontierOf(Map.Entry<Integer, LaneEntries> lane) {
    return Math.max(
        source.layout().countedFrom(lane.getKey()), lane.getValue().committedFrontier());
  }

  /** Finds the lane's mark, and returns where its chain breaks off up to there. */
  private List<Checkpoint.ChainEnd> mark(int lane, LaneEntries entries, long frontierMicros)
      throws IOException {
    if (source.layout().countedFrom(lane) >= frontierMicros) {
      return List.of();
    }
    long first = entries.number;
    if (first > 0
        && entries
            .boundaryAt(first)
            .filter(start -> start.frontierMicros() >= Micros.NEVER)
            .isPresent()) {
      removedReachMicros.accumulate(entries.removedReachMicros());
      return List.of();
    }

    entries.skipTo(entries.startFor(frontierMicros));
    LaneChain chain = new LaneChain(entries, frontierMicros, (last, next) -> {});
    chain.readTo(Micros.NEVER);
    Optional<Boundary> mark = chain.mark().filter(found -> found.hash().isKnown());
    if (mark.isEmpty()) {
      findings.damage(
          entries.name, source.lacks() + " the entry at which its lane reaches " + frontierMicros);
      return List.of();
    }

    Ranges holes = Ranges.of(first, mark.get().position()).without(entries.present());
    source.reportAbsent(lane, holes, findings);
    List<Checkpoint.ChainEnd> ends = new ArrayList<>();
    for (Range hole : holes.list()) {
      entries
          .boundaryAt(hole.from())
          .ifPresentOrElse(
              end -> ends.add(new Checkpoint.ChainEnd(lane, end, hole.until())),
              () ->
                  findings.damage(
                      entries.name,
                      source.lacks() + " the hash before " + MissingEntries.describe(hole)));
    }
    if (mark.get().frontierMicros() >= Micros.NEVER) {
      ends.add(new Checkpoint.ChainEnd(lane, mark.get(), Micros.NEVER));
    } else {
      marks.put(lane, mark.get());
    }
    return ends;
  }
}
