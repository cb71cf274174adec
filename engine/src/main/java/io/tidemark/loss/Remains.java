package io.tidemark.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.history.Ranges;
import io.tidemark.lane.fenced.LaneRemains;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.membership.IncompleteWindows.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What is left of the cluster's data on the nodes that have answered. */
public final class Remains {
  private final Layout layout;
  private final LossRecords records;
  private final List<LaneRemains> lanes = new ArrayList<>();
  private final PartitionTimes archived;

  /** {@code named} are the nodes whose disks an operator calls lost. */
  public Remains(
      Layout layout, LossRecords records, Map<Integer, Holdings> byNode, Set<Integer> named) {
    this.layout = layout;
    this.records = records;
    archived = PartitionTimes.union(byNode.values().stream().map(Holdings::archived));
    Map<Integer, Map<Integer, StoredLane>> byLane = new HashMap<>();
    byNode.forEach(
        (node, holdings) -> {
          for (StoredLane copy : holdings.lanes()) {
            byLane.computeIfAbsent(copy.lane(), first -> new HashMap<>()).put(node, copy);
          }
        });
    for (int lane = 0; lane < layout.cluster().size(); lane++) {
      if (layout.holders(lane).length > 0) {
        Map<Integer, StoredLane> copies = byLane.getOrDefault(lane, Map.of());
        lanes.add(
            new LaneRemains(
                layout, lane, copies, records.lastEnding(lane), byNode.keySet(), named));
      }
    }
  }

  public List<LaneRemains> lanes() {
    return lanes;
  }

  /**
   * The older entries that no disk has, unless their loss has been accepted. Even then they count
   * if a window that needs them is neither in an archive any more, nor incomplete.
   */
  public List<LostEntries> lostHistory() {
    Windows named = records.incomplete().everywhere();
    return Stream.concat(
            lanes.stream().flatMap(lane -> onNoDisk(lane).stream()),
            records.lostEntries().stream()
                .filter(lost -> !named.with(unarchivedWithout(List.of(lost))).equals(named)))
        .toList();
  }

  List<LostEntries> onNoDisk(LaneRemains lane) {
    return lane.onNoDisk(records.lostEntries(lane.lane())).stream()
        .map(entries -> new LostEntries(lane.lane(), entries))
        .toList();
  }

  PartitionTimes archived() {
    return archived;
  }

  /**
   * The windows that need those entries, and that some partition has in no archive. Their stored
   * neighbours are among them, since lists of events and pairs are made from the events around.
   */
  Windows unarchivedWithout(List<LostEntries> lost) {
    Windows affected = Windows.affectedBy(LostEntries.times(lost), layout.settings());
    Ranges stored = archived.inAll(layout.partitions());
    Windows around = Windows.listing(affected.totals().without(stored), layout.settings());
    return new Windows(
        affected.totals().within(around.totals()),
        affected.pairs().without(stored.without(around.pairs())));
  }
}
