package io.tidemark.server.runtime;

import io.tidemark.host.SimulatedClock;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * How a simulated clock starts, in microseconds.
 *
 * @param boundMicros the half-width that it declares
 * @param maxOffset where its drift stops
 * @param driftFromMicros the true time at which its drift begins, or 0 for each start of its
 *     process
 */
public record ClockSpec(
    long offset, long boundMicros, long driftPpm, long maxOffset, long driftFromMicros) {
  /** For a node that is added to a simulated cluster without a clock of its own choosing. */
  public static final ClockSpec EXACT = new ClockSpec(0, Micros.MILLI, 0, 0);

  public ClockSpec(long offset, long boundMicros, long driftPpm, long maxOffset) {
    this(offset, boundMicros, driftPpm, maxOffset, 0);
  }

  /** The {@code clocks} of a workload, as {@code workloads/README.md} describes them. */
  public record Limits(
      long offset,
      long leastBoundMicros,
      long mostBound,
      long driftPpm,
      OptionalDouble errorShare) {
    /** Node 0 is the fastest, and node 5 the slowest. */
    public List<ClockSpec> draw(int nodes, long seed) {
      var random = new SplittableRandom(seed);
      List<ClockSpec> clocks = new ArrayList<>();
      for (int node = 0; node < nodes; node++) {
        int side = node == 0 ? 1 : node == 5 ? -1 : 0;
        clocks.add(errorShare.isPresent() ? boundFirst(random, side) : offsetFirst(random, side));
      }
      return clocks;
    }

    private ClockSpec offsetFirst(SplittableRandom random, int side) {
      long drawn = within(random, offset);
      long error = side == 0 ? drawn : side * offset;
      long bound = Math.max(Math.abs(error), random.nextLong(leastBoundMicros, mostBound + 1));
      return new ClockSpec(error, bound, within(random, driftPpm), Math.min(bound, offset));
    }

    private ClockSpec boundFirst(SplittableRandom random, int side) {
      long drawn = random.nextLong(leastBoundMicros, mostBound + 1);
      long bound = side == 0 ? drawn : mostBound;
      long limit = Math.min(offset, (long) (errorShare.getAsDouble() * bound));
      long error = side == 0 ? within(random, limit) : side * offset;
      return new ClockSpec(
          error, bound, within(random, driftPpm), Math.max(limit, Math.abs(error)));
    }

    private static long within(SplittableRandom random, long limit) {
      return random.nextLong(-limit, limit + 1);
    }
  }

  /** Within 100 ms of the true time, as in {@code workloads/steady.json}. */
  public static List<ClockSpec> standard(int nodes) {
    long most = 100 * Micros.MILLI;
    return new Limits(most, Micros.MILLI, most, 50, OptionalDouble.empty()).draw(nodes, 1);
  }

  public ClockSpec driftingFrom(long timeMicros) {
    return new ClockSpec(offset, boundMicros, driftPpm, maxOffset, timeMicros);
  }

  public SimulatedClock start(LongSupplier trueTime) {
    long from = driftFromMicros == 0 ? trueTime.getAsLong() : driftFromMicros;
    return new SimulatedClock(trueTime, from, offset, boundMicros, driftPpm, maxOffset);
  }
}
