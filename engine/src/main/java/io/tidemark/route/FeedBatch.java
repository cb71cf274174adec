package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.lane.Frontier;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.wire.Slices;
import java.util.Arrays;

/**
 * What a merge gathered in one tick.
 *
 * @param proposals sections that go to every owner
 * @param events the labelled sections of each partition from {@code firstPartition} up to the
 *     merge's last. They are views of the messages that brought them
 * @param newest the highest frontier of any lane that is not closed
 * @param reachMicros the highest {@code earliest} in this batch and all before it
 * @param waitedMicros how much later than usual the latest lane's events came
 */
record FeedBatch(
    StreamMark mark,
    Slices proposals,
    int firstPartition,
    Slices[] events,
    Frontier newest,
    long reachMicros,
    long madeAtMicros,
    long waitedMicros) {
  /** Appends the sections that an owner of these partitions gets, and returns their size. */
  int addTo(Slices out, PartitionSet wanted) {
    int before = out.sizeBytes();
    out.add(proposals);
    for (int i = 0; i < wanted.size(); i++) {
      out.add(events[wanted.get(i) - firstPartition]);
    }
    return out.sizeBytes() - before;
  }

  int bytes() {
    return proposals.sizeBytes() + Arrays.stream(events).mapToInt(Slices::sizeBytes).sum();
  }
}
