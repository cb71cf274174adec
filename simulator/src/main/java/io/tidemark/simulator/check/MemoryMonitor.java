package io.tidemark.simulator.check;

import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import java.util.function.IntSupplier;

/**
 * Holds a node's queues and caches to its {@link MemoryBudget}. Each may pass its ceiling by one
 * step of each holder, and an entry is never divided.
 */
final class MemoryMonitor {
  /** For entries that have been committed, and not yet been seen by the checks. */
  private static final long MIN_STEP_BYTES = 16 << 10;

  private MemoryMonitor() {}

  /** A start has all of the journal's segment in memory, until its first upkeep. */
  static void watch(Host host, IntSupplier largestEntryBytes) {
    host.loop()
        .every(
            Timing.REFRESH_MICROS,
            () -> look(host, Math.max(MIN_STEP_BYTES, largestEntryBytes.getAsInt())));
  }

  private static void look(Host host, long stepBytes) {
    int nodes = host.layout().cluster().size();
    long readBytes = host.tuning().get(SizeLimit.LANE_READ_BYTES);
    long batchBytes = host.tuning().get(SizeLimit.RELAY_BATCH_BYTES);
    // A merge of its own can bring an owner as much again as its credit.
    long onceMoreBytes = host.memory().ceilingBytes(Use.FEEDS) / 2;
    require(host, Use.FEEDS, onceMoreBytes + nodes * (readBytes + stepBytes));
    require(host, Use.CACHES, nodes * (batchBytes + readBytes + stepBytes));
    long windowBytes = host.tuning().get(SizeLimit.REPLICATION_WINDOW_BYTES);
    long unconfirmedBytes = host.tuning().get(SizeLimit.UNCONFIRMED_BYTES);
    require(host, Use.LANES, nodes * (windowBytes + unconfirmedBytes));
  }

  private static void require(Host host, Use use, long slackBytes) {
    MemoryBudget memory = host.memory();
    Promise.MEMORY_BOUNDED.require(
        memory.heldBytes(use) <= memory.ceilingBytes(use) + slackBytes,
        "node %d holds %d bytes for %s, whose ceiling is %d",
        host.self(),
        memory.heldBytes(use),
        use,
        memory.ceilingBytes(use));
  }
}
