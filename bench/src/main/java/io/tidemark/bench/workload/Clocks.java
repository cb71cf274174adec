package io.tidemark.bench.workload;

import io.tidemark.server.runtime.ClockSpec;
import java.util.List;

/** How wrong the nodes' clocks may be, in microseconds. */
public record Clocks(long offset, Workload.Range bound, long driftPpm) {
  public List<ClockSpec> draw(int nodes, long seed) {
    return ClockSpec.draw(nodes, seed, offset, bound.least(), bound.most(), driftPpm);
  }
}
