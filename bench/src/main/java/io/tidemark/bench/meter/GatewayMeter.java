package io.tidemark.bench.meter;

import io.tidemark.bench.load.RegionClients;
import io.tidemark.server.runtime.ProcessReading;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads the CPU time and memory of gateways' processes. Thread-safe. */
public final class GatewayMeter {
  private final Supplier<RegionClients.Endpoint> access;
  private final List<Integer> remote;
  private final Supplier<List<Long>> pids;
  private final ProcessUsage footprint = new ProcessUsage();

  /** {@code remote} are on other machines, and report themselves. {@code pids} are on this one. */
  public GatewayMeter(
      Supplier<RegionClients.Endpoint> access, List<Integer> remote, Supplier<List<Long>> pids) {
    this.access = access;
    this.remote = remote;
    this.pids = pids;
  }

  CompletableFuture<Void> read(NodeMetrics metrics) {
    pids.get().forEach(pid -> footprint.readProc(pid, 0));
    return CompletableFuture.allOf(
        remote.stream()
            .map(
                gateway ->
                    metrics
                        .at(access.get().gatewayUrl(gateway))
                        .thenAccept(values -> enter(gateway, values)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Each gateway of a process reports all of that. */
  private void enter(int gateway, Map<String, Double> values) {
    Double cpuSeconds = values.get("process_cpu_seconds_total");
    if (cpuSeconds != null) {
      double rss = values.getOrDefault("process_resident_memory_bytes", 0.0);
      double sharing = values.getOrDefault("tidemark_gateways_in_process", 1.0);
      footprint.read(gateway, new ProcessReading(cpuSeconds / sharing, 0, rss, rss), 0);
    }
  }

  ProcessUsage footprint() {
    return footprint;
  }
}
