package io.tidemark.bench.meter;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the nodes and the generator used in the measured period. CPU, writes and memory are 0 if not
 * known.
 *
 * @param stageMs the longest that any node reported for each stage on the way to a final
 * @param rssMbByMinute of the largest node process, from the start of the run
 */
public record RunUsage(
    double cpuSeconds,
    double writtenBytes,
    double peakRssMb,
    double messages,
    double gossipBytes,
    double payloadBytes,
    double crossRegionBytes,
    double takeovers,
    double connections,
    double generatorCpuSeconds,
    Map<String, Double> stageMs,
    List<Double> rssMbByMinute,
    List<Recovery> recoveries,
    GatewayUsage gateways) {

  /** Joins the usage of two parts' nodes. */
  public RunUsage plus(RunUsage other) {
    Map<String, Double> stages = new TreeMap<>(stageMs);
    other.stageMs.forEach((stage, ms) -> stages.merge(stage, ms, Math::max));
    return new RunUsage(
        cpuSeconds + other.cpuSeconds,
        writtenBytes + other.writtenBytes,
        Math.max(peakRssMb, other.peakRssMb),
        messages + other.messages,
        gossipBytes + other.gossipBytes,
        payloadBytes + other.payloadBytes,
        crossRegionBytes + other.crossRegionBytes,
        takeovers + other.takeovers,
        Math.max(connections, other.connections),
        generatorCpuSeconds + other.generatorCpuSeconds,
        stages,
        IntStream.range(0, Math.max(rssMbByMinute.size(), other.rssMbByMinute.size()))
            .mapToObj(minute -> Math.max(rssMb(minute), other.rssMb(minute)))
            .toList(),
        Stream.concat(recoveries.stream(), other.recoveries.stream()).toList(),
        gateways.plus(other.gateways));
  }

  RunUsage with(List<Recovery> all) {
    return new RunUsage(
        cpuSeconds,
        writtenBytes,
        peakRssMb,
        messages,
        gossipBytes,
        payloadBytes,
        crossRegionBytes,
        takeovers,
        connections,
        generatorCpuSeconds,
        stageMs,
        rssMbByMinute,
        all,
        gateways);
  }

  /** Replaces all that the report divides by time or by events with NaN, which it gives as null. */
  RunUsage withUnknownRates() {
    double unknown = Double.NaN;
    return new RunUsage(
        unknown,
        unknown,
        peakRssMb,
        unknown,
        unknown,
        unknown,
        unknown,
        takeovers,
        connections,
        unknown,
        stageMs,
        rssMbByMinute,
        recoveries,
        new GatewayUsage(unknown, gateways.peakRssMb(), unknown, unknown, unknown));
  }

  public double rssMb(int minute) {
    return minute < rssMbByMinute.size() ? rssMbByMinute.get(minute) : 0;
  }
}
