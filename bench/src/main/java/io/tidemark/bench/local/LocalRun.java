package io.tidemark.bench.local;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.CheckStatistics;
import io.tidemark.bench.check.FinalsCheck;
import io.tidemark.bench.check.FinalsFile;
import io.tidemark.bench.check.LaneSearch;
import io.tidemark.bench.load.LoadPart;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.RegionClients;
import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.load.WorkloadStatements;
import io.tidemark.bench.meter.GatewayMeter;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.meter.UsageMeter;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.report.RunResult;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFault;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cli.operate.ProgressBar;
import io.tidemark.cluster.Settings;
import io.tidemark.host.SavedIdentity;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A whole benchmark on this machine: starts a cluster, loads it, stops it, and checks. */
public final class LocalRun {
  private static final int LOG_LINES_SHOWN = 15;
  private static final Duration UPLOAD_LIMIT = Duration.ofMinutes(5);

  /** {@code parent} is where the run makes its own folder; it and {@code port} may be null. */
  public record Options(
      int perProcess,
      @Nullable Integer gatewaysPerProcess,
      boolean wan,
      boolean secure,
      Map<String, String> settings,
      @Nullable Path parent,
      @Nullable Integer port,
      boolean keepData,
      long lingerMicros) {}

  private final Workload workload;
  private final Options options;
  private final PrintWriter log;
  private final Settings settings;
  private final List<ClockSpec> clocks;
  private final List<ClockSpec> gatewayClocks;
  private final Collection<UnknownCopies> unknowns = new ConcurrentLinkedQueue<>();

  private volatile @Nullable LocalCluster local;
  private boolean isColdSettled;

  public LocalRun(Workload workload, Options options, PrintWriter log) {
    this.workload = workload;
    this.options = options;
    this.log = log;
    settings = Settings.of(options.settings);
    long now = WallClock.nowMicros();
    clocks = drawClocks(workload, workload.nodesEver(), now);
    gatewayClocks = drawClocks(workload, workload.gateways(), now);
  }

  private static List<ClockSpec> drawClocks(Workload workload, int count, long nowMicros) {
    return workload.clocks().draw(count, workload.seed()).stream()
        .map(clock -> clock.driftingFrom(nowMicros))
        .toList();
  }

  public RunResult run() throws IOException, InterruptedException {
    Path parent =
        Objects.requireNonNullElse(options.parent, Path.of(System.getProperty("java.io.tmpdir")));
    Path dir = Files.createTempDirectory(Files.createDirectories(parent), "tidemark-bench-");
    Thread atExit = new Thread(() -> cleanUp(dir));
    Runtime.getRuntime().addShutdownHook(atExit);
    try {
      double startSeconds = startCluster(dir);
      List<RegionClients> sites = connect();
      var statements = WorkloadStatements.run(workload, 0, access(), sites.get(0).reader(), log);
      return loadAndCheck(dir, sites, statements, startSeconds);
    } finally {
      cleanUp(dir);
      Runtime.getRuntime().removeShutdownHook(atExit);
    }
  }

  private double startCluster(Path dir) {
    LocalSpec spec =
        new LocalSpec(dir)
            .nodes(workload.nodes())
            .zones(workload.zones())
            .perProcess(options.perProcess)
            .alone(workload.stoppedNodes())
            .settings(options.settings)
            .wan(options.wan)
            .secure(options.secure)
            .clocks(clocks)
            .gateways(workload.gateways())
            .gatewayClocks(gatewayClocks)
            .gatewayGroups(gateway -> GatewayFaults.stopsOf(workload, gateway));
    Optional.ofNullable(options.gatewaysPerProcess).ifPresent(spec::gatewaysPerProcess);
    Optional.ofNullable(options.port).ifPresent(spec::port);
    log.printf(
        "Starting %d nodes%s in %s%n",
        workload.nodes(),
        workload.gateways() == 0 ? "" : " and " + workload.gateways() + " gateways",
        dir);
    long started = WallClock.nowMicros();

    var progress = ProgressBar.ofNodes(log, workload.nodes(), System.nanoTime());
    local = LocalCluster.start(spec);
    local.awaitReady(progress);
    local.gateways().terminate(GatewayFaults.victims(workload, WorkloadFault.Type.ADD));
    return (WallClock.nowMicros() - started) / 1e6;
  }

  private RegionClients.Endpoint access() {
    return new RegionClients.Endpoint(
        local().file(), local().gateways().entries(), local().token(), local().sslContext());
  }

  private LocalCluster local() {
    return requireNonNull(local, "The cluster has not been started.");
  }

  private List<RegionClients> connect() throws IOException {
    List<RegionClients> sites = new ArrayList<>();
    for (int region = 0; region < Workload.REGIONS; region++) {
      sites.add(RegionClients.connect(new LoadPart(region, Workload.REGIONS), access()));
    }
    return sites;
  }

  private RunResult loadAndCheck(
      Path dir, List<RegionClients> sites, WorkloadStatements statements, double startSeconds)
      throws IOException, InterruptedException {
    long start = ((WallClock.nowMicros() + Micros.SECOND / 2) / Micros.SECOND + 1) * Micros.SECOND;
    Observations seen =
        Observations.empty(
            new TrafficModel(new RunPlan(workload, settings, start, options.lingerMicros, 0)));
    try (FinalsFile finals =
        new FinalsFile(dir.resolve("received-finals"), seen.traffic().busiestKeys())) {
      RunUsage usage = load(sites, statements, seen, finals);
      long diskBytes = diskBytes();
      long checking = WallClock.nowMicros();
      long inDoubt = unknowns.stream().mapToLong(unknown -> unknown.serials().length).sum();
      log.printf(
          Locale.ROOT,
          "Checking every final; %,d copies without a receipt are looked up in the lanes.%n",
          inDoubt);
      LaneSearch.Opener folders = () -> DataFolders.find(List.of(local().dir()));
      if (workload.gateways() > 0) {
        LaneSearch.inLanes(
            IntStream.range(0, local().cluster().size()).toArray(), unknowns, folders, seen);
      } else {
        LaneSearch.inOwnLanes(unknowns, folders, seen);
      }
      CheckStatistics findings =
          FinalsCheck.run(
              seen, finals, new SimulatedTime(workload.gateways() > 0 ? gatewayClocks : clocks));
      return new RunResult(
          seen,
          findings,
          usage,
          diskBytes,
          coldBytes(),
          Map.of(
              "start_s",
              startSeconds,
              "check_s",
              (WallClock.nowMicros() - checking) / 1e6,
              "copies_in_doubt",
              inDoubt));
    }
  }

  private RunUsage load(
      List<RegionClients> sites,
      WorkloadStatements statements,
      Observations seen,
      FinalsFile finals)
      throws InterruptedException {
    UsageMeter meter =
        new UsageMeter(
            seen.plan(),
            this::access,
            IntStream.range(0, workload.nodesEver()).boxed().toList(),
            local()::pids,
            new GatewayMeter(this::access, List.of(), local().gateways()::pids));
    try (WorkloadFaultInjector injector =
            new WorkloadFaultInjector(local(), seen.plan(), meter, clocks, seen.failures(), log);
        LoadRun load = new LoadRun(sites, statements, seen, finals, true, unknowns::add)) {
      load.await(injector::isDone, log);
    }
    RunUsage usage = meter.finish(seen.failures());
    for (int node : local().nodes()) {
      seen.failures()
          .add(
              FailureKind.MISHAPS,
              local().running(node) ? 0 : 1,
              () ->
                  local().cluster().name(node)
                      + " ended by itself:\n"
                      + endOfLog(local().log(node)));
    }
    for (int gateway : local().gateways().stopped()) {
      seen.failures()
          .add(
              FailureKind.MISHAPS,
              GatewayFaults.victims(workload, WorkloadFault.Type.REMOVE).contains(gateway) ? 0 : 1,
              () ->
                  local().gateways().entries().get(gateway).name()
                      + " ended by itself:\n"
                      + endOfLog(local().gateways().log(gateway)));
    }
    if (settings.cold().url().isPresent()) {
      log.println("Waiting until the cold store has all of the run.");
      isColdSettled = local().awaitUploads(WallClock.nowMicros(), UPLOAD_LIMIT);
    }
    local().stop();
    return usage;
  }

  private long diskBytes() throws IOException {
    long bytes = 0;
    for (int node = 0; node < local().cluster().size(); node++) {
      bytes += Folders.bytes(local().dataFolder(node));
    }
    return bytes;
  }

  /** NaN unless the store has all of the run. */
  private double coldBytes() throws IOException {
    if (!isColdSettled) {
      return Double.NaN;
    }
    int node = local().nodes().get(0);
    int identity = SavedIdentity.readPresent(FolderDisk.forReading(local().dataFolder(node)));
    return (double) ObjectStores.bytesOf(settings.cold().url().orElseThrow(), identity);
  }

  private static String endOfLog(Path log) {
    try {
      List<String> lines = Files.readAllLines(log);
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    } catch (IOException e) {
      return "Its log can't be read: " + e;
    }
  }

  private synchronized void cleanUp(Path dir) {
    try {
      if (local != null && Files.exists(dir)) {
        local.stop();
      }
      if (options.keepData) {
        log.println("The data and logs are kept in " + dir);
      } else {
        Folders.delete(dir);
      }
    } catch (IOException | UncheckedIOException | SetupException e) {
      log.println("Could not clean up " + dir + ": " + e);
    }
  }
}
