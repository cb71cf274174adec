package io.tidemark.server.runtime;

import io.tidemark.time.Micros;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long a thread has run, waited for a core, or been paused by the garbage collector. */
final class BusyTime {
  private static final Path SCHEDULER_COUNTS = Path.of("/proc/thread-self/schedstat");

  private BusyTime() {}

  /** Only the difference between two calls means anything. */
  static long ofThisThreadMicros() {
    long ranNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long pausedMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // ZGC and Shenandoah count their concurrent work under such a name.
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return (ranNanos + queuedNanos()) / 1_000 + pausedMillis * Micros.MILLI;
  }

  /** Where the kernel does not say, the cores are taken to be crowded half of the time. */
  private static long queuedNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_COUNTS).split(" ", -1)[1]);
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException unknown) {
      return System.nanoTime() / 2;
    }
  }
}
