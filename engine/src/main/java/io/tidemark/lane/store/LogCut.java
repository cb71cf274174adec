package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a start does to one lane's log, for an accepted loss. It may be done again after a crash, as
 * long as the log has taken nothing since.
 *
 * @param kept the entries after this one are dropped, committed or not
 * @param terms where the lane's terms end. They show which of a copy's entries are committed
 * @param givenUpBelowTerm nothing more is taken back from logs that were set aside, and end earlier
 * @param skipTo where a holder of the lane goes on from. What it lacks up to there is a gap
 * @param stagedPath the {@link StagedEntries} that follow the kept ones, if this disk has them
 * @param givenUpFolder where the dropped entries are saved
 * @param tookPart whether the record was made from this disk, so that its uncommitted entries have
 *     been salvaged
 */
public record LogCut(
    int lane,
    long kept,
    List<TermEnd> terms,
    long givenUpBelowTerm,
    Optional<SkipPoint> skipTo,
    String stagedPath,
    String givenUpFolder,
    boolean tookPart) {

  /**
   * Brings the chunks to their new end, durably, and returns where the log goes on. It blocks.
   *
   * @param state what the journal has of the lane. The chunks may lack its newest entries
   */
  SkipPoint applyTo(Disk disk, Catalog catalog, LaneState state, long chunkBytes, int readBytes)
      throws IOException {
    state.commit(Math.min(kept, state.lastCommittedBy(terms)));
    List<LaneState.Run> inJournal = new ArrayList<>(state.takeRunsBeforeSkips());
    if (!tookPart || dropsCommittedEntries(catalog, state)) {
      GivenUpEntries.save(disk, givenUpFolder, catalog, kept, inJournal, state, chunkBytes);
    }
    inJournal.add(state.committedAfter(state.start().position()));
    inJournal.removeIf(run -> run.start().position() >= kept);
    inJournal.replaceAll(
        run ->
            new LaneState.Run(
                run.start(),
                run.entries().stream().filter(entry -> entry.number() <= kept).toList()));
    Chunks.append(catalog, inJournal, chunkBytes, readBytes);
    Chunks.truncateAfter(catalog, kept);
    StagedEntries.forEach(
        disk, stagedPath, run -> Chunks.append(catalog, List.of(run), chunkBytes, readBytes));
    SkipPoint end =
        skipTo.isPresent()
            ? skipTo.get()
            : Chunks.lastReadable(catalog, 0, Micros.NEVER)
                .map(last -> last.withEarlierTerms(terms))
                .orElse(SkipPoint.ORIGIN);
    catalog.skipTo(end.boundary());
    return end;
  }

  /** Chunks that end in the new generation were cut before a crash, and have only the salvage. */
  private boolean dropsCommittedEntries(Catalog catalog, LaneState state) throws IOException {
    return Math.max(state.committed(), catalog.coverage().end().position()) > kept
        && Chunks.lastReadable(catalog, 0, Micros.NEVER)
            .filter(last -> last.term() >= givenUpBelowTerm)
            .isEmpty();
  }
}
