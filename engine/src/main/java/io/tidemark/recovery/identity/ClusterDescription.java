package io.tidemark.recovery.identity;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.history.Epoch;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.Ancestor;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.recovery.loss.LossRecord;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.recovery.loss.RecordsNotice;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the cold store says of its cluster, so that it can be read without any node. */
public record ClusterDescription(String clusterId, Layout layout, LossRecords losses)
    implements ColdStore.Description {
  public static ClusterDescription read(WireReader in) {
    var lists = new ChangeLists();
    return new ClusterDescription(in.string(), Layout.read(in, lists), LossRecords.read(in, lists));
  }

  /**
   * The newest description of the cluster with that identity. It blocks, and throws as the {@link
   * ColdStore} does.
   */
  public static Optional<ClusterDescription> in(ObjectStore objects, int identity) {
    return storeOf(objects, identity).description(ClusterDescription::read);
  }

  /** The objects of the cluster with that identity, for a reader that is not yet part of it. */
  public static ColdStore storeOf(ObjectStore objects, int identity) {
    return new ColdStore(objects, new Counters(), 0).enter(identity);
  }

  /** Why nodes with those founders and settings can't go on with this history. */
  public Optional<String> objectionTo(Cluster founding) {
    Map<String, String> stored = SavedCluster.factsOf(layout.founding());
    return SavedCluster.factsOf(founding).entrySet().stream()
        .filter(fact -> !fact.getValue().equals(stored.get(fact.getKey())))
        .findFirst()
        .map(
            fact ->
                "%s is %s in the cluster file, but the cluster in the cold store was founded with %s."
                    .formatted(fact.getKey(), fact.getValue(), stored.get(fact.getKey())));
  }

  /** What its writer would tell a peer. */
  public RecordsNotice asNotice() {
    return new RecordsNotice(losses, layout.history());
  }

  @Override
  public WireWriter writeTo(WireWriter out) {
    var lists = new ChangeLists();
    return losses.writeTo(layout.writeTo(out.string(clusterId), lists), lists);
  }

  @Override
  public long rank() {
    return DescriptionChooser.rankOf(
        lastCutMicros(losses), losses.agreed().size() + layout.version());
  }

  @Override
  public int epochNumber() {
    return losses.epoch();
  }

  @Override
  public Epoch epochOf(SeriesId series) {
    List<Epoch.Cut> cuts = new ArrayList<>();
    for (LossRecord record : losses.agreed()) {
      if (series.kind() == SeriesKind.LANE) {
        record.endings().stream()
            .filter(ending -> ending.lane() == series.number())
            .forEach(ending -> cuts.add(new Epoch.Cut(ending.sinceMicros(), ending.kept())));
      } else if (!record.endings().isEmpty()) {
        cuts.add(new Epoch.Cut(timeOf(record), archiveUntilMicros(record, series.number())));
      }
    }
    return new Epoch(cuts);
  }

  @Override
  public List<Ancestor> ancestorsOf(SeriesId series) {
    List<Ancestor> ancestors = new ArrayList<>();
    List<Fork> forks = losses.forks();
    long until = Micros.NEVER;
    for (int i = forks.size() - 1; i >= 0; i--) {
      Fork fork = forks.get(i);
      if (series.kind() == SeriesKind.LANE) {
        if (series.number() >= fork.laneEnds().size()) {
          // The parent may have given that number to another member since.
          break;
        }
        until = Math.min(until, fork.laneEnds().get(series.number()));
      }
      ancestors.add(new Ancestor(fork.parent(), fork.identity(), fork.atMicros(), until));
    }
    return ancestors;
  }

  /**
   * A stored window had all its events when it became final, so it is better than one that is
   * computed from what is left. So all stay that the record has counted. Owners compute later ones,
   * so an upload that has come since must go. If the record was made without the store, a window
   * goes only if the ended lanes can take events for it again.
   */
  private long archiveUntilMicros(LossRecord record, int partition) {
    long resumedAtMicros =
        record.endings().stream()
            .mapToLong(ending -> ending.start().boundary().frontierMicros())
            .min()
            .orElseThrow();
    long countedMicros =
        record.cold().endOf(partition).orElse(layout.settings().windowOf(resumedAtMicros));
    return Math.min(Micros.NEVER, Math.max(record.unknownFromMicros(), countedMicros));
  }

  /** No series has a later cut. It is 0 if none has any. */
  private static long lastCutMicros(LossRecords losses) {
    return losses.agreed().stream().mapToLong(ClusterDescription::timeOf).max().orElse(0);
  }

  private static long timeOf(LossRecord record) {
    return record.endings().stream().mapToLong(LaneEnding::sinceMicros).max().orElse(0);
  }
}
