package io.tidemark.server.runtime;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How a simulated clock starts, in microseconds.
 *
 * @param bound the half-width that it declares
 * @param maxOffset where its drift stops
 */
public record ClockSpec(long offset, long bound, long driftPpm, long maxOffset) {
  /** For a node that is added to a simulated cluster without a clock of its own choosing. */
  public static final ClockSpec EXACT = new ClockSpec(0, Micros.MILLI, 0, 0);

  /**
   * Clocks as {@code workloads/README.md} draws them: node 0 is the fastest, node 5 the slowest.
   */
  public static List<ClockSpec> draw(
      int nodes, long seed, long offsetLimit, long leastBound, long mostBound, long driftPpm) {
    var random = new SplittableRandom(seed);
    List<ClockSpec> clocks = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      long drawn = random.nextLong(-offsetLimit, offsetLimit + 1);
      long offset = node == 0 ? offsetLimit : node == 5 ? -offsetLimit : drawn;
      long bound = Math.max(Math.abs(offset), random.nextLong(leastBound, mostBound + 1));
      long drift = random.nextLong(-driftPpm, driftPpm + 1);
      clocks.add(new ClockSpec(offset, bound, drift, Math.min(bound, offsetLimit)));
    }
    return clocks;
  }

  /** Within 100 ms of the true time, as in {@code workloads/steady.json}. */
  public static List<ClockSpec> standard(int nodes) {
    return draw(nodes, 1, 100 * Micros.MILLI, Micros.MILLI, 100 * Micros.MILLI, 50);
  }
}
