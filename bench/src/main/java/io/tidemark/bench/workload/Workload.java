package io.tidemark.bench.workload;

import io.tidemark.server.runtime.ClockSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@code workloads/}, read and scaled. Times are microseconds from the start of the run.
 *
 * @param lengthMicros how long new events are sent, warm-up included
 * @param gateways 0 if producers send to nodes
 * @param zones how many each region has, or 0
 * @param settings the cluster's: those of the file, with those of the command line over them
 * @param sql the statements that are run before the load, or nothing
 */
public record Workload(
    String name,
    long seed,
    long lengthMicros,
    long warmupMicros,
    int nodes,
    int gateways,
    int zones,
    Map<String, String> settings,
    RateSchedule rate,
    List<Double> regionWeights,
    Shares shares,
    Merchants merchants,
    List<Hot> hot,
    ClockSpec.Limits clocks,
    IdStyle ids,
    KeyStyle keys,
    @Nullable Cards cards,
    String sql,
    List<WorkloadFault> faults) {

  public static final int REGIONS = 6;

  /** Stands for a {@code region} that was left out. */
  public static final int ANY_REGION = -1;

  /** What the command line may change. Null leaves the file's value. */
  public record Flags(
      @Nullable Integer nodes,
      @Nullable Double rate,
      @Nullable Double seconds,
      @Nullable Long seed,
      @Nullable Integer zones,
      @Nullable Integer gateways,
      Map<String, String> settings) {
    public static final Flags NONE = new Flags(null, null, null, null);

    public Flags(
        @Nullable Integer nodes,
        @Nullable Double rate,
        @Nullable Double seconds,
        @Nullable Long seed) {
      this(nodes, rate, seconds, seed, null, null, Map.of());
    }
  }

  public record Range(long least, long most) {
    /** The value that lies {@code share} of the way through. */
    public long atMicros(double share) {
      return least + Math.round(share * (most - least));
    }
  }

  public record Shares(
      double authorization,
      double paired,
      double refund,
      double resend,
      Range resendDelay,
      double late,
      Range lateAge,
      double invalid,
      double scored) {}

  /** The positions are those of {@code card} and {@code country} among the added fields. */
  public record Cards(int count, int cardPosition, int countryPosition) {}

  public record Merchants(int count, double zipf, int devices) {}

  public record Hot(long from, long to, int merchants, double share, int region, int devices) {
    public double shareAt(long time) {
      return time >= from && time < to ? share : 0;
    }
  }

  /** The share of ordinary events that arise in a region. */
  public double shareOf(int region) {
    return regionWeights.get(region) / regionWeights.stream().mapToDouble(w -> w).sum();
  }

  /** The nodes whose process some fault kills or pauses. */
  public Set<Integer> stoppedNodes() {
    return faults.stream()
        .filter(fault -> fault.type().stopsProcess() && !fault.ofGateways())
        .flatMap(fault -> fault.victims().stream())
        .collect(Collectors.toSet());
  }

  /** The nodes at the start, and all that are added later. */
  public int nodesEver() {
    return nodes
        + faults.stream()
            .filter(fault -> fault.type() == WorkloadFault.Type.ADD && !fault.ofGateways())
            .mapToInt(fault -> fault.victims().size())
            .sum();
  }

  /** How many machines producers send to: the gateways, if there are any, or else the nodes. */
  public int entrances() {
    return gateways > 0 ? gateways : nodes;
  }

  public int entrancesIn(int region) {
    return (entrances() - region + REGIONS - 1) / REGIONS;
  }
}
