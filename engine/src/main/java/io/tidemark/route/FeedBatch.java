package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.event.EventBatch;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.PartitionSections;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * What a merge gathered in one tick.
 *
 * @param proposals sections that go to every owner
 * @param events a run for each partition from {@code firstPartition} up to the merge's last
 * @param newest the highest frontier of any lane that is not closed
 * @param reachMicros the highest {@code earliest} in this batch and all before it
 */
record FeedBatch(
    StreamMark mark,
    byte[] proposals,
    int firstPartition,
    EventBatch[] events,
    Frontier newest,
    long reachMicros,
    long madeAtMicros) {
  /** Appends the sections that an owner of these partitions gets, and returns their size. */
  int writeTo(WireWriter out, PartitionSet wanted) {
    int before = out.size();
    out.raw(proposals);
    for (int i = 0; i < wanted.size(); i++) {
      int partition = wanted.get(i);
      EventBatch run = events[partition - firstPartition];
      if (!run.isEmpty()) {
        PartitionSections.write(out, partition, run);
      }
    }
    return out.size() - before;
  }

  int bytes() {
    return proposals.length + Arrays.stream(events).mapToInt(EventBatch::sizeBytes).sum();
  }
}
