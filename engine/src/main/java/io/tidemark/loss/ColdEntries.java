package io.tidemark.loss;

import io.tidemark.history.ColdCopy;
import io.tidemark.history.History;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.lane.store.StoredEntry;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Gives the salvage what only the cold store has of one lane. Use it on the node's loop. */
final class ColdEntries {
  private final ColdReads reads;
  private final History history;
  private final int lane;
  private Optional<ColdCopy> opened = Optional.empty();

  ColdEntries(ColdReads reads, History history, int lane) {
    this.reads = reads;
    this.history = history;
    this.lane = lane;
  }

  /** It has no terms, so a holder keeps only the entries that it knows to be committed. */
  void pointAt(long number, Consumer<SkipPoint> done) {
    read(copy -> new SkipPoint(copy.boundaryAt(number), List.of()), done);
  }

  /** Gives the next few entries in that range, and the number after which to go on. */
  void next(long after, long upTo, ObjLongConsumer<List<LaneEntry>> done) {
    read(
        copy -> copy.firstRecordsIn(new Range(after, upTo)).stream().map(StoredEntry::of).toList(),
        found ->
            done.accept(
                found.stream().map(StoredEntry::entry).toList(),
                found.isEmpty() ? upTo : found.get(found.size() - 1).number()));
  }

  private <T> void read(Function<ColdCopy, T> reading, Consumer<T> done) {
    opened.ifPresentOrElse(
        copy -> reads.read(() -> reading.apply(copy), done),
        () ->
            reads.read(
                history.coldCopy(SeriesId.lane(lane)),
                copy -> {
                  opened = Optional.of(copy);
                  read(reading, done);
                }));
  }
}
