package io.tidemark.recovery.loss;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.membership.LeaseQuorums;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What is left of the cluster's data on the nodes that have answered. */
public final class Remains {
  private final Layout layout;
  private final LossRecords records;
  private final List<LaneRemains> lanes = new ArrayList<>();
  private final PartitionTimes archived;
  private final PartitionTimes cold;

  /** The nodes that have a current copy of some lane. */
  private final Set<Integer> current = new HashSet<>();

  private final Set<Integer> named;

  /** {@code named} are the nodes whose disks an operator calls lost. */
  Remains(
      Layout layout,
      LossRecords records,
      Map<Integer, Holdings> byNode,
      ColdReport store,
      Set<Integer> named) {
    this.layout = layout;
    this.records = records;
    this.named = named;
    cold = store.archives().windows();
    archived =
        PartitionTimes.union(
            Stream.concat(Stream.of(cold), byNode.values().stream().map(Holdings::archived)));
    Map<Integer, Map<Integer, StoredLane>> byLane = new HashMap<>();
    for (StoredLane copy : store.lanes()) {
      byLane.put(copy.lane(), new HashMap<>(Map.of(LaneRemains.COLD_STORE, copy)));
    }
    byNode.forEach(
        (node, holdings) -> {
          for (StoredLane copy : holdings.lanes()) {
            byLane.computeIfAbsent(copy.lane(), first -> new HashMap<>()).put(node, copy);
            if (copy.isCurrent()) {
              current.add(node);
            }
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

  /** Whether all disks are backups, or empty. The cluster's real disks may then be in use. */
  boolean isRestore() {
    return current.isEmpty();
  }

  /** Whether the other members could not go on without these, under the same identity. */
  boolean keepsIdentity() {
    boolean keepsALane =
        lanes.stream()
            .anyMatch(
                lane -> layout.state(lane.lane()) == MemberState.ACTIVE && !lane.isStranded());
    return LeaseQuorums.keepsIdentity(
        layout, node -> current.contains(node) && !named.contains(node), keepsALane);
  }

  /** A time that had passed, as the frontiers in lanes and archives prove without any clock. */
  long passedMicros() {
    return LongStream.concat(lanes.stream().flatMapToLong(LaneRemains::frontiers), archived.ends())
        .filter(micros -> micros < Micros.NEVER)
        .reduce(Micros.BEGINNING, Math::max);
  }

  public List<LaneRemains> lanes() {
    return lanes;
  }

  /**
   * The older entries that no disk has, unless their loss has been accepted. Even then they count
   * if a window that needs them is in no archive any more, and is final or irreplaceable.
   */
  public List<LostEntries> lostHistory() {
    Settings settings = layout.settings();
    Ranges missed =
        IntStream.range(0, layout.partitions())
            .mapToObj(one -> records.irreplaceable(one, settings).without(archived.of(one)))
            .reduce(Ranges.NONE, Ranges::with);
    List<LostEntries> history = new ArrayList<>();
    lanes.forEach(lane -> history.addAll(onNoDisk(lane)));
    for (LostEntries lost : records.lostEntries()) {
      if (isMissedByAFinal(lost)
          || !LostEntries.windows(List.of(lost), settings).within(missed).isEmpty()) {
        history.add(lost);
      }
    }
    for (Range windows : missed.without(LostEntries.windows(history, settings)).list()) {
      history.add(cutOffIn(windows));
    }
    return history;
  }

  /** Stands for the entries of those times, in the first lane that was ended after they began. */
  private LostEntries cutOffIn(Range times) {
    int lane =
        records
            .endings()
            .filter(ending -> ending.sinceMicros() > times.from())
            .mapToInt(LaneEnding::lane)
            .findFirst()
            .orElse(0);
    return new LostEntries(lane, new MissingEntries(0, 0, times.from(), times.until() - 1));
  }

  private boolean isMissedByAFinal(LostEntries lost) {
    IncompleteWindows named = records.incomplete();
    return IntStream.range(0, layout.partitions())
        .anyMatch(
            partition ->
                !named
                    .of(partition)
                    .with(unarchivedWithout(List.of(lost), archived.of(partition)))
                    .equals(named.of(partition)));
  }

  List<LostEntries> onNoDisk(LaneRemains lane) {
    return lane.onNoDisk(records.lostEntries(lane.lane())).stream()
        .map(entries -> new LostEntries(lane.lane(), entries))
        .toList();
  }

  PartitionTimes archived() {
    return archived;
  }

  /** The end of the last window that the cold store has of any partition. */
  long coldEndMicros() {
    return cold.ends().max().orElse(Micros.BEGINNING);
  }

  /** The windows that can do without their entries: every partition has them, or the store does. */
  PartitionTimes standingAlone() {
    Ranges everywhere = archived.inAll(layout.partitions());
    NavigableMap<Integer, Ranges> windows = new TreeMap<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      windows.put(partition, everywhere.with(cold.of(partition)));
    }
    return new PartitionTimes(windows);
  }

  /** The windows that are incomplete without those entries. */
  IncompleteWindows incompleteWithout(List<LostEntries> lost) {
    Map<Integer, Ranges> stored = standingAlone().byPartition();
    Windows everywhere =
        unarchivedWithout(lost, stored.values().stream().reduce(Ranges.NONE, Ranges::with));
    Map<Integer, Windows> further = new TreeMap<>();
    stored.forEach(
        (partition, windows) -> further.put(partition, unarchivedWithout(lost, windows)));
    further.values().removeIf(everywhere::equals);
    return new IncompleteWindows(everywhere, further);
  }

  /**
   * The windows that need those entries, and are not among the stored ones. Their stored neighbours
   * are among them, since lists of events and pairs are made from the events around.
   */
  private Windows unarchivedWithout(List<LostEntries> lost, Ranges stored) {
    Windows affected = Windows.affectedBy(LostEntries.times(lost), layout.settings());
    Windows around = Windows.listing(affected.totals().without(stored), layout.settings());
    return new Windows(
        affected.totals().within(around.totals()),
        affected.pairs().without(stored.without(around.pairs())));
  }
}
