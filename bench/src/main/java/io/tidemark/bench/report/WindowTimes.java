package io.tidemark.bench.report;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.record.FinalArrivals;
import io.tidemark.bench.workload.RunPlan;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * How long after their true ends windows were final. One that never was counts until the deadline.
 */
record WindowTimes(RunPlan plan, FinalArrivals timeline) {
  /** The windows that ended in the measured period. */
  long[] measured() {
    return ending(plan.measuredFromMicros(), plan.endMicros());
  }

  /** In order, the windows that ended after {@code fromMicros} and up to {@code toMicros}. */
  long[] ending(long fromMicros, long toMicros) {
    return ending(fromMicros, toMicros, FinalArrivals.Arrival::lastMicros);
  }

  /** The same for some of each window's blocks. Windows without any such are left out. */
  long[] ending(long fromMicros, long toMicros, ToLongFunction<FinalArrivals.Arrival> time) {
    long length = plan.settings().windowMicros();
    return LongStream.iterate(
            plan.settings().windowOf(fromMicros) + length,
            end -> end <= Math.min(toMicros, plan.endMicros()),
            end -> end + length)
        .flatMap(
            end -> {
              FinalArrivals.Arrival arrival = timeline.of(end - length);
              long arrived =
                  arrival.isComplete() ? time.applyAsLong(arrival) : plan.deadlineMicros();
              return arrived == 0 ? LongStream.empty() : LongStream.of(arrived - end);
            })
        .toArray();
  }

  /** How much later the usual window of the last quarter was than that of the first, in ms. */
  double growth() {
    long[] times = measured();
    int quarter = (times.length + 3) / 4;
    return quarter == 0
        ? 0
        : requireNonNull(
                Latency.of(Arrays.copyOfRange(times, times.length - quarter, times.length)).p50())
            - requireNonNull(Latency.of(Arrays.copyOf(times, quarter)).p50());
  }
}
