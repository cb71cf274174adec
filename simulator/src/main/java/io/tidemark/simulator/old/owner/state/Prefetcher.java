package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.EventPage;

/**
 * Reads the places in the partition state that a batch of events will need. Most of an event's cost
 * is waiting for memory; asked for in tight loops, many such waits overlap.
 */
final class Prefetcher {
  static final int BATCH = 128;

  private final PartitionState state;
  private final int[] keys = new int[BATCH];

  /** Kept only so that the compiler keeps the reads. */
  long sum;

  Prefetcher(PartitionState state) {
    this.state = state;
  }

  void prepare(DecodedBatch batch) {
    sum += state.ids.touch(batch.tableIdentities, batch.count());
    touch(state.recent(), batch);
    touch(state.lessRecent(), batch);
  }

  private void touch(WindowState window, DecodedBatch batch) {
    if (window.totals == null) {
      return;
    }
    EventPage events = batch.events;
    int count = 0;
    for (int i = 0; i < batch.count(); i++) {
      keys[count] = events.keyHashes[i];
      count += window.isTouchedBy(events.earliest[i], events.latest[i]) ? 1 : 0;
    }
    sum += window.totals.touch(keys, count);
  }
}
