package io.tidemark.bench.local;

import io.tidemark.bench.check.TrueTime;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.server.runtime.ClockSpec;
import java.util.List;

/**
 * Takes a node's or a gateway's known clock error out of what its own clock read when a copy
 * arrived.
 */
record SimulatedTime(List<ClockSpec> clocks) implements TrueTime {
  @Override
  public long of(CopyStamp copy) {
    if (copy.node() == CopyStamp.NO_NODE) {
      return UNKNOWN.of(copy);
    }
    ClockSpec clock = clocks.get(copy.node());
    long elapsed = copy.reading() - clock.offset() - clock.driftFromMicros();
    long error = clock.offset() + elapsed * clock.driftPpm() / 1_000_000;
    return copy.reading() - Math.max(-clock.maxOffset(), Math.min(clock.maxOffset(), error));
  }
}
