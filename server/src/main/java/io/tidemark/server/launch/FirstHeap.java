package io.tidemark.server.launch;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;

/**
 * Touches the heap with which the process starts. A virtual machine may take 2 ms for each new
 * megabyte, and that should not happen in a collector's pause. {@code AlwaysPreTouch} would also
 * touch all that the heap grows by, in one pause. See journal/hot-owner.md.
 */
final class FirstHeap {
  /** More than an array's header. */
  private static final int HEADER_BYTES = 64;

  /** Kept only so that the compiler keeps the arrays. */
  static volatile long[][] fillers = {};

  private FirstHeap() {}

  /**
   * G1 puts large arrays at the bottom of the heap, and new objects at the top. So the program
   * touches the top by itself, and the arrays must reach up to there, past where survivors go. Each
   * core fills some whole regions.
   */
  static void touch() {
    long regionBytes = regionBytes();
    long regions = Runtime.getRuntime().totalMemory() / 5 * 4 / regionBytes;
    int arrays = (int) Math.min(regions, Runtime.getRuntime().availableProcessors());
    fillers =
        IntStream.range(0, arrays)
            .parallel()
            .mapToObj(n -> fill((regions + n) / arrays * regionBytes))
            .toArray(long[][]::new);
    fillers = new long[0][];
    System.gc();
  }

  private static long[] fill(long bytes) {
    return new long[(int) Math.min(1 << 30, (bytes - HEADER_BYTES) / Long.BYTES)];
  }

  private static long regionBytes() {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Math.max(1 << 20, Long.parseLong(vm.getVMOption("G1HeapRegionSize").getValue()));
  }
}
