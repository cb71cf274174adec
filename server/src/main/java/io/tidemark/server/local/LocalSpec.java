package io.tidemark.server.local;

import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.SetupException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What {@link LocalCluster#start} is asked for. What is not set stays as it was on a restart. */
public final class LocalSpec {
  final Path dir;
  int nodes;
  int zones;
  int perProcess;
  Set<Integer> alone = Set.of();
  int port;
  Map<String, String> settings = Map.of();
  @Nullable Boolean wan;
  boolean secure;
  @Nullable List<ClockSpec> clocks;
  boolean detached;
  @Nullable Integer gateways;
  int gatewaysPerProcess;
  @Nullable List<ClockSpec> gatewayClocks;
  IntFunction<Object> gatewayGroup = gateway -> true;

  public LocalSpec(Path dir) {
    this.dir = dir;
  }

  /** Node {@code i} is in region {@code i mod 6}. */
  public LocalSpec nodes(int count) {
    nodes = within("--nodes", count, 1, 4_000);
    return this;
  }

  /** Each region's nodes take so many zones in turn. With 0 they have none. */
  public LocalSpec zones(int count) {
    zones = within("--zones", count, 0, Cluster.MAX_STANDARD_ZONES);
    return this;
  }

  public LocalSpec perProcess(int count) {
    perProcess = within("--per-process", count, 1, 4_000);
    return this;
  }

  /** These get a process each, so that they can be killed or paused without the others. */
  public LocalSpec alone(Set<Integer> victims) {
    alone = Set.copyOf(victims);
    return this;
  }

  /** Clients use this port and those after it, then peers the next. By default, any free ones. */
  public LocalSpec port(int first) {
    port = within("--port", first, 1, 65_534);
    return this;
  }

  public LocalSpec settings(Map<String, String> overrides) {
    settings = overrides;
    return this;
  }

  public LocalSpec wan(boolean delayed) {
    wan = delayed;
    return this;
  }

  /** TLS and tokens. */
  public LocalSpec secure(boolean secured) {
    secure = secured;
    return this;
  }

  /** One for each node. By default, {@link ClockSpec#standard}. */
  public LocalSpec clocks(List<ClockSpec> perNode) {
    clocks = List.copyOf(perNode);
    return this;
  }

  /** Gateway {@code i} is in the region of node {@code i mod 6}. Their ports follow the nodes'. */
  public LocalSpec gateways(int count) {
    gateways = within("--gateways", count, 0, 10_000);
    return this;
  }

  /** By default 1, or 50 if there are over 12. */
  public LocalSpec gatewaysPerProcess(int count) {
    gatewaysPerProcess = within("--gateways-per-process", count, 1, 10_000);
    return this;
  }

  /** One for each gateway. By default, {@link ClockSpec#standard}. */
  public LocalSpec gatewayClocks(List<ClockSpec> perGateway) {
    gatewayClocks = List.copyOf(perGateway);
    return this;
  }

  /** Only gateways for which this gives equal values share a process. */
  public LocalSpec gatewayGroups(IntFunction<Object> groupOf) {
    gatewayGroup = groupOf;
    return this;
  }

  /** Whether the nodes outlive this process. */
  public LocalSpec detached(boolean outlive) {
    detached = outlive;
    return this;
  }

  private static int within(String option, int value, int least, int most) {
    if (value < least || value > most) {
      throw new SetupException(
          option + " is " + value + "; it must be from " + least + " to " + most + ".");
    }
    return value;
  }

  /** The {@code pace} at which this machine can carry so many nodes' messages and syncs. */
  public static int usualPace(int nodes) {
    return nodes <= 24
        ? 1
        : Math.min(10, 1 + nodes / (3 * Runtime.getRuntime().availableProcessors()));
  }
}
