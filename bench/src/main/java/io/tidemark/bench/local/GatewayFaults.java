package io.tidemark.bench.local;

import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFault;
import io.tidemark.server.local.LocalGateways;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Begins and ends the faults of gateways. All victims of one are struck at once. */
record GatewayFaults(LocalGateways gateways, WorkloadFault fault) {
  /** The faults that stop or start its process. Only gateways with the same ones may share that. */
  static List<Integer> stopsOf(Workload workload, int gateway) {
    return IntStream.range(0, workload.faults().size())
        .filter(
            place -> {
              WorkloadFault fault = workload.faults().get(place);
              return fault.ofGateways()
                  && !fault.type().hurtsClock()
                  && fault.victims().contains(gateway);
            })
        .boxed()
        .toList();
  }

  static List<Integer> victims(Workload workload, WorkloadFault.Type type) {
    return workload.faults().stream()
        .filter(fault -> fault.ofGateways() && fault.type() == type)
        .flatMap(fault -> fault.victims().stream())
        .toList();
  }

  void begin() {
    long ms = fault.size() / Micros.MILLI;
    switch (fault.type()) {
      case KILL -> gateways.kill(fault.victims());
      case RESTART, REMOVE -> gateways.terminate(fault.victims());
      case PAUSE -> gateways.pause(fault.victims());
      case ADD -> gateways.start(fault.victims());
      case CLOCK_JUMP -> tellClocks("jump_ms", ms);
      case CLOCK_DRIFT -> tellClocks("drift_ppm", fault.size());
      case CLOCK_FREEZE -> tellClocks("freeze", true);
      case CLOCK_WIDEN -> tellClocks("widen_ms", ms);
      case WIPE, ROLLBACK, CUT, SLOW ->
          throw new IllegalStateException(fault.type() + " is not done to gateways.");
    }
  }

  void end() {
    if (fault.type().hurtsClock()) {
      tellClocks("reset", true);
    } else if (fault.type() == WorkloadFault.Type.PAUSE) {
      gateways.resume(fault.victims());
    } else if (!fault.type().changesMembers()) {
      gateways.start(fault.victims());
    }
  }

  /** One that is stopped just then starts with a good clock. One that runs must take it. */
  private void tellClocks(String field, Object value) {
    List<CompletableFuture<Boolean>> taken =
        fault.victims().stream()
            .map(gateway -> gateways.breakClock(gateway, Map.of(field, value)))
            .toList();
    for (int place = 0; place < taken.size(); place++) {
      int gateway = fault.victims().get(place);
      if (!taken.get(place).join() && !gateways.stopped().contains(gateway)) {
        throw new SetupException(gateways.entries().get(gateway).name() + " did not take it");
      }
    }
  }
}
