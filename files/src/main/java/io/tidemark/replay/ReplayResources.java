package io.tidemark.replay;

import java.nio.file.Path;

/**
 * What a replay may use. No result depends on any of it.
 *
 * @param sortBytes the memory of one sort. Two are under way at a time
 * @param windowBytes the memory of one key's window. Each thread has one
 * @param partBytes how much of the file a thread reads at a time
 */
public record ReplayResources(
    Path scratch, int threads, long sortBytes, long windowBytes, long partBytes) {
  private static final int MAX_THREADS = 8;
  private static final long MIN_HEAP_BYTES_PER_THREAD = 48 << 20;
  private static final long PART_BYTES = 4 << 20;

  /** Half of this process's heap in all. */
  public static ReplayResources ofThisProcess(Path scratch) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    int cores = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    int threads = (int) Math.max(1, Math.min(cores, heapBytes / MIN_HEAP_BYTES_PER_THREAD));
    return new ReplayResources(
        scratch, threads, heapBytes / 8, heapBytes / 4 / threads, PART_BYTES);
  }
}
