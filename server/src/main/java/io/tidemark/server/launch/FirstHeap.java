package io.tidemark.server.launch;

/**
 * Touches the heap with which the process starts. A virtual machine may take 2 ms for each new
 * megabyte, and that should not happen in a collector's pause. {@code AlwaysPreTouch} would also
 * touch all that the heap grows by, in one pause. See journal/hot-owner.md.
 */
final class FirstHeap {
  /** Kept only so that the compiler keeps the array. */
  static volatile long[] filler = {};

  private FirstHeap() {}

  /**
   * G1 puts a large array at the bottom of the heap, and new objects at the top. So the program
   * touches the top by itself, and the array must reach up to there, past where survivors go.
   */
  static void touch() {
    long bytes = Runtime.getRuntime().totalMemory() / 5 * 4;
    filler = new long[(int) Math.min(1 << 30, bytes / Long.BYTES)];
    filler = new long[0];
    System.gc();
  }
}
