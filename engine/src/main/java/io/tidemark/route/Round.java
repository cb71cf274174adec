package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.lane.Sections;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.wire.Writer;
import java.util.Arrays;

/**
 * What a merge gathered in one tick.
 *
 * @param proposals sections that go to every owner
 * @param events a run for each partition from {@code firstPartition} up to the merge's last
 * @param reach the highest {@code earliest} in this round and all before it
 */
record Round(
    Mark mark, byte[] proposals, int firstPartition, byte[][] events, long reach, long madeAt) {
  /** Returns how many bytes of events that was. */
  int sendTo(Outlet outlet, PartitionSet wanted, Writer scratch) {
    scratch.clear();
    scratch.raw(proposals);
    for (int i = 0; i < wanted.size(); i++) {
      int partition = wanted.get(i);
      byte[] run = events[partition - firstPartition];
      if (run.length > 0) {
        Sections.write(scratch, partition, run, 0, run.length);
      }
    }
    outlet.send(mark, scratch);
    return scratch.size();
  }

  int bytes() {
    return proposals.length + Arrays.stream(events).mapToInt(run -> run.length).sum();
  }
}
