package io.tidemark.route.stream;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.lane.CommitPoint;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * Opens a stream of the events that one lane, or one row, has for some partitions.
 *
 * @param source the lane's or the row's number
 * @param lanes all that the stream's frontier must cover. The consumer names them, since a relay
 *     may not yet have heard that a row has a new lane
 * @param partitions from a row: any that lie in one column, or none
 * @param fromMicros events with an {@code earliest} before this are not needed
 * @param after the last lane entry that the consumer already has, or the first batch of a row's
 *     relay that it lacks, or {@link #NOWHERE}
 * @param lastRead the newest lane entry that the consumer has been sent, which the lane must still
 *     have
 */
public record StreamRequest(
    Source kind,
    int source,
    List<Integer> lanes,
    PartitionSet partitions,
    long fromMicros,
    long after,
    Optional<CommitPoint> lastRead) {
  public static final long NOWHERE = -1;

  public StreamRequest(
      Source kind,
      int source,
      List<Integer> lanes,
      PartitionSet partitions,
      long fromMicros,
      long after) {
    this(kind, source, lanes, partitions, fromMicros, after, Optional.empty());
  }

  public enum Source {
    LANE,
    ROW
  }

  void writeTo(WireWriter out) {
    out.varint(kind.ordinal()).varint(source).list(lanes, (to, lane) -> to.varint(lane));
    partitions.writeTo(out).int64(fromMicros).varint(after + 1).bool(lastRead.isPresent());
    lastRead.ifPresent(entry -> entry.writeTo(out));
  }

  static StreamRequest read(WireReader in, Layout layout) {
    Source kind = Source.values()[in.below(Source.values().length)];

    return new StreamRequest(
        kind,
        in.natural(),
        in.list(WireReader::natural),
        PartitionSet.read(in, layout.partitions()),
        in.int64(),
        Math.max(0, in.varint()) - 1,
        in.bool() ? Optional.of(CommitPoint.read(in)) : Optional.empty());
  }
}
