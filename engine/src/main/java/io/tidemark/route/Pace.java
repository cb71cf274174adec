package io.tidemark.route;

import io.tidemark.cluster.Layout;

/** How often feeds are sent, and how much may be on the way. */
final class Pace {
  private Pace() {}

  /**
   * A tick sends a message to each relay and each owner, so wider grids tick less often. Finals do
   * not wait for it: a frontier that passes a window's end is sent at once.
   */
  static long tick(Layout layout) {
    return Math.max(10_000, Math.min(60_000, 1_500L * (layout.rows() + layout.columns())));
  }

  /** For each of so many streams into one node. */
  static long windowBytes(int streams) {
    return Math.max(512 << 10, Math.min(8 << 20, (32 << 20) / streams));
  }

  static boolean endsWindow(Layout layout, long oldFrontier, long newFrontier) {
    return layout.settings().windowOf(newFrontier) > oldFrontier;
  }
}
