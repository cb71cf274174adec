package io.tidemark.survey;

import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What one node's disk has, as far as that decides what the loss of other disks would cost.
 *
 * @param frozen whether it waits for the record of a loss
 * @param archived the windows in its archives. A survey leaves them out until a loss has been
 *     accepted
 */
public record Holdings(boolean frozen, List<StoredLane> lanes, PartitionTimes archived) {
  public static final Holdings NONE = new Holdings(false, List.of(), PartitionTimes.NONE);

  public static Holdings read(WireReader in) {
    return new Holdings(in.bool(), in.list(StoredLane::read), PartitionTimes.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return archived.writeTo(out.bool(frozen).list(lanes, (to, lane) -> lane.writeTo(to)));
  }
}
