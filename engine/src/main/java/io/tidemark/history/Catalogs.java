package io.tidemark.history;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/**
 * Opens history for a reader that is no node, such as the audit: in a data folder, in the cold
 * store, or in both. It writes nothing, and its calls block.
 */
public final class Catalogs {
  private final Optional<Disk> folder;
  private final Function<SeriesId, Optional<ColdSeries>> cold;

  private Catalogs(Optional<Disk> folder, Function<SeriesId, Optional<ColdSeries>> cold) {
    this.folder = folder;
    this.cold = cold;
  }

  /** What the node has left to the cold store can't be read. */
  public static Catalogs on(Disk folder) {
    return new Catalogs(Optional.of(folder), id -> Optional.empty());
  }

  /** All that the cold store has. */
  public static Catalogs in(ColdStore store, ColdStore.Description cluster) {
    return new Catalogs(
        Optional.empty(), id -> Optional.of(new ColdSeries(store, id, cluster.epochOf(id))));
  }

  /** What one node has, be it in its folder or left to this cold store. */
  public Catalogs behind(Disk disk) {
    return new Catalogs(Optional.of(disk), cold);
  }

  /** The data folder, if there is one. */
  public Optional<Disk> folder() {
    return folder;
  }

  /**
   * The series as it is now.
   *
   * @throws MissingHistoryException if there is no folder, and the newest manifest is damaged
   */
  public Catalog open(SeriesId id) throws IOException {
    return Catalog.forReader(folder, id, cold.apply(id));
  }
}
