package io.tidemark.bench.report;

import io.tidemark.bench.record.Timeline;
import io.tidemark.bench.workload.Plan;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * How long after their true ends windows were final. One that never was counts until the deadline.
 */
record WindowTimes(Plan plan, Timeline timeline) {
  /** The windows that ended in the measured period. */
  long[] measured() {
    return ending(plan.measuredFrom(), plan.end());
  }

  /** In order, the windows that ended after {@code from} and up to {@code to}. */
  long[] ending(long from, long to) {
    return ending(from, to, Timeline.Arrival::last);
  }

  /** The same for some of each window's blocks. Windows without any such are left out. */
  long[] ending(long from, long to, ToLongFunction<Timeline.Arrival> time) {
    long length = plan.settings().window();
    return LongStream.iterate(
            plan.settings().windowOf(from) + length,
            end -> end <= Math.min(to, plan.end()),
            end -> end + length)
        .flatMap(
            end -> {
              Timeline.Arrival arrival = timeline.of(end - length);
              long arrived = arrival.isComplete() ? time.applyAsLong(arrival) : plan.deadline();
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
        : Latency.of(Arrays.copyOfRange(times, times.length - quarter, times.length)).p50()
            - Latency.of(Arrays.copyOf(times, quarter)).p50();
  }
}
