package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Catalogs;
import io.tidemark.history.ColdStore;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.node.ClusterDescription;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;

/** One cluster's history in a cold store. The store describes the cluster, so no node is needed. */
public final class ColdHistory extends AuditSource {
  static final String NAME = "the cold store";

  /** A few stretches for each of the audit's threads. */
  static final long CACHE_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** Only what every node's {@code keep} had passed is removed there, whatever that is now. */
  private static final long ANY_KEEP_MICROS = 1;

  private final ColdStore store;
  private volatile ClusterDescription cluster;

  private ColdHistory(ColdStore store, ClusterDescription cluster) {
    this.store = store;
    this.cluster = cluster;
  }

  /**
   * Finds the cluster with that identity, or else the only one.
   *
   * @throws SetupException if there is no such cluster
   */
  public static ColdHistory find(ObjectStore objects, OptionalInt identity) throws IOException {
    List<Integer> found = ColdStore.identitiesIn(objects);
    if (identity.isEmpty() ? found.size() != 1 : !found.contains(identity.getAsInt())) {
      throw new SetupException(
          found.isEmpty()
              ? "That cold store has no history. Give the URL as it stands in the setting cold."
              : "That cold store has the clusters %s. Name one with --identity."
                  .formatted(found.stream().map("%08x"::formatted).toList()));
    }
    ColdStore store = new ColdStore(objects, new Counters(), CACHE_BYTES);
    return new ColdHistory(store, describe(store.enter(identity.orElse(found.get(0)))));
  }

  private static ClusterDescription describe(ColdStore store) throws IOException {
    try {
      return store
          .description(ClusterDescription::read)
          .orElseThrow(() -> new IOException("The cold store does not describe its cluster."));
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  Layout layout() {
    return cluster.layout();
  }

  @Override
  IncompleteWindows incomplete() {
    return cluster.losses().incomplete();
  }

  @Override
  List<MissingEntries> lostEntries(int lane) {
    return cluster.losses().lostEntries(lane);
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
    cluster = describe(store);
  }

  @Override
  AuditSource again() {
    return new ColdHistory(store, cluster);
  }

  @Override
  List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException {
    try {
      ArchiveReader archive = new ArchiveReader(catalogs(), layout().settings(), partition);
      return List.of(new StoredFinals(NAME, ANY_KEEP_MICROS, archive, "", findings));
    } catch (MissingHistoryException e) {
      findings.damage(NAME, String.valueOf(e.getMessage()));
      return List.of();
    }
  }

  @Override
  LaneEntries openLane(int lane, long fromMicros, AuditFindings findings) throws IOException {
    return new ColdLane(this, lane, fromMicros, findings);
  }

  Catalogs catalogs() {
    return Catalogs.in(store, cluster);
  }
}
