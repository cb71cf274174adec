package io.tidemark.recovery.loss;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalogs;
import io.tidemark.history.History;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.host.ColdStoreException;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.owner.archive.ArchiveReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Gives one lane's salvage what only the cold store has. Use it on the node's loop. */
final class ColdSalvage {
  private final RetriedStoreReads reads;
  private final History history;
  private final Settings settings;
  private final int lane;
  private Optional<SeriesSnapshot> opened = Optional.empty();

  ColdSalvage(RetriedStoreReads reads, History history, Settings settings, int lane) {
    this.settings = settings;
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

  /** Gives, page by page, an archive's copies that begin in those times and bear on later ones. */
  void lastCopies(int partition, Range times, Consumer<List<EventColumns>> done) {
    Catalogs stored = history.coldCatalogOf(SeriesId.archive(partition));
    reads.read(() -> lastCopies(stored, partition, times), done);
  }

  private List<EventColumns> lastCopies(Catalogs stored, int partition, Range times) {
    List<EventColumns> pages = new ArrayList<>();
    try (var archive = new ArchiveReader(stored, settings, partition)) {
      for (long window = settings.windowOf(times.from());
          window < times.until();
          window += settings.windowMicros()) {
        archive.copies(
            window, page -> pages.add(reaching(page, times.until() - settings.withinMicros())));
      }
    } catch (IOException damaged) {
      throw new ColdStoreException(String.valueOf(damaged.getMessage()));
    }
    pages.removeIf(page -> page.count() == 0);
    return pages;
  }

  private static EventColumns reaching(EventColumns page, long micros) {
    EventColumns chosen = new EventColumns();
    IntStream.range(0, page.count())
        .filter(row -> page.latest()[row] >= micros)
        .forEach(row -> chosen.add(page, row));
    return chosen;
  }

  private <T> void read(Function<SeriesSnapshot, T> reading, Consumer<T> done) {
    opened.ifPresentOrElse(
        copy -> reads.read(() -> reading.apply(copy), done),
        () ->
            reads.read(
                history.coldSnapshot(SeriesId.lane(lane)),
                copy -> {
                  opened = Optional.of(copy);
                  read(reading, done);
                }));
  }
}
