package io.tidemark.server.http.operate;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.limits.Resource;
import java.util.Map;
import java.util.function.Supplier;

/** What clients hold and were refused. Nodes that share a process each report all of it. */
public final class LimitMetrics {
  private LimitMetrics() {}

  public static void register(PrometheusRegistry registry, ClientLimits limits) {
    GaugeWithCallback.builder()
        .name("tidemark_client_limit")
        .help("How much of a resource all clients may hold. One token may hold three quarters.")
        .labelNames("resource")
        .callback(
            value -> {
              for (Resource resource : Resource.values()) {
                value.call(limits.capacity().total(resource), resource.label());
              }
            })
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidemark_client_usage")
        .help("How much of a resource a token's clients hold.")
        .labelNames("resource", "token")
        .callback(
            value ->
                limits
                    .usage()
                    .held()
                    .forEach((by, held) -> value.call(held, by.resource().label(), by.token())))
        .register(registry);
    counter(
        registry,
        "tidemark_client_refusals_total",
        "Requests and connections that were refused for lack of a resource.",
        () -> limits.usage().refusals());
    counter(
        registry,
        "tidemark_client_evictions_total",
        "Connections that were closed to free a resource for another.",
        () -> limits.usage().evictions());
    CounterWithCallback.builder()
        .name("tidemark_client_timeouts_total")
        .help("Connections that were closed for missing a deadline, by what was awaited.")
        .labelNames("awaited")
        .callback(
            value ->
                limits.usage().timeouts().forEach((wait, count) -> value.call(count, wait.label())))
        .register(registry);
  }

  private static void counter(
      PrometheusRegistry registry,
      String name,
      String help,
      Supplier<Map<ClientLimits.Label, Long>> counts) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("resource", "token")
        .callback(
            value ->
                counts
                    .get()
                    .forEach((by, count) -> value.call(count, by.resource().label(), by.token())))
        .register(registry);
  }
}
