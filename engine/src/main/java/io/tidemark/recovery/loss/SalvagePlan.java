package io.tidemark.recovery.loss;

import io.tidemark.history.Range;
import io.tidemark.lane.MissingEntries;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What goes into the entries that begin a lane's next generation.
 *
 * @param isKeptCold whether only the cold store has the entry {@code kept}
 * @param lost the entries that stand for the parts of the lane which only archives still have
 * @param resumeAtMicros the last entry's frontier
 * @param uncommitted the times of which events are taken from entries that no copy knows to be
 *     committed. A deposed leader may have such events in windows that are final without them
 * @param dumped the times of which events are taken from each node's {@link OwnerDump}
 * @param proposalsFromMicros earlier proposals have been judged, or were never saved
 */
record SalvagePlan(
    int lane,
    long kept,
    boolean isKeptCold,
    long term,
    List<MissingEntries> lost,
    long resumeAtMicros,
    List<OwnerRead> ownerReads,
    List<LaneRemains.Leftover> leftovers,
    PartitionTimes uncommitted,
    PartitionTimes dumped,
    long proposalsFromMicros) {

  /**
   * The copies that one node's owner has, or the {@linkplain LaneRemains#COLD_STORE cold store's}
   * archive, with an {@code earliest} in those times.
   *
   * @param isComplete whether it has reported to have all of them, so that the record counts on it
   */
  record OwnerRead(int node, int partition, Range times, boolean isComplete) {}

  static SalvagePlan read(WireReader in) {
    return new SalvagePlan(
        in.natural(),
        in.varint(),
        in.bool(),
        in.varint(),
        in.list(MissingEntries::read),
        Micros.read(in),
        in.list(one -> new OwnerRead(one.natural(), one.natural(), Range.read(one), one.bool())),
        in.list(
            one -> new LaneRemains.Leftover(one.natural(), one.varint(), one.varint(), one.bool())),
        PartitionTimes.read(in),
        PartitionTimes.read(in),
        Micros.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    out.varint(lane)
        .varint(kept)
        .bool(isKeptCold)
        .varint(term)
        .list(lost, (to, entries) -> entries.writeTo(to))
        .int64(resumeAtMicros)
        .list(
            ownerReads,
            (to, read) ->
                read.times
                    .writeTo(to.varint(read.node).varint(read.partition))
                    .bool(read.isComplete))
        .list(
            leftovers,
            (to, one) ->
                to.varint(one.node())
                    .varint(one.after())
                    .varint(one.upTo())
                    .bool(one.isCommitted()));
    return dumped.writeTo(uncommitted.writeTo(out)).int64(proposalsFromMicros);
  }

  boolean needsColdStore() {
    return isKeptCold
        || ownerReads.stream().anyMatch(one -> one.node() == LaneRemains.COLD_STORE)
        || leftovers.stream().anyMatch(one -> one.node() == LaneRemains.COLD_STORE);
  }
}
