package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.HistoryReader;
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

/**
 * One lane in one data folder, as a start would find it when a {@link JournalReader} opened it. Its
 * calls block, and use bounded memory.
 */
public final class SavedLane {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_DAMAGE_LISTED = 100;

  private final Catalogs catalogs;
  private final String name;
  private final LaneState state;
  private final Boundary removed;
  private final Ranges ranges;

  /** The entries that only the write-ahead log has. */
  private final NavigableMap<Long, StoredEntry> inLog = new TreeMap<>();

  private Catalog catalog;
  private List<StoredEntry> lastRead = List.of();
  private Ranges damaged;

  /** These can be read, but the indexes of their files are damaged. */
  private Ranges inDamagedFiles = Ranges.NONE;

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

  public long lastFrontier() {
    return state.boundaryAt(last()).frontierMicros();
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

  /** A boundary with a reach before that time, and as late as is known. Else {@link #removed}. */
  public Boundary seek(long timeMicros) throws IOException {
    return Chunks.seek(catalog, timeMicros)
        .filter(found -> found.position() <= committed())
        .orElse(removed);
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
    List<StoredEntry> entries = Chunks.read(catalog, number - 1, committed(), READ_BYTES);
    if (entries.isEmpty() && catalog.coverage().has(number - 1)) {
      catalog = catalogs.open(catalog.id());
      entries = Chunks.read(catalog, number - 1, committed(), READ_BYTES);
      boolean isUnreadable = entries.isEmpty() && catalog.coverage().has(number - 1);
      damaged = damaged.with(catalog.damaged()).with(number - 1, isUnreadable ? number : 0);
    }
    try (HistoryReader reader = catalog.reader()) {
      Range read = new Range(number - 1, number - 1 + entries.size());
      inDamagedFiles = inDamagedFiles.with(reader.damagedIndexes(read));
    } catch (MissingHistoryException deleted) {
      // The entries were sound, and a running node has deleted their file since.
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
