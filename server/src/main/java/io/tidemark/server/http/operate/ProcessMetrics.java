package io.tidemark.server.http.operate;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.server.runtime.ProcessReading;
import io.tidemark.wire.Build;
import java.util.function.ToDoubleFunction;

/** Prometheus's usual metrics of a process. Nodes that share one each report all of it. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  static void register(PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("tidemark_build_info")
        .help("Always 1. Its labels say which build this node runs.")
        .labelNames("version", "commit")
        .callback(value -> value.call(1, Build.CURRENT.version(), Build.CURRENT.commit()))
        .register(registry);
    CounterWithCallback.builder()
        .name("process_cpu_seconds_total")
        .help("User and system CPU time of this node's process.")
        .callback(value -> value.call(read(ProcessReading::cpuSeconds)))
        .register(registry);
    CounterWithCallback.builder()
        .name("process_io_storage_written_bytes_total")
        .help("What this node's process has written to disks; 0 where the system does not say.")
        .callback(value -> value.call(read(ProcessReading::writtenBytes)))
        .register(registry);
    GaugeWithCallback.builder()
        .name("process_resident_memory_bytes")
        .help("Resident memory of this node's process; 0 where the system does not say.")
        .callback(value -> value.call(read(ProcessReading::residentBytes)))
        .register(registry);
  }

  private static double read(ToDoubleFunction<ProcessReading> figure) {
    return figure.applyAsDouble(ProcessReading.of(ProcessHandle.current().pid()).orElseThrow());
  }
}
