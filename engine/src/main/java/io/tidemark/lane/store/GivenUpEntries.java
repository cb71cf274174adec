package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries that an accepted loss takes out of a disk. They may be the last copies of saved
 * events. No node reads them again.
 *
 * <p>They lie in {@code given-up/N}, where N is the record's number, under the paths that they
 * would have in a data folder: chunks, and the journal's entries as {@link UnconfirmedEntries}. All
 * calls block.
 */
public final class GivenUpEntries {
  public static final String FOLDER = "given-up";

  private static final int READ_BYTES = 1 << 20;

  /** Takes an entry. */
  public interface Reader {
    void accept(LaneEntry entry) throws IOException;
  }

  private GivenUpEntries() {}

  /**
   * Saves what a copy has beyond the entries that it keeps. It may be repeated.
   *
   * @param beforeSkips what the journal has of the lane besides {@code state}
   */
  static void save(
      Disk disk,
      String folder,
      Catalog catalog,
      long kept,
      List<LaneState.Run> beforeSkips,
      LaneState state,
      long fileBytes)
      throws IOException {
    long after = Math.max(state.start().position(), Math.min(kept, state.committed()));
    List<LaneState.Run> runs = new ArrayList<>(beforeSkips);
    runs.removeIf(run -> run.start().position() + run.entries().size() <= kept);
    runs.add(new LaneState.Run(state.boundaryAt(after), state.entries(after, state.last())));
    for (LaneState.Run run : runs) {
      UnconfirmedEntries.write(
          disk, folder + "/" + JournalSegment.FOLDER, catalog.id().number(), run, fileBytes);
    }
    catalog.saveFrom(kept, folder);
  }

  /** Reads all that is sound in one record's folder. An entry may come twice. */
  public static void forEach(Disk folder, Reader reader) throws IOException {
    for (UnconfirmedEntries.Piece piece : UnconfirmedEntries.list(folder)) {
      for (StoredEntry stored : UnconfirmedEntries.entries(folder, piece)) {
        reader.accept(stored.entry());
      }
    }
    for (SeriesId id : Catalog.list(folder)) {
      if (id.kind() == SeriesKind.LANE) {
        forEach(Catalog.open(folder, id), reader);
      }
    }
  }

  private static void forEach(Catalog chunks, Reader reader) throws IOException {
    for (Range range : chunks.coverage().present().list()) {
      for (long after = range.from(); after < range.until(); ) {
        List<StoredEntry> entries = Chunks.read(chunks, after, range.until(), READ_BYTES);
        for (StoredEntry stored : entries) {
          reader.accept(stored.entry());
        }
        after += Math.max(1, entries.size());
      }
    }
  }
}
