package io.tidemark.server.launch;

import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts every failed call to a node's disk, and logs one now and then. */
final class DiskErrorLog implements Consumer<IOException> {
  private static final Logger LOG = LoggerFactory.getLogger("Disk");
  private static final long QUIET_NANOS = Duration.ofSeconds(30).toNanos();

  private final String node;
  private final Counters counters;
  private long loggedAtNanos = System.nanoTime() - QUIET_NANOS;

  DiskErrorLog(String node, Counters counters) {
    this.node = node;
    this.counters = counters;
  }

  @Override
  public synchronized void accept(IOException error) {
    counters.add(Counter.DISK_ERRORS, 1);
    if (System.nanoTime() - loggedAtNanos >= QUIET_NANOS) {
      loggedAtNanos = System.nanoTime();
      LOG.warn("{}: A call to the disk failed, and will be repeated: {}", node, error.toString());
    }
  }
}
