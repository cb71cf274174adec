package io.tidemark.bench.local;

import io.tidemark.bench.check.TrueTime;
import io.tidemark.bench.record.Copy;
import io.tidemark.server.runtime.ClockSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Takes a node's known clock error out of its stamps. A clock starts to drift a few seconds after
 * its process is started, so at 50 ppm this may be off by a few tenths of a millisecond.
 */
final class SimulatedTime implements TrueTime {
  private final List<ClockSpec> clocks;
  private final List<List<Long>> starts = new ArrayList<>();

  SimulatedTime(List<ClockSpec> clocks, long started) {
    this.clocks = clocks;
    clocks.forEach(clock -> starts.add(new CopyOnWriteArrayList<>(List.of(started))));
  }

  void restarted(int node, long time) {
    starts.get(node).add(time);
  }

  @Override
  public long of(Copy copy) {
    if (copy.node() == Copy.NO_NODE) {
      return UNKNOWN.of(copy);
    }
    ClockSpec clock = clocks.get(copy.node());
    long reading = copy.latest() - clock.bound();
    long drift = (reading - startBefore(copy.node(), reading)) * clock.driftPpm() / 1_000_000;
    return reading
        - Math.max(-clock.maxOffset(), Math.min(clock.maxOffset(), clock.offset() + drift));
  }

  private long startBefore(int node, long time) {
    List<Long> times = starts.get(node);
    int last = times.size() - 1;
    while (last > 0 && times.get(last) > time) {
      last--;
    }
    return times.get(last);
  }
}
