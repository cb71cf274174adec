package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Catalogs;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.cold.StoredCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** One cluster's history in a cold store. The store describes the cluster, so no node is needed. */
public final class ColdHistory extends AuditSource {
  static final String NAME = "the cold store";

  /** A few stretches for each lane, and for each of the audit's threads. */
  static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 6;

  private final ColdStore store;
  private volatile StoredCluster cluster;

  private ColdHistory(ColdStore store, StoredCluster cluster) {
    this.store = store;
    this.cluster = cluster;
  }

  /** As {@link StoredCluster#find}. */
  public static ColdHistory find(ObjectStore objects, OptionalInt identity) throws IOException {
    StoredCluster found = StoredCluster.find(objects, identity);
    if (found.lacksLane()) {
      throw new IOException(
          "The cold store has a lane that its description lacks. Restore a cluster from it first, which describes it again.");
    }
    int lanes = found.description().layout().members().length;
    ColdStore store =
        new ColdStore(objects, new Counters(), CACHE_BYTES)
            .enter(found.identity())
            .readingAhead(
                ParallelJobs.CALLS, kind -> kind == SeriesKind.LANE ? lanes : ParallelJobs.THREADS);
    return new ColdHistory(store, found);
  }

  @Override
  public Layout layout() {
    return cluster.description().layout();
  }

  @Override
  String clusterId() {
    return cluster.description().clusterId();
  }

  @Override
  LossRecords losses() {
    return cluster.description().losses();
  }

  @Override
  long lagMicros() {
    return 3 * ColdStore.periodMicros(layout().settings());
  }

  @Override
  String lacks() {
    return "the cold store lacks";
  }

  @Override
  String remedy() {
    return "If its owners still have them, 'cold' in their status says why";
  }

  @Override
  void reportTo(AuditFindings findings) {}

  @Override
  void finish(AuditFindings findings, boolean hasComparedFinals) {}

  @Override
  void readChanges() throws IOException {
    cluster = cluster.again();
  }

  @Override
  AuditSource again() {
    return new ColdHistory(store, cluster);
  }

  @Override
  List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException {
    try {
      ArchiveReader archive = new ArchiveReader(catalogs(), layout().settings(), partition);
      return List.of(new StoredFinals(NAME, RemovalLimit.ANYTHING, archive, "", findings));
    } catch (MissingHistoryException e) {
      findings.damage(NAME, String.valueOf(e.getMessage()));
      return List.of();
    }
  }

  @Override
  LaneEntries openLane(int lane, AuditFindings findings) throws IOException {
    return new ChainedLane(this, lane, afresh -> Map.of(NAME, catalogs()), findings);
  }

  private Catalogs catalogs() {
    return Catalogs.in(store, cluster.description());
  }
}
