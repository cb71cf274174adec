package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.lane.MissingEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One lane in one data folder, as a start would find it when a {@link JournalReader} opened it. Its
 * calls block, and use bounded memory.
 */
public final class SavedLane {
  private static final int READ_BYTES = 128 << 10;
  private static final int MAX_DAMAGE_LISTED = 100;

  private final Catalogs catalogs;
  private final String name;
  private final LaneState state;
  private final Boundary removed;
  private final Boundary logStart;
  private final Ranges ranges;

  /** The entries that only the write-ahead log has. */
  private final NavigableMap<Long, StoredEntry> inLog = new TreeMap<>();

  private Catalog catalog;
  private List<StoredEntry> lastRead = List.of();
  private Ranges damaged;

  /** These can be read, but the indexes of their files are damaged. */
  private Ranges inDamagedFiles = Ranges.NONE;

  /** That of the file whose index was checked last. */
  private Range checkedFile = new Range(0, 0);

  SavedLane(Catalogs catalogs, SeriesId id, String name, LaneState state) throws IOException {
    this.catalogs = catalogs;
    this.name = name;
    this.state = state;
    catalog = catalogs.open(id);
    removed = catalog.coverage().removed();
    long end = catalog.coverage().end().position();
    Optional<SkipPoint> ahead = Chunks.lastReadableWithTerms(catalog, state.committed(), end);
    if (ahead.isPresent()) {
      state.commit(state.lastCommittedBy(ahead.get().terms()));
      if (ahead.get().number() > state.committed()) {
        state.skip(state.withOwnTerms(ahead.get()), ahead.get().number());
      }
    }
    damaged = catalog.damaged();
    long inChunksUpTo = Math.min(end, state.committed());
    List<StoredEntry> logged = new ArrayList<>(state.entries(state.start().position(), last()));
    state.takeRunsBeforeSkips().forEach(run -> logged.addAll(run.entries()));
    logged.removeIf(entry -> entry.number() <= inChunksUpTo);
    logged.forEach(entry -> inLog.put(entry.number(), entry));
    logStart = state.start();
    state.evictUpTo(state.committed());
    ranges =
        new Ranges(logged.stream().map(one -> new Range(one.number() - 1, one.number())).toList())
            .with(catalog.coverage().present().within(0, inChunksUpTo));
  }

  /** The last entry that {@code keep} has removed. */
  public Boundary removed() {
    return removed;
  }

  public long committed() {
    return state.committed();
  }

  public long last() {
    return state.last();
  }

  public long lastTerm() {
    return state.termAt(last());
  }

  /** The highest that its node has seen. */
  public long term() {
    return state.term();
  }

  public long lastFrontier() {
    return state.boundaryAt(last()).frontierMicros();
  }

  public long committedFrontier() {
    return state.boundaryAt(committed()).frontierMicros();
  }

  /** As {@link LaneLog#state}. */
  public byte[] membership() {
    return state.membership();
  }

  /** Whether this copy has never held the whole log, or has lost the record that it did. */
  public boolean isBlank() {
    return Standing.ofVote(state.votedFor()).isBlank();
  }

  /** Whether the folder has that term at that number, in an entry or in its record of a gap. */
  public boolean hasTerm(long number, long term) {
    return state.hasTerm(number, term);
  }

  /** Whether the folder knows that entry's term, so that {@link #hasTerm} holds for just one. */
  public boolean knowsTermAt(long number) {
    return state.termsKnownFrom() <= number && number <= last();
  }

  /** A boundary that is wholly before that time, and as late as is known. Else {@link #removed}. */
  public Boundary seek(long timeMicros) throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      Boundary found = reader.lastBoundaryWhollyBefore(timeMicros);
      return found.position() <= committed() ? found : removed;
    } catch (MissingHistoryException e) {
      return removed;
    }
  }

  /** The boundary after that entry, if the folder has it with its hash. */
  public Optional<Boundary> boundaryAt(long number) throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      return Stream.concat(reader.findBoundaryAt(number).stream(), Stream.of(logStart))
          .filter(found -> found.position() == number && found.hash().isKnown())
          .findFirst();
    }
  }

  /**
   * The entries that the folder has, committed or not, though perhaps damaged. Entry {@code n} is
   * at position {@code n - 1}.
   */
  public Ranges ranges() {
    return ranges;
  }

  /** Empty if that entry is not in {@link #ranges}, is damaged, or has been deleted since. */
  public Optional<StoredEntry> entry(long number) throws IOException {
    if (inLog.containsKey(number) || !ranges.contains(number - 1)) {
      return Optional.ofNullable(inLog.get(number));
    }
    long index = lastRead.isEmpty() ? -1 : number - lastRead.get(0).number();
    if (index < 0 || index >= lastRead.size()) {
      lastRead = damaged.contains(number - 1) ? List.of() : read(number);
      index = 0;
    }
    return lastRead.isEmpty() ? Optional.empty() : Optional.of(lastRead.get((int) index));
  }

  /** A running node renames and deletes files. So only what a fresh look lacks too is damage. */
  private List<StoredEntry> read(long number) throws IOException {
    List<StoredEntry> entries = readBlocks(number - 1);
    if (entries.isEmpty() && catalog.coverage().has(number - 1)) {
      catalog = catalogs.open(catalog.id());
      entries = readBlocks(number - 1);
      boolean isUnreadable = entries.isEmpty() && catalog.coverage().has(number - 1);
      damaged = damaged.with(catalog.damaged()).with(number - 1, isUnreadable ? number : 0);
    }
    return entries;
  }

  /** The entries from a position to the end of a block. It checks each file's index on the way. */
  private List<StoredEntry> readBlocks(long from) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    try (HistoryReader reader = catalog.reader()) {
      for (long next = from, bytes = 0; next < committed() && bytes < READ_BYTES; ) {
        long position = next;
        for (HistoryRecord record : reader.block(position).records()) {
          if (record.position() == next && next < committed()) {
            entries.add(StoredEntry.of(record));
            bytes += entries.get(entries.size() - 1).sizeBytes();
            next++;
          }
        }
        if (!checkedFile.contains(position) && !catalog.coverage().cold().contains(position)) {
          inDamagedFiles = inDamagedFiles.with(reader.damagedIndexes(Range.at(position)));
          checkedFile = reader.fileRange(position);
        }
      }
    } catch (MissingHistoryException e) {
      // If it is damage, the catalog has taken note. The caller asks again for the rest.
    }
    return entries;
  }

  /** The entries that earlier calls have found to be damaged, or to lie in a missing file. */
  public Ranges damaged() {
    return damaged;
  }

  /** What has been found wrong with the chunks so far, in words. */
  public List<String> damage() {
    return damaged.with(inDamagedFiles).list().stream()
        .limit(MAX_DAMAGE_LISTED)
        .map(
            range ->
                "%s is damaged or missing at %s of lane %s"
                    .formatted(catalog.id().folder(), MissingEntries.describe(range), name))
        .toList();
  }
}
