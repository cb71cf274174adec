package io.tidemark.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.check.CheckStatistics;
import io.tidemark.bench.check.MissedPairs;
import io.tidemark.bench.meter.GatewayUsage;
import io.tidemark.bench.meter.Recovery;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FinalArrivals;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFault;
import io.tidemark.cluster.Regions;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The figures of a run. {@code docs/internals/benchmarking.md} says what each means. */
public final class BenchReport {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long MINUTE_MICROS = 60 * Micros.SECOND;
  private static final double SUSTAINED_P99_MS = 2000;
  private static final double SUSTAINED_GROWTH_MS = 100;

  private final ObjectNode out = JSON.createObjectNode();
  private final Observations seen;
  private final RunPlan plan;
  private final Workload workload;
  private final ProducerStatistics tally;
  private final WindowTimes totals;
  private final WindowTimes pairs;

  private BenchReport(RunResult outcome, Map<String, Object> flags) {
    seen = outcome.seen();
    plan = seen.plan();
    workload = plan.workload();
    tally = seen.tally();
    totals = new WindowTimes(plan, seen.totals());
    pairs = new WindowTimes(plan, seen.pairs());
    identity(flags);
    rates();
    latencies(outcome.findings());
    // A node that catches up reaches each stage late, though no final waits for it.
    if (workload.faults().isEmpty()) {
      breakdown(outcome.usage(), outcome.findings().stamps());
    }
    usage(outcome.usage());
    bytesPerEvent(outcome);
    for (int place = 0; place < workload.faults().size(); place++) {
      fault(place, outcome.usage().recoveries());
    }
    minutes(outcome.usage());
    checked(outcome.findings().counts(), outcome.findings().alerts());
    new TreeMap<>(outcome.notes())
        .forEach(
            (name, value) ->
                out.set(
                    name,
                    value instanceof Double d
                        ? out.numberNode(round(d, 1))
                        : JSON.valueToTree(value)));
    verdict();
  }

  /** Prints a table to {@code log}, then the JSON line to {@code out}. Returns the exit code. */
  public static int print(
      RunResult outcome, Map<String, Object> flags, PrintWriter out, PrintWriter log) {
    ObjectNode report = new BenchReport(outcome, flags).out;
    ReportTable.print(report, log);
    out.println(report);
    out.flush();
    return outcome.seen().failures().passed() ? 0 : 1;
  }

  private void identity(Map<String, Object> flags) {
    out.put("workload", workload.name());
    ObjectNode all = out.putObject("flags");
    all.put("nodes", workload.nodes())
        .put("rate", Math.round(workload.rate().highest()))
        .put("seed", workload.seed());
    if (workload.gateways() > 0) {
      all.put("gateways", workload.gateways());
    }
    all.put("seconds", workload.lengthMicros() / 1e6)
        .put("warmup_seconds", workload.warmupMicros() / 1e6)
        .put("linger_ms", plan.lingerMicros() / Micros.MILLI);
    new TreeMap<>(flags).forEach((name, value) -> all.set(name, JSON.valueToTree(value)));
  }

  private void rates() {
    out.put("offered_per_s", Math.round(tally.offered / plan.measuredSeconds()));
    out.put("saved_per_s", Math.round(tally.saved / plan.measuredSeconds()));
    out.put("shed", tally.shed);
    refusals("refused", code -> tally.refused[code]);
  }

  private void refusals(String name, IntToLongFunction byCode) {
    ObjectNode refused = out.putObject(name);
    Arrays.stream(Refusal.values())
        .filter(code -> byCode.applyAsLong(code.ordinal()) > 0)
        .forEach(code -> refused.put(code.code(), byCode.applyAsLong(code.ordinal())));
  }

  private void hotAndOtherMerchants() {
    Histogram others = tally.ack();
    others.subtract(tally.hotAck);
    put(out, "hot_ack_ms", Latency.of(tally.hotAck));
    put(out, "other_ack_ms", Latency.of(others));
    refusals("hot_refused", code -> tally.hotRefused[code]);
    refusals("other_refused", code -> tally.refused[code] - tally.hotRefused[code]);
  }

  private void slowWindowsAndMissedPairs(MissedPairs missed) {
    out.putObject("windows_over_1s")
        .put("totals", LongStream.of(totals.measured()).filter(t -> t > Micros.SECOND).count())
        .put("pairs", LongStream.of(pairs.measured()).filter(t -> t > Micros.SECOND).count())
        .put("of", totals.measured().length);
    out.putObject("missed_pairs")
        .put("count", missed.missed())
        .put("of", missed.arose())
        .put("share", round((double) missed.missed() / missed.arose(), 5));
  }

  private void latencies(CheckStatistics findings) {
    put(out, "ack_ms", Latency.of(tally.ack()));
    put(out, "totals_final_ms", Latency.of(totals.measured()));
    put(out, "pairs_final_ms", Latency.of(pairs.measured()));
    slowWindowsAndMissedPairs(findings.missedPairs());
    alertLatencies();
    put(out, "authorization_final_ms", Latency.of(findings.authorizationFinal()));
    put(out, "provisional_ms", Latency.of(findings.provisional()));
    if (workload.shares().scored() > 0) {
      put(out, "fresh_read_ms", Latency.of(tally.freshRead));
      put(out, "in_fresh_read_ms", Latency.of(tally.inFreshRead));
      out.put(
          "fresh_reads_per_s",
          Math.round(tally.freshRead.getTotalCount() / plan.measuredSeconds()));
      out.put("fresh_reads_failed", tally.failedFreshRead.getTotalCount());
    }
    put(out, "stamp_width_ms", Latency.of(findings.stamps().widths()));
    ObjectNode byRegion = out.putObject("ack_ms_by_region");
    for (int region = 0; region < Workload.REGIONS; region++) {
      put(byRegion, Regions.STANDARD.names().get(region), Latency.of(tally.ackByRegion[region]));
    }
    if (!workload.hot().isEmpty()) {
      hotAndOtherMerchants();
      byHeat(out.putObject("partitions_without_hot_key"), FinalArrivals.Arrival::lastCold);
      byHeat(out.putObject("partitions_with_hot_key"), FinalArrivals.Arrival::lastHot);
    }
  }

  /** Where the windows of several views end together, the last of them counts. */
  private void alertLatencies() {
    Map<Long, Long> slowestByEnd = new HashMap<>();
    ObjectNode byView = JSON.createObjectNode();
    for (ReceivedAlerts.Followed view : seen.alerts().views()) {
      LongStream.Builder waits = LongStream.builder();
      for (long end : view.ends(plan.measuredFromMicros(), plan).toArray()) {
        long arrived =
            seen.alerts()
                .complete(view.name(), end)
                .map(window -> window.arrival().lastMicros())
                .orElse(plan.deadlineMicros());
        waits.add(arrived - end);
        slowestByEnd.merge(end, arrived - end, Math::max);
      }
      put(byView, view.name(), Latency.of(waits.build().toArray()));
    }
    put(
        out,
        "alert_final_ms",
        Latency.of(slowestByEnd.values().stream().mapToLong(Long::longValue).toArray()));
    if (!byView.isEmpty()) {
      out.set("alert_final_ms_by_view", byView);
    }
  }

  private void byHeat(ObjectNode into, ToLongFunction<FinalArrivals.Arrival> time) {
    put(
        into,
        "totals_final_ms",
        Latency.of(totals.ending(plan.measuredFromMicros(), plan.endMicros(), time)));
    put(
        into,
        "pairs_final_ms",
        Latency.of(pairs.ending(plan.measuredFromMicros(), plan.endMicros(), time)));
  }

  /** The usual window's wait: for the slowest clock, for a save, and for all that follows. */
  private void breakdown(RunUsage usage, CheckStatistics.Stamps stamps) {
    double clock =
        Double.isNaN(stamps.slowestClock()) ? 0 : Latency.ms((long) stamps.slowestClock());
    double grace = Latency.ms(plan.settings().graceMicros());
    ObjectNode parts = out.putObject("totals_breakdown_ms").put("clock", clock).put("grace", grace);
    double usual = Objects.requireNonNullElse(Latency.of(totals.measured()).p50(), Double.NaN);
    Breakdown.parts(clock + grace, usage.stageMs(), usual)
        .forEach((part, ms) -> parts.put(part, round(ms, 1)));
  }

  private void gateways(GatewayUsage usage) {
    out.putObject("gateways")
        .put("cpu_s_per_million", round(known(usage.cpuSeconds()) / tally.saved * 1e6, 3))
        .put("cpu_cores", round(known(usage.cpuSeconds()) / plan.measuredSeconds(), 2))
        .put("peak_rss_mb", round(known(usage.peakRssMb()), 0))
        .put("restamped_share", round(usage.restamped() / usage.events(), 5))
        .put("expired_waits_per_s", round(usage.expiredWaits() / plan.measuredSeconds(), 1));
  }

  private void usage(RunUsage usage) {
    double nodeSeconds = workload.nodes() * plan.measuredSeconds();
    double cpuSeconds = known(usage.cpuSeconds()) + usage.gateways().cpuSeconds();
    out.put("cpu_s_per_million", round(cpuSeconds / tally.saved * 1e6, 3));
    out.put("cpu_cores", round(cpuSeconds / plan.measuredSeconds(), 2));
    if (workload.gateways() > 0) {
      gateways(usage.gateways());
    }
    out.put("peak_rss_mb", round(known(usage.peakRssMb()), 0));
    out.put("messages_per_node_s", round(usage.messages() / nodeSeconds, 1));
    out.put("connections_per_node", round(usage.connections(), 0));
    out.put("gossip_bytes_per_node_s", round(usage.gossipBytes() / nodeSeconds, 0));
    out.put("payload_bytes_per_node_s", round(usage.payloadBytes() / nodeSeconds, 0));
    out.put("takeovers", Math.round(usage.takeovers()));
    out.put("generator_cpu_cores", round(usage.generatorCpuSeconds() / plan.measuredSeconds(), 2));
    put(out, "generator_lateness_ms", Latency.of(tally.lateness));
  }

  /**
   * Bytes sent and written are those of the measured period, and bytes at rest of the whole run.
   */
  private void bytesPerEvent(RunResult outcome) {
    RunUsage usage = outcome.usage();
    double sent = usage.gossipBytes() + usage.payloadBytes();
    out.put("network_bytes_per_event", round(sent / tally.saved, 1));
    out.put("cross_region_bytes_per_event", round(usage.crossRegionBytes() / tally.saved, 1));
    out.put("written_bytes_per_event", round(known(usage.writtenBytes()) / tally.saved, 1));
    out.put(
        "disk_bytes_per_event",
        round(outcome.diskBytes() / outcome.findings().counts().events(), 1));
    out.put(
        "cold_bytes_per_event",
        round(outcome.coldBytes() / outcome.findings().counts().events(), 1));
  }

  private void fault(int place, List<Recovery> recoveries) {
    WorkloadFault fault = workload.faults().get(place);
    ObjectNode into = out.withArrayProperty("faults").addObject();
    long from = plan.startMicros() + fault.at() - Micros.SECOND - 1;
    long to = plan.startMicros() + fault.endMicros() + 10 * Micros.SECOND;
    into.put("do", fault.type().label())
        .put("at", fault.at() / 1e6)
        .put("for", (fault.endMicros() - fault.at()) / 1e6);
    if (fault.ofGateways()) {
      into.put("tier", "gateways");
    }
    into.put("slowest_window_ms", Latency.of(totals.ending(from, to)).max());
    into.put("slowest_pairs_ms", Latency.of(pairs.ending(from, to)).max());
    into.set("victims", JSON.valueToTree(fault.victims()));
    for (int node : fault.victims()) {
      recoveries.stream()
          .filter(one -> one.fault() == place && one.node() == node)
          .forEach(
              one -> {
                into.withArrayProperty("current_after_s").add(round(one.currentSeconds(), 1));
                into.withArrayProperty("whole_after_s").add(round(one.wholeSeconds(), 1));
              });
    }
  }

  private void minutes(RunUsage usage) {
    for (int minute = 0;
        workload.lengthMicros() >= 3 * MINUTE_MICROS
            && minute * MINUTE_MICROS < workload.lengthMicros();
        minute++) {
      long from = plan.startMicros() + minute * MINUTE_MICROS;
      Latency times =
          Latency.of(
              totals.ending(Math.max(from, plan.measuredFromMicros()), from + MINUTE_MICROS));
      ArrayNode rows = out.withArrayProperty("minutes");
      rows.addObject()
          .put("minute", minute)
          .put("totals_p50_ms", times.p50())
          .put("totals_max_ms", times.max())
          .put("rss_mb", round(known(usage.rssMb(minute)), 0));
    }
  }

  private void checked(CheckStatistics.Counts counts, CheckStatistics.Alerts alerts) {
    out.put("alerts", alerts.received());
    out.putObject("checked")
        .put("events", counts.events())
        .put("results", counts.results())
        .put("possible_pairs", counts.possiblePairs())
        .put("events_against_true_time", counts.eventsWithTruth())
        .put("true_pairs", counts.truePairs())
        .put("view_keys", alerts.keys())
        .put("alerts", alerts.checked());
    out.put(
        "possible_per_true_pair",
        round((double) counts.possibleWithTruth() / counts.truePairs(), 2));
    out.put(
        "certain_per_true_pair", round((double) counts.certainWithTruth() / counts.truePairs(), 3));
    out.put("straddling_share", round((double) counts.straddling() / counts.events(), 4));
    out.put(
        "outside_true_window_share",
        round((double) counts.misfiled() / counts.eventsWithTruth(), 4));
  }

  private void verdict() {
    Double p99 = Latency.of(totals.measured()).p99();
    out.put("lag_growth_ms", round(totals.growth(), 1));
    out.put(
        "sustained",
        seen.failures().passed()
            && p99 != null
            && p99 < SUSTAINED_P99_MS
            && totals.growth() <= SUSTAINED_GROWTH_MS
            && keptUp());
    Arrays.stream(FailureKind.values())
        .forEach(failure -> out.put(failure.label(), seen.failures().count(failure)));
    out.put("passed", seen.failures().passed());
    out.set("failures", JSON.valueToTree(seen.failures().examples()));
  }

  /** Receipts kept pace, so no backlog grew in front of the nodes either. */
  private boolean keptUp() {
    Workload.Shares shares = workload.shares();
    return tally.saved >= 0.98 * tally.offered * (1 - shares.invalid() - shares.late());
  }

  private static void put(ObjectNode into, String name, Latency latency) {
    into.set(name, JSON.valueToTree(latency));
  }

  private static double known(double reading) {
    return reading == 0 ? Double.NaN : reading;
  }

  /** Null for what is not known. */
  private static @Nullable BigDecimal round(double value, int digits) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(digits, RoundingMode.HALF_UP)
        : null;
  }
}
