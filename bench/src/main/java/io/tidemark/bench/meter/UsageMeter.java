package io.tidemark.bench.meter;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.load.RegionClients;
import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.host.Counter;
import io.tidemark.server.runtime.ProcessReading;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what some nodes use, at both ends of the measured period and now and then between. */
public final class UsageMeter {
  private static final long BETWEEN_READINGS_MICROS = 10 * Micros.SECOND;
  private static final long MINUTE_MICROS = 60 * Micros.SECOND;

  /** A node's gauge with such a name becomes a line in the breakdown of time to final. */
  private static final Pattern STAGE_GAUGE = Pattern.compile("tidemark_stage_(\\w+)_seconds");

  private final RunPlan plan;
  private final NodeMetrics metrics;
  private final RecoveryMeter recoveries;
  private final GatewayMeter gateways;
  private final List<Integer> nodes;
  private final @Nullable Supplier<List<Long>> pids;
  private final ProcessUsage footprint = new ProcessUsage();
  private final CounterIncrease generatorCpu = new CounterIncrease();
  private final Map<Counter, CounterIncrease> counters = new EnumMap<>(Counter.class);
  private final Map<String, Double> stageMs = new TreeMap<>();
  private final FutureTask<RunUsage> usage = new FutureTask<>(this::measure);
  private double connections;

  /**
   * Starts at once.
   *
   * @param pids the nodes' processes; null if they are on other machines, and must report
   *     themselves
   */
  public UsageMeter(
      RunPlan plan,
      Supplier<RegionClients.Endpoint> access,
      List<Integer> nodes,
      @Nullable Supplier<List<Long>> pids,
      GatewayMeter gateways) {
    this.gateways = gateways;
    this.plan = plan;
    this.nodes = nodes;
    this.pids = pids;
    metrics = new NodeMetrics(access);
    recoveries = new RecoveryMeter(plan, nodes, metrics::of);
    Arrays.stream(Counter.values())
        .forEach(counter -> counters.put(counter, new CounterIncrease()));
    Thread thread = new Thread(usage, "meter");
    thread.setDaemon(true);
    thread.start();
  }

  /** Saves what these nodes have counted. Call it shortly before they are killed. */
  public CompletableFuture<Void> read(List<Integer> which) {
    if (pids != null) {
      pids.get().forEach(pid -> footprint.readProc(pid, minute()));
    }
    return CompletableFuture.allOf(
        Stream.concat(
                which.stream()
                    .map(node -> metrics.of(node).thenAccept(values -> enter(node, values))),
                Stream.of(gateways.read(metrics)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Call it after the drain, while the nodes still run. */
  public RunUsage finish(FailureLog failures) throws InterruptedException {
    try {
      RunUsage measured = usage.get().with(recoveries.await());
      read(nodes).join();
      failures.add(
          FailureKind.DISAGREEMENTS,
          (long) total(Counter.DIGEST_MISMATCHES),
          () -> "owners reported that their digests differed");
      return measured;
    } catch (ExecutionException e) {
      throw new IllegalStateException("The nodes' usage could not be read.", e.getCause());
    }
  }

  /** The first reading only warms up the code that answers it, so the next does not wait for it. */
  private RunUsage measure() throws InterruptedException {
    read(nodes)
        .completeOnTimeout(
            null, plan.measuredFromMicros() - WallClock.nowMicros(), TimeUnit.MICROSECONDS)
        .join();
    forgetConnections();
    WallClock.sleepUntil(plan.measuredFromMicros());
    long fromMicros = WallClock.nowMicros();
    readEverything();
    zero();
    for (long next = plan.measuredFromMicros() + BETWEEN_READINGS_MICROS;
        next < plan.endMicros();
        next += BETWEEN_READINGS_MICROS) {
      WallClock.sleepUntil(next);
      read(nodes);
    }
    WallClock.sleepUntil(plan.endMicros());
    long spanMicros = WallClock.nowMicros() - fromMicros;
    readEverything();
    // A part that starts late has missed the first reading, and would report far too little.
    boolean coversPeriod = 2 * spanMicros >= plan.endMicros() - plan.measuredFromMicros();
    return coversPeriod ? snapshot() : snapshot().withUnknownRates();
  }

  private void readEverything() {
    generatorCpu.read(
        0,
        ProcessHandle.current()
            .info()
            .totalCpuDuration()
            .map(time -> time.toNanos() / 1e9)
            .orElse(0.0));
    read(nodes).join();
  }

  private synchronized void enter(int node, Map<String, Double> values) {
    counters.forEach(
        (counter, growth) -> {
          Double value =
              values.get("tidemark_" + counter.name().toLowerCase(Locale.ROOT) + "_total");
          if (value != null) {
            growth.read(node, value);
          }
        });
    connections = Math.max(connections, values.getOrDefault("tidemark_peer_connections", 0.0));
    values.forEach(
        (name, seconds) -> {
          Matcher stage = STAGE_GAUGE.matcher(name);
          if (stage.matches() && !seconds.isNaN()) {
            stageMs.merge(stage.group(1), 1000 * seconds, Math::max);
          }
        });
    if (pids == null && values.containsKey("process_cpu_seconds_total")) {
      double rss = values.getOrDefault("process_resident_memory_bytes", 0.0);
      double written = values.getOrDefault("process_io_storage_written_bytes_total", 0.0);
      footprint.read(
          node,
          new ProcessReading(values.get("process_cpu_seconds_total"), written, rss, rss),
          minute());
    }
  }

  /**
   * The first reading is from before the measured period, when start-up's stand-ins are still open.
   */
  private synchronized void forgetConnections() {
    connections = 0;
  }

  private synchronized void zero() {
    footprint.zeroCounts();
    gateways.footprint().zeroCounts();
    generatorCpu.zero();
    stageMs.clear();
    List.of(
            Counter.MESSAGES_SENT,
            Counter.GOSSIP_BYTES_SENT,
            Counter.PAYLOAD_BYTES_SENT,
            Counter.CROSS_REGION_BYTES_SENT,
            Counter.LANE_TAKEOVERS,
            Counter.GATEWAY_EVENTS,
            Counter.GATEWAY_EVENTS_RESTAMPED,
            Counter.GATEWAY_WAITS_EXPIRED)
        .forEach(counter -> requireNonNull(counters.get(counter)).zero());
  }

  private synchronized RunUsage snapshot() {
    return new RunUsage(
        footprint.cpuSeconds(),
        footprint.writtenBytes(),
        footprint.peakRssMb(),
        total(Counter.MESSAGES_SENT),
        total(Counter.GOSSIP_BYTES_SENT),
        total(Counter.PAYLOAD_BYTES_SENT),
        total(Counter.CROSS_REGION_BYTES_SENT),
        total(Counter.LANE_TAKEOVERS),
        connections,
        generatorCpu.total(),
        new TreeMap<>(stageMs),
        footprint.rssMbByMinute(),
        List.of(),
        new GatewayUsage(
            gateways.footprint().cpuSeconds(),
            gateways.footprint().peakRssMb(),
            total(Counter.GATEWAY_EVENTS),
            total(Counter.GATEWAY_EVENTS_RESTAMPED),
            total(Counter.GATEWAY_WAITS_EXPIRED)));
  }

  private synchronized double total(Counter counter) {
    return requireNonNull(counters.get(counter)).total();
  }

  private int minute() {
    return (int)
        (Math.max(0, Math.min(WallClock.nowMicros(), plan.endMicros() - 1) - plan.startMicros())
            / MINUTE_MICROS);
  }
}
