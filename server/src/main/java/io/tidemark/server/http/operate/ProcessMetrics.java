package io.tidemark.server.http.operate;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.server.runtime.ProcessReading;
import io.tidemark.wire.Build;

/** Prometheus's usual metrics of a process. Nodes that share one each report all of it. */
public final class ProcessMetrics {
  private ProcessMetrics() {}

  public static void register(PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("tidemark_build_info")
        .help("Always 1. Its labels say which build this node runs.")
        .labelNames("version", "commit")
        .callback(value -> value.call(1, Build.CURRENT.version(), Build.CURRENT.commit()))
        .register(registry);
    io.prometheus.metrics.instrumentation.jvm.ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    CounterWithCallback.builder()
        .name("process_io_storage_written_bytes_total")
        .help("What this node's process has written to disks; 0 where the system does not say.")
        .callback(
            value ->
                value.call(
                    ProcessReading.of(ProcessHandle.current().pid()).orElseThrow().writtenBytes()))
        .register(registry);
  }
}
