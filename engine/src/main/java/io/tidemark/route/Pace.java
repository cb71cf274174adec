package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.lane.Lane;

/** How often feeds are sent, and how much may be on the way. */
final class Pace {
  private Pace() {}

  /**
   * A tick sends a message to each relay and each owner, so wider grids tick less often. Finals do
   * not wait for it: a frontier that passes a window's end is sent at once.
   */
  static long tick(Layout layout) {
    return Math.max(20_000, Math.min(60_000, 1_500L * (layout.rows() + layout.columns())));
  }

  /**
   * For each of so many streams into one node. It all arrives whether the owner still has room or
   * not, and takes over twice the space there, so it is a small part of the memory budget.
   */
  static long windowBytes(Host host, int streams) {
    long all = Math.min(32 << 20, host.memoryBudget() / 8);
    return Math.min(
        host.tuning().get(Size.STREAM_CREDIT_BYTES), Math.max(512 << 10, all / streams));
  }

  /** How much longer than usual a stream without events may be silent. 0 on a small grid. */
  static long rest(Layout layout) {
    return Math.max(0, 5 * tick(layout) - Lane.IDLE_PERIOD);
  }
}
