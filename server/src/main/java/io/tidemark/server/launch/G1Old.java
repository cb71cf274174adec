package io.tidemark.server.launch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;

/** This process's old objects, as G1 reports them. */
final class G1Old {
  private final MemoryPoolMXBean pool;

  private G1Old(MemoryPoolMXBean pool) {
    this.pool = pool;
  }

  /** Empty under another collector, or if a call for a collection would stop all threads. */
  static Optional<G1Old> find() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(bean -> bean.getName().equals("G1 Old Gen"))
        .filter(bean -> Boolean.parseBoolean(option("ExplicitGCInvokesConcurrent")))
        .findFirst()
        .map(G1Old::new);
  }

  long usedBytes() {
    return pool.getUsage().getUsed();
  }

  /** The room for new objects. */
  long youngBytes() {
    return Long.parseLong(option("NewSize"));
  }

  long collections() {
    return G1Eden.youngCollector().orElseThrow().getCollectionCount();
  }

  /** One collection begins a marking, one follows it, and some more free what it has found. */
  long freeingCollections() {
    return 2 + Long.parseLong(option("G1MixedGCCountTarget"));
  }

  /** Returns once the marking has ended. The collections that follow free what it has found. */
  void mark() {
    System.gc();
  }

  private static String option(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }
}
