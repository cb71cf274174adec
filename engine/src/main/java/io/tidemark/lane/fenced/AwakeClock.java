package io.tidemark.lane.fenced;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * The time that this node has been awake for. It stands still while the node's own timers are late,
 * so a node that was paused or starved does not blame the silence on others.
 */
final class AwakeClock {
  static final long TICK = 50 * Micros.MILLI;

  private final Loop loop;
  private long tickedAt;
  private long awake;
  private long lastStamp;

  AwakeClock(Loop loop) {
    this.loop = loop;
    tickedAt = loop.now();
  }

  long now() {
    return awake + Math.min(loop.now() - tickedAt, 2 * TICK);
  }

  /** About now, and greater at each call. */
  long stamp() {
    lastStamp = Math.max(lastStamp + 1, now());
    return lastStamp;
  }

  void tick() {
    awake = now();
    tickedAt = loop.now();
  }
}
