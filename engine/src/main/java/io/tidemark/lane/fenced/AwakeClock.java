package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.time.Loop;

/**
 * The time that this node has been awake for. It stands still while the node's own timers are late,
 * so a node that was paused or starved does not blame the silence on others.
 */
final class AwakeClock {
  private final Loop loop;
  private long tickedAtMicros;
  private long awakeMicros;
  private long lastStamp;

  AwakeClock(Loop loop) {
    this.loop = loop;
    tickedAtMicros = loop.nowMicros();
  }

  long nowMicros() {
    return awakeMicros + Math.min(loop.nowMicros() - tickedAtMicros, 2 * Timing.TICK_MICROS);
  }

  /** About now, and greater at each call. */
  long stamp() {
    lastStamp = Math.max(lastStamp + 1, nowMicros());
    return lastStamp;
  }

  void tick() {
    awakeMicros = nowMicros();
    tickedAtMicros = loop.nowMicros();
  }
}
