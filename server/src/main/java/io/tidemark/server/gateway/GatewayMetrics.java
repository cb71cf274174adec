package io.tidemark.server.gateway;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.gateway.Gateway;
import io.tidemark.host.Counter;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.operate.LimitMetrics;
import io.tidemark.server.http.operate.Metrics;
import io.tidemark.server.http.operate.ProcessMetrics;
import io.tidemark.server.limits.ClientLimits;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A gateway's {@code /metrics}. Events are counted by the nodes that take them. */
final class GatewayMetrics {
  private static final String PREFIX = "tidemark_gateway_";

  private record Reading(boolean ready, Optional<Gateway.Status> status) {}

  private final GatewayService gateway;
  private final ClientLimits limits;
  private final int gatewaysInProcess;

  /** Null until the first scrape. Like {@link #reading}, it is guarded by this object. */
  private @Nullable PrometheusRegistry registry;

  private Reading reading = new Reading(false, Optional.empty());

  GatewayMetrics(GatewayService gateway, ClientLimits limits, int gatewaysInProcess) {
    this.gateway = gateway;
    this.limits = limits;
    this.gatewaysInProcess = gatewaysInProcess;
  }

  CompletableFuture<HttpReply> scrape(HttpCall call) {
    return gateway
        .call(() -> new Reading(gateway.blocker() == null, gateway.status()))
        .thenApplyAsync(this::render, JsonExecutor.POOL);
  }

  private synchronized HttpReply render(Reading latest) {
    reading = latest;
    if (registry == null) {
      registry = new PrometheusRegistry();
      registerGauges();
      registerCounters();
      LimitMetrics.register(registry, limits);
      ProcessMetrics.register(registry);
    }
    return Metrics.text(registry);
  }

  private void registerGauges() {
    gauge(PREFIX + "ready", "1 if this gateway takes events.", () -> reading.ready() ? 1 : 0);
    gauge(PREFIX + "links", "Its connections to nodes.", of(Gateway.Status::links));
    gauge(
        PREFIX + "stamping",
        "1 if it stamps events itself, and 0 if it leaves that to its node.",
        of(status -> status.stamping() ? 1 : 0));
    gauge(
        PREFIX + "stamp_uncertainty_seconds",
        "The width of its stamps.",
        of(status -> status.stamping() ? status.stampWidthMicros() / 1e6 : Double.NaN));
    gauge(
        PREFIX + "unconfirmed_bytes",
        "Events that wait for their receipts.",
        of(Gateway.Status::unconfirmedBytes));
    gauge(
        "tidemark_gateways_in_process",
        "How many gateways share this process, and so report the same CPU time.",
        () -> gatewaysInProcess);
    if (gateway.certificateExpiry().isPresent()) {
      gauge(
          "tidemark_certificate_expiry_timestamp_seconds",
          "When this gateway's certificate ends, or its authority's if that is sooner.",
          () -> (double) gateway.certificateExpiry().orElseThrow().getEpochSecond());
    }
  }

  private void registerCounters() {
    counter(PREFIX + "batches", "Batches that producers gave it.", of(Gateway.Status::batches));
    counter(
        PREFIX + "batches_refused",
        "Batches that were refused as a whole.",
        of(Gateway.Status::batchesRefused));
    counter(
        PREFIX + "batches_unknown",
        "Batches whose link broke before their receipts came.",
        of(Gateway.Status::batchesUnknown));
    counter(
        PREFIX + "batches_redirected",
        "Batches that one node refused, and another was asked to take.",
        of(Gateway.Status::batchesRedirected));
    counter(PREFIX + "moves", "Times that it turned to another node.", of(Gateway.Status::moves));
    counter(
        "tidemark_calls_denied",
        Counter.CALLS_DENIED.help(),
        () -> (double) gateway.counters().get(Counter.CALLS_DENIED));
  }

  private DoubleSupplier of(ToDoubleFunction<Gateway.Status> figure) {
    return () -> reading.status().map(figure::applyAsDouble).orElse(0.0);
  }

  private void gauge(String name, String help, DoubleSupplier figure) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(value -> value.call(figure.getAsDouble()))
        .register(registry);
  }

  private void counter(String name, String help, DoubleSupplier figure) {
    CounterWithCallback.builder()
        .name(name + "_total")
        .help(help)
        .callback(value -> value.call(figure.getAsDouble()))
        .register(registry);
  }
}
