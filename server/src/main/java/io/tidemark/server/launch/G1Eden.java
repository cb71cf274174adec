package io.tidemark.server.launch;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Optional;

/** This process's eden, as G1 reports it. */
final class G1Eden implements TimelyCollections.Eden {
  /** Far less than half of any region, or G1 would put it among the old objects. */
  private static final int ARRAY_BYTES = 64 << 10;

  /** Kept only so that the compiler keeps the arrays. */
  static volatile byte[] garbage = {};

  private final MemoryPoolMXBean pool;
  private final GarbageCollectorMXBean collector;

  private G1Eden(MemoryPoolMXBean pool, GarbageCollectorMXBean collector) {
    this.pool = pool;
    this.collector = collector;
  }

  /** Empty under another collector. */
  static Optional<G1Eden> find() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(bean -> bean.getName().equals("G1 Eden Space"))
        .findFirst()
        .flatMap(pool -> youngCollector().map(collector -> new G1Eden(pool, collector)));
  }

  static Optional<GarbageCollectorMXBean> youngCollector() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(bean -> bean.getName().equals("G1 Young Generation"))
        .findFirst();
  }

  @Override
  public Reading read() {
    MemoryUsage usage = pool.getUsage();
    return new Reading(usage.getUsed(), usage.getCommitted(), collector.getCollectionCount());
  }

  @Override
  public void waste(long bytes) {
    for (long made = 0; made < bytes; made += ARRAY_BYTES) {
      garbage = new byte[ARRAY_BYTES];
    }
  }
}
