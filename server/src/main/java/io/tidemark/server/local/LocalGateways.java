package io.tidemark.server.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.server.launch.GatewayProcess;
import io.tidemark.server.local.NodesFile.Row;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gateways of a {@link LocalCluster}, by their places in its {@code gateways.toml}. What is
 * done to one is done to all that share its process. Any thread may call it.
 */
public final class LocalGateways {
  /** Nodes' processes have lower numbers. */
  private static final int FIRST_PROCESS = 100_000;

  private static final int MOST_ALONE = 12;
  private static final int USUAL_PER_PROCESS = 50;
  private static final Duration READY_LIMIT = Duration.ofMinutes(2);

  private final LocalCluster local;
  private final NodeProcesses processes;
  private final Path clusterFile;
  private final NodesFile rows;
  private volatile List<GatewayEntry> entries;
  private @Nullable NodeCalls calls;

  LocalGateways(LocalCluster local, Path dir, NodeProcesses processes) {
    this.local = local;
    this.processes = processes;
    clusterFile = dir.resolve(ClusterFile.NAME);
    rows = new NodesFile(dir, "gateways.json");
    entries = GatewaysFile.read(clusterFile);
  }

  /** Starts those that the spec asks for, or else those that the folder has had. */
  void start(LocalSpec spec) {
    int count = requireNonNullElse(spec.gateways, entries.size());
    if (count == 0 && entries.isEmpty()) {
      return;
    }
    rows.update(
        before -> {
          entries = describe(spec, count);
          GatewaysFile.write(clusterFile, entries);
          SecurityConfig security = local.file().security();
          if (security != null) {
            CertificateAuthority.issueMissing(security, entries);
          }
          return launch(group(spec), process -> true);
        });
  }

  private List<GatewayEntry> describe(LocalSpec spec, int count) {
    boolean keepsPorts =
        count <= entries.size()
            && (spec.port == 0
                || entries.get(0).client().port() == spec.port + 2 * local.file().cluster().size());
    int first =
        keepsPorts
            ? 0
            : spec.port == 0 ? Ports.findFree(count) : spec.port + 2 * local.cluster().size();
    List<ClockSpec> clocks =
        spec.gatewayClocks != null ? spec.gatewayClocks : ClockSpec.standard(count);
    List<String> regions =
        local.file().cluster().members().stream()
            .map(member -> local.cluster().regions().names().get(member.region()))
            .distinct()
            .toList();
    List<GatewayEntry> described = new ArrayList<>();
    for (int gateway = 0; gateway < count; gateway++) {
      String region = regions.get(gateway % regions.size());
      int port = keepsPorts ? entries.get(gateway).client().port() : first + gateway;
      Ports.requireFree(port, 1);
      described.add(
          new GatewayEntry(
              GatewayEntry.usualName(region, gateway / regions.size()),
              region,
              HostPort.loopback(port),
              null,
              List.of(),
              clocks.get(gateway)));
    }
    return described;
  }

  /**
   * A process takes gateways of all regions, so that its pause leaves each region most witnesses.
   */
  private List<Row> group(LocalSpec spec) {
    int perProcess =
        spec.gatewaysPerProcess != 0
            ? spec.gatewaysPerProcess
            : entries.size() > MOST_ALONE ? USUAL_PER_PROCESS : 1;
    Map<Object, Integer> seen = new HashMap<>();
    Map<List<Object>, Integer> numbers = new HashMap<>();
    List<Row> grouped = new ArrayList<>();
    for (int gateway = 0; gateway < entries.size(); gateway++) {
      Object group = spec.gatewayGroup.apply(gateway);
      int part = (seen.merge(group, 1, Integer::sum) - 1) / perProcess;
      int process =
          numbers.computeIfAbsent(List.of(group, part), key -> FIRST_PROCESS + numbers.size());
      GatewayEntry entry = entries.get(gateway);
      grouped.add(new Row(entry.name(), entry.region(), address(gateway), 0, "", process, ""));
    }
    return grouped;
  }

  private List<Row> launch(List<Row> all, IntPredicate chosen) {
    Map<Integer, List<String>> names =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    Row::process, Collectors.mapping(Row::name, Collectors.toList())));
    Map<Integer, Long> pids =
        names.entrySet().parallelStream()
            .filter(process -> chosen.test(process.getKey()))
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    process ->
                        processes.start(
                            process.getKey(),
                            process.getValue(),
                            GatewayProcess.class,
                            JvmFlags.forGateways(
                                process.getValue().size(), names.size(), System.getenv()))));
    return all.stream()
        .map(
            row ->
                pids.containsKey(row.process())
                    ? row.started(
                        pids.get(row.process()),
                        processes.log(requireNonNull(names.get(row.process())).get(0)))
                    : row)
        .toList();
  }

  public List<GatewayEntry> entries() {
    return entries;
  }

  /** Where clients reach a gateway, such as {@code http://127.0.0.1:7400}. */
  public String address(int gateway) {
    return entries.get(gateway).client().url(local.file().security() != null);
  }

  public List<String> addresses() {
    return IntStream.range(0, entries.size()).mapToObj(this::address).toList();
  }

  /** Empty if no gateway has that name. */
  public OptionalInt numberOf(String name) {
    return IntStream.range(0, entries.size())
        .filter(gateway -> entries.get(gateway).name().equals(name))
        .findFirst();
  }

  public Path log(int gateway) {
    return Path.of(rows.read().get(gateway).log());
  }

  /** Each running process, once. */
  public List<Long> pids() {
    return rows.read().stream().filter(processes::alive).map(Row::pid).distinct().toList();
  }

  /** Those whose processes are not running. */
  public List<Integer> stopped() {
    List<Row> all = rows.read();
    return IntStream.range(0, all.size())
        .filter(gateway -> !processes.alive(all.get(gateway)))
        .boxed()
        .toList();
  }

  /** SIGKILL. Returns when they are gone. */
  public void kill(Collection<Integer> gateways) {
    processes.kill(processesOf(gateways));
  }

  /** SIGTERM. Returns when they have given their receipts, and are gone. */
  public void terminate(Collection<Integer> gateways) {
    sideBySide(gateways, processes::terminate);
  }

  public void pause(Collection<Integer> gateways) {
    sideBySide(gateways, processes::pause);
  }

  public void resume(Collection<Integer> gateways) {
    sideBySide(gateways, row -> processes.signal(row, "CONT"));
  }

  /** Starts those that are not running, and does not wait. */
  public void start(Collection<Integer> gateways) {
    rows.update(
        all -> {
          Set<Integer> ended =
              gateways.stream()
                  .map(all::get)
                  .filter(row -> !processes.alive(row))
                  .map(Row::process)
                  .collect(Collectors.toSet());
          return launch(all, ended::contains);
        });
  }

  /** {@code body} is that of {@code POST /v1/faults/clock}. Returns whether the gateway took it. */
  public CompletableFuture<Boolean> breakClock(int gateway, Map<String, ?> body) {
    return calls()
        .post(gateway, "/v1/faults/clock", body)
        .handle((response, failure) -> failure == null && response.statusCode() / 100 == 2);
  }

  /** Fails if one has stopped, or is not ready in time. */
  public void awaitReady() {
    long deadline = System.nanoTime() + READY_LIMIT.toNanos();
    for (int gateway = 0; gateway < entries.size(); gateway++) {
      for (String why;
          (why = calls().whyProbeFails(gateway, "/readyz").join()) != null;
          LockSupport.parkNanos(100_000_000)) {
        if (System.nanoTime() - deadline > 0 || !processes.alive(rows.read().get(gateway))) {
          throw new SetupException(
              "%s is not ready: %s. Its log is %s."
                  .formatted(entries.get(gateway).name(), why, log(gateway)));
        }
      }
    }
  }

  private void sideBySide(Collection<Integer> gateways, Consumer<Row> action) {
    processesOf(gateways).stream()
        .map(
            row ->
                CompletableFuture.runAsync(
                    () -> action.accept(row), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** One row of each. */
  private Collection<Row> processesOf(Collection<Integer> gateways) {
    List<Row> all = rows.read();
    return gateways.stream()
        .map(all::get)
        .collect(Collectors.toMap(Row::process, row -> row, (one, other) -> one))
        .values();
  }

  private synchronized NodeCalls calls() {
    if (calls == null) {
      calls = new NodeCalls(this::address, local.token(), local.sslContext());
    }
    return calls;
  }
}
