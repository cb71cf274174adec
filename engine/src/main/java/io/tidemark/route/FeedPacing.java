package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;

/** How often feeds are sent, and how much may be on the way. */
final class FeedPacing {
  private FeedPacing() {}

  /**
   * How long events wait to be sent if the frontier reaches no step, as under a hold or a stall.
   */
  static long longestBatchMicros(Layout layout) {
    return 2 * FrontierSteps.lengthMicros(layout);
  }

  /**
   * For each of so many streams into one node. It all arrives whether the owner still has room or
   * not, and takes over twice the space there, so it is a small part of the memory budget.
   */
  static long windowBytes(Host host, int streams) {
    long all = Math.min(32 << 20, host.memoryBudget() / 8);
    return Math.min(
        host.tuning().get(SizeLimit.STREAM_CREDIT_BYTES),
        Math.max(host.tuning().get(SizeLimit.MIN_STREAM_CREDIT_BYTES), all / streams));
  }

  /** How much longer than usual an idle node's streams may be silent. 0 on a small grid. */
  static long restMicros(Layout layout) {
    return Math.max(0, 5 * FrontierSteps.lengthMicros(layout) - Timing.HEARTBEAT_MICROS);
  }
}
