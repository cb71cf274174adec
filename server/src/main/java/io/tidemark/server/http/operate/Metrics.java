package io.tidemark.server.http.operate;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.Trouble;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Latency;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Milestone;
import io.tidemark.liveview.ViewOwner;
import io.tidemark.node.NodeStatus;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.SystemTime;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.survey.Symptom;
import io.tidemark.time.Micros;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code /metrics}. Each node has its own registry, because many may share a process. */
public final class Metrics {
  private static final String PREFIX = "tidemark_";

  private final NodeContext node;
  private final EngineGateway engine;
  private final TimeToFinal timeToFinal;
  private final long startedNanos = System.nanoTime();

  /** Null until the first scrape. Like {@link #status}, it is guarded by this object. */
  private @Nullable PrometheusRegistry registry;

  @SuppressWarnings("NullAway.Init") // Each scrape sets it before any gauge is read.
  private NodeStatus status;

  private volatile ViewOwner.Load viewLoad = new ViewOwner.Load(Map.of(), 0, List.of());

  /** Read in one pass before the slow rendering, so that the counts of one scrape fit together. */
  private final long[] counts = new long[Counter.values().length];

  public Metrics(NodeContext node, EngineGateway engine, TimeToFinal timeToFinal) {
    this.node = node;
    this.engine = engine;
    this.timeToFinal = timeToFinal;
  }

  public CompletableFuture<HttpReply> scrape(HttpCall call) {
    return engine
        .call(
            service -> {
              timeToFinal.watch();
              viewLoad = service.viewLoad();
              return service.status();
            })
        .thenApplyAsync(this::render, JsonExecutor.POOL);
  }

  private synchronized HttpReply render(NodeStatus latest) {
    status = latest;
    for (Counter counter : Counter.values()) {
      counts[counter.ordinal()] = engine.counters().get(counter);
    }
    if (registry == null) {
      registry = new PrometheusRegistry();
      registry.register(timeToFinal.histogram());
      registerCounters(engine.counters());
      registerGauges();
      registerMemory();
      registerLatencies();
      registerMachine();
      LimitMetrics.register(registry, node.limits());
      ProcessMetrics.register(registry);
    }
    return text(registry);
  }

  /** For a gateway's registry too. */
  public static HttpReply text(PrometheusRegistry registry) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return HttpReply.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private void registerCounters(Counters counters) {
    for (Counter counter : Counter.values()) {
      CounterWithCallback.builder()
          .name(PREFIX + counter.name().toLowerCase(Locale.ROOT) + "_total")
          .help(counter.help())
          .callback(value -> value.call(counts[counter.ordinal()]))
          .register(registry);
    }
    CounterWithCallback.builder()
        .name(PREFIX + "events_refused_total")
        .help("Copies that this node refused, by the code on their receipts.")
        .labelNames("code")
        .callback(
            value -> {
              for (Refusal refusal : Refusal.values()) {
                value.call(counters.get(refusal), refusal.code());
              }
            })
        .register(registry);
  }

  /** They count from the first scrape, so a node that nobody watches pays nothing. */
  private void registerLatencies() {
    Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
    for (Latency latency : Latency.values()) {
      histograms.put(
          latency,
          Histogram.builder()
              .name(PREFIX + latency.name().toLowerCase(Locale.ROOT) + "_seconds")
              .help(latency.help())
              .classicOnly()
              .classicUpperBounds(.001, .003, .01, .03, .06, .1, .125, .15, .2, .3, .5, 1, 3, 10)
              .withoutExemplars()
              .register(registry));
    }
    engine
        .counters()
        .watchLatencies(
            (latency, micros) -> requireNonNull(histograms.get(latency)).observe(seconds(micros)));
  }

  private void registerMachine() {
    gauge("disk_free_bytes", "The room that is left for this node's data.", s -> freeBytes());
    if (node.certificateExpiry().isPresent()) {
      gauge(
          "certificate_expiry_timestamp_seconds",
          "When this node's certificate ends, or its authority's if that is sooner.",
          s -> (double) node.certificateExpiry().orElseThrow().getEpochSecond());
    }
  }

  private double freeBytes() {
    try {
      return (double) node.host().disk().freeBytes();
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  private void registerMemory() {
    gauge(
        "memory_budget_bytes",
        "All the memory that this node may fill.",
        s -> node.host().memory().totalBytes());
    GaugeWithCallback.builder()
        .name(PREFIX + "memory_held_bytes")
        .help("What this node holds of its budget.")
        .labelNames("use")
        .callback(
            value -> {
              for (MemoryBudget.Use use : MemoryBudget.Use.values()) {
                value.call(
                    (double) node.host().memory().heldBytes(use),
                    use.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }

  private void registerGauges() {
    gauge("ready", "1 if this node takes events and its lanes vote.", s -> s.ready() ? 1 : 0);
    gauge(
        "whole",
        "1 if this node is ready, and has all the history that it should hold.",
        s -> s.whole() ? 1 : 0);
    gauge(
        "missing_copies",
        "Lanes and partitions of which this node lacks history that it should hold.",
        s -> s.copies().missing().size());
    gauge(
        "replicas",
        "How many holders each lane should have.",
        s -> engine.layout().holdersPerLane());
    gauge("partitions", "How many partitions there are.", s -> engine.layout().partitions());
    gauge(
        "members_version",
        "Changes to the members that this node knows of.",
        s -> s.copies().layoutVersion());
    registerCopies();
    labelled(
        "trouble",
        "1 for the kind of trouble that this node is in, even if all nodes are.",
        "kind",
        value ->
            Stream.of(Trouble.values())
                .filter(kind -> kind != Trouble.NONE)
                .forEach(kind -> value.call(kind == status.trouble() ? 1 : 0, kind.label())));
    gauge(
        "usual_wait_seconds",
        "The upper quartile of the waits of this node's incoming feeds, plus that of its journal's writes.",
        s -> seconds(s.usualWaitMicros()));
    gauge(
        "impaired",
        "1 if other nodes do this one's work, because it is in trouble and they are not.",
        s -> s.impaired().containsKey(s.node()) ? 1 : 0);
    gauge(
        "spared",
        "1 if this node is impaired so mildly that it takes events, which is routine.",
        s -> s.copies().has(Symptom.Kind.SLUGGISH) ? 1 : 0);
    gauge(
        "cold_lag_seconds",
        "How long the oldest history on this disk has been waiting for the cold store. 0 without one.",
        s -> seconds(s.cold().map(ColdStatus::lagMicros).orElse(0L)));
    gauge(
        "cold_failing",
        "1 if this node's last attempt to upload some series, or to check it in the cold store, has failed.",
        s -> s.cold().filter(cold -> !cold.problems().isEmpty()).isPresent() ? 1 : 0);
    gauge(
        "incomplete_until_timestamp_seconds",
        "The end of the last window that an accepted loss has left incomplete, which may lie ahead. 0 if there is none.",
        s ->
            seconds(
                s.incomplete().stream().mapToLong(IncompleteSpan::untilMicros).max().orElse(0)));
    gauge(
        "owner_caught_up", "1 if this node answers for its keys.", s -> s.ownerCaughtUp() ? 1 : 0);
    gauge(
        "clock_trusted", "1 if this node stamps by its own clock.", s -> s.clockTrusted() ? 1 : 0);
    gauge(
        "clock_jump_seconds",
        "How far ahead most clocks have jumped, while that is too far to be believed. Otherwise 0.",
        s -> seconds(s.clockJumpMicros()));
    gauge(
        "clock_uncertainty_seconds",
        "The width of the interval that this node's clock gives.",
        s -> s.clock() == null ? Double.NaN : seconds(s.clock().uncertainty()));
    gauge(
        "stamp_uncertainty_seconds",
        "The width of this node's stamps, after its peers' clocks have narrowed its own.",
        s -> s.narrowed() == null ? Double.NaN : seconds(s.narrowed().uncertainty()));
    gauge(
        "frontier_lag_seconds",
        "How far the cluster's frontier, as known here, is behind the present. Until this node knows both, the time since it started.",
        s ->
            EngineGateway.isKnown(s.frontier()) && EngineGateway.isKnown(s.nowMicros())
                ? seconds(s.nowMicros() - s.frontier())
                : uptimeSeconds());
    labelled(
        "view_lag_seconds",
        "How far this owner's slowest share of a view is behind the frontier.",
        "view",
        value -> viewLoad.lagMicros().forEach((name, lag) -> value.call(seconds(lag), name)));
    gauge("view_disk_bytes", "What views take of this node's disk.", s -> viewLoad.diskBytes());
    gauge("uptime_seconds", "The time since this node started.", s -> uptimeSeconds());
    gauge(
        "lanes_led",
        "Lanes that this node leads. More than 1 means that it stands in for another node.",
        s -> s.copies().lanes().stream().filter(ReplicaStatus.HeldLane::leads).count());
    gauge("holds", "Holds that producers have placed on this node.", s -> s.holds().size());
    gauge("peer_connections", "Open connections to other nodes.", s -> node.peerConnections());
    for (Milestone milestone : Milestone.values()) {
      gauge(
          "stage_" + milestone.name().toLowerCase(Locale.ROOT) + "_seconds",
          "The usual time from a window's end, by this machine's clock, until "
              + milestone.help()
              + ".",
          s -> usualDelay(milestone));
    }
  }

  /** Summed over all nodes, these show which failure would stall finals: see {@code alerts.yml}. */
  private void registerCopies() {
    labelled(
        "lane_votes",
        "1 for each open lane in which this node votes.",
        "lane",
        value ->
            status.copies().lanes().stream()
                .filter(
                    copy ->
                        copy.votes() && engine.layout().state(copy.lane()) == MemberState.ACTIVE)
                .forEach(copy -> value.call(1, engine.name(copy.lane()))));
    labelled(
        "partition_owned",
        "1 for each partition whose finals this node gives.",
        "partition",
        value ->
            status.copies().partitions().forEach(partition -> value.call(1, partition.toString())));
    labelled(
        "lane_entries_unavailable",
        "For each lane that this node holds, the entries that some finals wait for and that no running node has.",
        "lane",
        value ->
            status
                .copies()
                .lanes()
                .forEach(
                    copy -> value.call(unavailableEntries(copy.lane()), engine.name(copy.lane()))));
    labelled(
        "members",
        "Nodes in each state, as known here.",
        "state",
        value ->
            Stream.of(MemberState.values())
                .forEach(
                    state ->
                        value.call(
                            engine.layout().nodes(state).length, MembersReport.label(state))));
  }

  private long unavailableEntries(int lane) {
    return status.unavailableEntries().stream()
        .filter(one -> one.lane() == lane)
        .mapToLong(one -> one.entries().upTo() - one.entries().after())
        .sum();
  }

  private void labelled(
      String name, String help, String label, Consumer<GaugeWithCallback.Callback> values) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .callback(values)
        .register(registry);
  }

  private void gauge(String name, String help, ToDoubleFunction<NodeStatus> reading) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(value -> value.call(reading.applyAsDouble(status)))
        .register(registry);
  }

  private double uptimeSeconds() {
    return (System.nanoTime() - startedNanos) / 1e9;
  }

  private double usualDelay(Milestone milestone) {
    OptionalLong delay =
        engine
            .counters()
            .milestones()
            .usualDelay(milestone, SystemTime.micros() - node.host().loop().nowMicros());
    return delay.isPresent() ? seconds(delay.getAsLong()) : Double.NaN;
  }

  private static double seconds(long micros) {
    return (double) micros / Micros.SECOND;
  }
}
