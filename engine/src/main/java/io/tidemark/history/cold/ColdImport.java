package io.tidemark.history.cold;

import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * Puts series that were made without a cluster into a cold store. Its calls block, and throw as
 * those of the {@link ColdStore} do.
 */
public final class ColdImport {
  /** A read takes a piece's whole index, and {@code keep} deletes whole pieces. */
  private static final int MAX_PIECE_BLOCKS = 2048;

  private static final long MAX_PIECE_MICROS = 86_400 * Micros.SECOND;

  private final ColdStore store;
  private final ColdStore.Description cluster;
  private final Tuning tuning;
  private final RandomGenerator random;

  public ColdImport(
      ColdStore store, ColdStore.Description cluster, Tuning tuning, RandomGenerator random) {
    this.store = store;
    this.cluster = cluster;
    this.tuning = tuning;
    this.random = random;
  }

  /** Stores what the store lacks of a series without gaps. So it may be repeated. */
  public void upload(Catalog catalog) throws IOException {
    var series = new ColdSeries(store, catalog.id(), cluster);
    for (ColdSeries.Head head = series.newest(); ; ) {
      if (!head.stored().epoch().equals(series.epoch())) {
        throw new ColdStoreException("A cluster has been restored from this history already.");
      }
      Ranges lacking = catalog.coverage().local().without(head.stored().ranges());
      if (lacking.isEmpty()) {
        return;
      }
      var upload = new ColdUpload(series, cluster, tuning, head, random.nextLong());
      upload.sweep(Ranges.NONE);
      upload.copy(catalog, firstPiece(catalog, lacking.list().get(0)), record -> true);
      head = upload.commit(head.stored().removed());
      if (head.source() != ColdSeries.Source.READ) {
        throw series.damaged(head);
      }
    }
  }

  private static Range firstPiece(Catalog catalog, Range range) throws IOException {
    try (HistoryReader reader = catalog.reader()) {
      Boundary end = reader.entry(range.from()).span().end();
      long untilMicros = end.latestMicros() + MAX_PIECE_MICROS;
      for (int blocks = 1;
          blocks < MAX_PIECE_BLOCKS && end.position() < range.until() && end.isBefore(untilMicros);
          blocks++) {
        end = reader.entry(end.position()).span().end();
      }
      return new Range(range.from(), Math.min(range.until(), end.position()));
    }
  }
}
