package io.tidemark.bench.report;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.workload.RunPlan;
import java.util.ArrayList;
import java.util.List;

/** Every window's time to final, to set beside faults that were injected from outside. */
public final class WindowList {
  private WindowList() {}

  /** The lines of a CSV file, with the warm-up's windows too. */
  public static List<String> csv(Observations seen) {
    RunPlan plan = seen.plan();
    long[] totals =
        new WindowTimes(plan, seen.totals()).ending(plan.startMicros(), plan.endMicros());
    long[] pairs = new WindowTimes(plan, seen.pairs()).ending(plan.startMicros(), plan.endMicros());
    List<String> lines = new ArrayList<>(List.of("window_end_us,totals_ms,pairs_ms"));
    long end = plan.settings().windowOf(plan.startMicros());
    for (int i = 0; i < totals.length; i++) {
      end += plan.settings().windowMicros();
      lines.add(end + "," + Latency.ms(totals[i]) + "," + Latency.ms(pairs[i]));
    }
    return lines;
  }
}
