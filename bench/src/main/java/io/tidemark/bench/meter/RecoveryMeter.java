package io.tidemark.bench.meter;

import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.WorkloadFault;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Reads each victim's metrics from the end of its fault, until it is whole or the run is over. */
final class RecoveryMeter {
  private static final long BETWEEN_READINGS_MICROS = 500 * Micros.MILLI;
  private static final double ON_TIME_SECONDS = 1;

  private final RunPlan plan;
  private final IntFunction<CompletableFuture<Map<String, Double>>> metrics;
  private final List<CompletableFuture<Recovery>> victims = new ArrayList<>();

  RecoveryMeter(
      RunPlan plan,
      List<Integer> nodes,
      IntFunction<CompletableFuture<Map<String, Double>>> metrics) {
    this.plan = plan;
    this.metrics = metrics;
    List<WorkloadFault> faults = plan.workload().faults();
    for (int place = 0; place < faults.size(); place++) {
      WorkloadFault fault = faults.get(place);
      for (int node : fault.victims()) {
        if (fault.type().needsCatchUp() && !fault.ofGateways() && nodes.contains(node)) {
          victims.add(
              watch(
                  new Recovery(place, node, Double.NaN, Double.NaN),
                  plan.startMicros() + fault.endMicros() - WallClock.nowMicros()));
        }
      }
    }
  }

  List<Recovery> await() {
    return victims.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Recovery> watch(Recovery soFar, long inMicros) {
    return CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(inMicros, TimeUnit.MICROSECONDS))
        .thenCompose(due -> metrics.apply(soFar.node()))
        .thenApply(values -> judge(plan, soFar, values, WallClock.nowMicros()))
        .thenCompose(
            next ->
                Double.isNaN(next.wholeSeconds()) && WallClock.nowMicros() < plan.deadlineMicros()
                    ? watch(next, BETWEEN_READINGS_MICROS)
                    : CompletableFuture.completedFuture(next));
  }

  /** Takes one reading, which is empty if the node did not answer. */
  static Recovery judge(RunPlan plan, Recovery soFar, Map<String, Double> values, long nowMicros) {
    WorkloadFault fault = plan.workload().faults().get(soFar.fault());
    double sinceFault = (nowMicros - plan.startMicros() - fault.at()) / 1e6;
    double sinceEnd = (nowMicros - plan.startMicros() - fault.endMicros()) / 1e6;
    boolean isOldProcess =
        fault.type() == WorkloadFault.Type.RESTART
            && values.getOrDefault("tidemark_uptime_seconds", 0.0) > sinceFault;
    boolean isCurrent =
        !isOldProcess
            && values.getOrDefault("tidemark_ready", 0.0) == 1
            && values.getOrDefault("tidemark_frontier_lag_seconds", Double.NaN)
                <= plan.settings().graceMicros() / 1e6 + ON_TIME_SECONDS
            && values.getOrDefault("tidemark_view_lag_seconds", 0.0) <= ON_TIME_SECONDS;
    if (!isCurrent) {
      return soFar;
    }
    return new Recovery(
        soFar.fault(),
        soFar.node(),
        Double.isNaN(soFar.currentSeconds()) ? sinceEnd : soFar.currentSeconds(),
        values.getOrDefault("tidemark_whole", 0.0) == 1 ? sinceEnd : Double.NaN);
  }
}
