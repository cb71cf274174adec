package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.KnownChanges;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One accepted loss. Every remaining member saves it before any acts on it.
 *
 * @param id a random number, which also names the files of its salvage
 * @param run as {@link Word#run}
 * @param participants the nodes from whose disks it was made, each with its {@link
 *     LossState.Frozen#disk}
 * @param endings the lanes that go on in a new generation
 * @param lost the entries that no node waits for any more
 * @param unknownFromMicros from this window on, a disk that took no part may have stored events
 *     that the cluster has gone on without
 * @param storedBeforeMicros every partition had stored the earlier windows. The salvage reaches
 *     back only as far as an owner needs that goes on from here
 * @param changes all that any participant knew of changes to the members
 * @param lostStatements as {@link io.tidemark.membership.LostStatements}
 * @param onlyOnDisks the {@linkplain LossRecords#irreplaceable irreplaceable} windows that some
 *     participant had, and the cold store had not
 * @param fork present if the cluster goes on under a new identity
 */
public record LossRecord(
    long id,
    long run,
    NavigableMap<Integer, Long> participants,
    List<LaneEnding> endings,
    List<LostEntries> lost,
    IncompleteWindows incomplete,
    long unknownFromMicros,
    long storedBeforeMicros,
    KnownChanges changes,
    Ranges lostStatements,
    ColdWindows cold,
    PartitionTimes onlyOnDisks,
    Optional<Fork> fork) {
  /** It stands where earlier records have their run, and no run has that value. */
  private static final long HAS_FORK = Long.MIN_VALUE;

  /** Likewise, and before {@link #HAS_FORK}. */
  private static final long HAS_DISKS_WINDOWS = Long.MIN_VALUE + 1;

  static final LossRecord NOTHING = inherited(Stream.of(), Stream.of(), IncompleteWindows.NONE);

  /** Equal losses give equal records, in whatever order a node has learnt of them. */
  static LossRecord inherited(
      Stream<LaneEnding> endings, Stream<LostEntries> lost, IncompleteWindows incomplete) {
    Comparator<LaneEnding> order =
        Comparator.comparingInt(LaneEnding::lane)
            .thenComparingInt(LaneEnding::generation)
            .thenComparingLong(LaneEnding::kept);
    return new LossRecord(
        0,
        0,
        Collections.emptyNavigableMap(),
        endings.distinct().sorted(order).toList(),
        lost.distinct().sorted(LostEntries.ORDER).toList(),
        incomplete,
        Micros.NEVER,
        Micros.BEGINNING,
        KnownChanges.NONE,
        Ranges.NONE,
        ColdWindows.NONE,
        PartitionTimes.NONE,
        Optional.empty());
  }

  static LossRecord read(WireReader in, ChangeLists lists) {
    long id = in.int64();
    long run = in.int64();
    PartitionTimes onlyOnDisks = PartitionTimes.NONE;
    if (run == HAS_DISKS_WINDOWS) {
      onlyOnDisks = PartitionTimes.read(in);
      run = in.int64();
    }
    Optional<Fork> fork = run == HAS_FORK ? Optional.of(Fork.read(in)) : Optional.empty();
    return new LossRecord(
        id,
        fork.isPresent() ? in.int64() : run,
        readParticipants(in),
        in.list(LaneEnding::read),
        in.list(LostEntries::read),
        IncompleteWindows.read(in),
        Micros.read(in),
        Micros.read(in),
        KnownChanges.read(in, lists),
        Ranges.read(in),
        ColdWindows.read(in),
        onlyOnDisks,
        fork);
  }

  private static NavigableMap<Integer, Long> readParticipants(WireReader in) {
    NavigableMap<Integer, Long> disks = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      disks.put(in.natural(), in.int64());
    }
    return disks;
  }

  /** As {@link LossRecords#irreplaceable}, given the windows that were so before this record. */
  Ranges irreplaceable(int partition, Ranges earlier, Settings settings) {
    Ranges inStore = cold.windows().of(partition);
    // A lane that has gone back is cut without any entry that counts as lost.
    return earlier
        .with(LostEntries.windows(lost, settings))
        .with(incomplete.of(partition).pairs().within(inStore))
        .within(inStore.with(onlyOnDisks.of(partition)));
  }

  boolean wasMadeFrom(int node, long disk) {
    return Long.valueOf(disk).equals(participants.get(node));
  }

  WireWriter writeTo(WireWriter out, ChangeLists lists) {
    out.int64(id);
    if (!onlyOnDisks.equals(PartitionTimes.NONE)) {
      onlyOnDisks.writeTo(out.int64(HAS_DISKS_WINDOWS));
    }
    fork.ifPresent(one -> one.writeTo(out.int64(HAS_FORK)));
    out.int64(run)
        .list(participants.entrySet(), (to, one) -> to.varint(one.getKey()).int64(one.getValue()))
        .list(endings, (to, ending) -> ending.writeTo(to))
        .list(lost, (to, entries) -> entries.writeTo(to));
    incomplete.writeTo(out).int64(unknownFromMicros).int64(storedBeforeMicros);
    return cold.writeTo(lostStatements.writeTo(changes.writeTo(out, lists)));
  }
}
