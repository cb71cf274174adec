package io.tidemark.server.http.operate;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prometheus's usual metrics of a process. Nodes that share one each report all of it. */
final class ProcessMetrics {
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*(\\d+) kB");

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
        .callback(
            value ->
                ProcessHandle.current()
                    .info()
                    .totalCpuDuration()
                    .ifPresent(time -> value.call(time.toNanos() / 1e9)))
        .register(registry);
    GaugeWithCallback.builder()
        .name("process_resident_memory_bytes")
        .help("Resident memory of this node's process; 0 where the system does not say.")
        .callback(value -> value.call(residentBytes()))
        .register(registry);
  }

  private static double residentBytes() {
    try {
      Matcher resident = RESIDENT.matcher(Files.readString(Path.of("/proc/self/status")));
      return resident.find() ? Long.parseLong(resident.group(1)) * 1024.0 : 0;
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
