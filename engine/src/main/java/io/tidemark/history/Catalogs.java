package io.tidemark.history;

import io.tidemark.history.cold.ColdSeries;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.Optional;

/**
 * Opens history for a reader that is no node, such as the audit: in a data folder, in the cold
 * store, in both, or on a running node. It writes nothing, and its calls block.
 */
public interface Catalogs {
  /** What the node has left to the cold store can't be read. */
  static Catalogs on(Disk folder) {
    return new OfFolder(folder, id -> Catalog.open(folder, id));
  }

  /** What one node has, be it in its folder or left to this cold store. */
  static Catalogs on(Disk folder, ColdStore store, ColdStore.Description cluster) {
    return new OfFolder(
        folder, id -> Catalog.forReader(Optional.of(folder), id, cold(store, cluster, id)));
  }

  /** All that the cold store has. */
  static Catalogs in(ColdStore store, ColdStore.Description cluster) {
    return id -> Catalog.forReader(Optional.empty(), id, cold(store, cluster, id));
  }

  /**
   * What a running node has, which is nothing once it no longer answers. Each catalog is for one
   * thread at a time, and holds up to two answers of about that size.
   */
  static Catalogs servedBy(HistoryRequest.Sender node, int answerBytes) {
    return new Catalogs() {
      @Override
      public Catalog open(SeriesId id) throws IOException {
        return beginToOpen(id).finish();
      }

      @Override
      public Opening beginToOpen(SeriesId id) {
        ServedSeries series = new ServedSeries(node, id, answerBytes);
        return () -> Catalog.servedBy(id, series);
      }
    };
  }

  private static Optional<ColdSeries> cold(
      ColdStore store, ColdStore.Description cluster, SeriesId id) {
    return Optional.of(new ColdSeries(store, id, cluster));
  }

  /**
   * The series as it is now.
   *
   * @throws MissingHistoryException if there is no folder, and the newest manifest is damaged
   */
  Catalog open(SeriesId id) throws IOException;

  /** The rest of an {@link #open}. */
  interface Opening {
    Catalog finish() throws IOException;
  }

  /** It waits for nothing, so that several nodes can be asked together. */
  default Opening beginToOpen(SeriesId id) {
    return () -> open(id);
  }

  /** The data folder, if there is one. */
  default Optional<Disk> folder() {
    return Optional.empty();
  }

  /** Those that have a data folder. */
  record OfFolder(Disk disk, Catalogs catalogs) implements Catalogs {
    @Override
    public Catalog open(SeriesId id) throws IOException {
      return catalogs.open(id);
    }

    @Override
    public Optional<Disk> folder() {
      return Optional.of(disk);
    }
  }
}
