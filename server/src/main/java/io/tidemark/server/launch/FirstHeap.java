package io.tidemark.server.launch;

/**
 * Touches most of the heap with which the process starts. A virtual machine may take 2 ms for each
 * new megabyte, and that should not happen in a collector's pause. {@code AlwaysPreTouch} would
 * also touch all that the heap grows by, in one pause. See journal/hot-owner.md.
 */
final class FirstHeap {
  private static final int SMALL_BYTES = 64 << 10;

  /** Kept only so that the compiler keeps the arrays. */
  static volatile byte[] last = {};

  private FirstHeap() {}

  /** G1 puts a large array where old objects will go, and small ones where young objects do. */
  static void touch() {
    int bytes = (int) Math.min(1 << 30, Runtime.getRuntime().totalMemory() / 100 * 45);
    last = new byte[bytes];
    for (int left = bytes; left > 0; left -= SMALL_BYTES) {
      last = new byte[SMALL_BYTES];
    }
  }
}
