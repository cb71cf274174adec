package io.tidemark.route.stream;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * Opens a stream of the events that one lane, or one row, has for some partitions.
 *
 * @param source the lane's or the row's number
 * @param partitions from a row: any that lie in one column, or none
 * @param from events with an {@code earliest} before this are not needed
 * @param after the last lane entry that the follower already has, or {@link #NOWHERE}
 */
public record Follow(Source kind, int source, PartitionSet partitions, long from, long after) {
  public static final long NOWHERE = -1;

  public enum Source {
    LANE,
    ROW
  }

  void writeTo(Writer out) {
    partitions.writeTo(out.varint(kind.ordinal()).varint(source)).int64(from).varint(after + 1);
  }

  static Follow read(Reader in, Layout layout) {
    Source kind = Source.values()[in.below(Source.values().length)];
    int source = in.below(kind == Source.LANE ? layout.cluster().size() : layout.rows());
    return new Follow(
        kind,
        source,
        PartitionSet.read(in, layout.partitions()),
        in.int64(),
        Math.max(0, in.varint()) - 1);
  }
}
