package io.tidemark.bench.local;

import io.tidemark.bench.check.Check;
import io.tidemark.bench.check.FinalsFile;
import io.tidemark.bench.check.Findings;
import io.tidemark.bench.load.Load;
import io.tidemark.bench.load.Part;
import io.tidemark.bench.load.Site;
import io.tidemark.bench.load.Wall;
import io.tidemark.bench.meter.Meter;
import io.tidemark.bench.meter.Usage;
import io.tidemark.bench.record.Doubt;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.report.Outcome;
import io.tidemark.bench.traffic.Traffic;
import io.tidemark.bench.workload.Plan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cli.local.Folders;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalSpec;
import io.tidemark.cli.operate.Progress;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** A whole benchmark on this machine: starts a cluster, loads it, stops it, and checks. */
public final class LocalRun {
  private static final int LOG_LINES_SHOWN = 15;

  /** {@code parent} is where the run makes its own folder; it and {@code port} may be null. */
  public record Options(
      int perProcess,
      boolean wan,
      boolean secure,
      Map<String, String> settings,
      Path parent,
      Integer port,
      boolean keepData,
      long linger) {}

  private final Workload workload;
  private final Options options;
  private final PrintWriter log;
  private final Settings settings;
  private final List<ClockSpec> clocks;
  private final Collection<Doubt> doubts = new ConcurrentLinkedQueue<>();
  private Path dir;

  private volatile LocalCluster local;

  public LocalRun(Workload workload, Options options, PrintWriter log) {
    this.workload = workload;
    this.options = options;
    this.log = log;
    settings = Settings.of(options.settings);
    long now = Wall.now();
    clocks =
        workload.clocks().draw(workload.nodesEver(), workload.seed()).stream()
            .map(clock -> clock.driftingFrom(now))
            .toList();
  }

  public Outcome run() throws IOException, InterruptedException {
    Path parent =
        Objects.requireNonNullElse(options.parent, Path.of(System.getProperty("java.io.tmpdir")));
    dir = Files.createTempDirectory(Files.createDirectories(parent), "tidemark-bench-");
    Thread atExit = new Thread(this::cleanUp);
    Runtime.getRuntime().addShutdownHook(atExit);
    try {
      double startSeconds = startCluster();
      return loadAndCheck(connect(), startSeconds);
    } finally {
      cleanUp();
      Runtime.getRuntime().removeShutdownHook(atExit);
    }
  }

  private double startCluster() {
    LocalSpec spec =
        new LocalSpec(dir)
            .nodes(workload.nodes())
            .perProcess(options.perProcess)
            .alone(workload.stoppedNodes())
            .settings(options.settings)
            .wan(options.wan)
            .secure(options.secure)
            .clocks(clocks);
    Optional.ofNullable(options.port).ifPresent(spec::port);
    log.printf("Starting %d nodes in %s%n", workload.nodes(), dir);
    long started = Wall.now();

    var progress = new Progress(log, workload.nodes(), System.nanoTime());
    local = LocalCluster.start(spec);
    local.awaitReady(progress);
    return (Wall.now() - started) / 1e6;
  }

  private Site.Access access() {
    return new Site.Access(local.file(), local.token(), local.sslContext());
  }

  private List<Site> connect() throws IOException {
    List<Site> sites = new ArrayList<>();
    for (int region = 0; region < Workload.REGIONS; region++) {
      sites.add(Site.connect(new Part(region, Workload.REGIONS), access()));
    }
    return sites;
  }

  private Outcome loadAndCheck(List<Site> sites, double startSeconds)
      throws IOException, InterruptedException {
    long start = ((Wall.now() + Micros.SECOND / 2) / Micros.SECOND + 1) * Micros.SECOND;
    Observations seen =
        Observations.empty(new Traffic(new Plan(workload, settings, start, options.linger, 0)));
    try (FinalsFile finals =
        new FinalsFile(dir.resolve("received-finals"), seen.traffic().busiestKeys())) {
      Usage usage = load(sites, seen, finals);
      long diskBytes = diskBytes();
      long checking = Wall.now();
      long inDoubt = doubts.stream().mapToLong(doubt -> doubt.serials().length).sum();
      log.printf(
          Locale.ROOT,
          "Checking every final; %,d copies without a receipt are looked up in the lanes.%n",
          inDoubt);
      LaneSearch.resolve(doubts, local, seen);
      Findings findings = Check.run(seen, finals, new SimulatedTime(clocks));
      return new Outcome(
          seen,
          findings,
          usage,
          diskBytes,
          Map.of(
              "start_s",
              startSeconds,
              "check_s",
              (Wall.now() - checking) / 1e6,
              "copies_in_doubt",
              inDoubt));
    }
  }

  private Usage load(List<Site> sites, Observations seen, FinalsFile finals)
      throws InterruptedException {
    Meter meter =
        new Meter(
            seen.plan(),
            this::access,
            IntStream.range(0, workload.nodesEver()).boxed().toList(),
            local::pids);
    try (Saboteur saboteur = new Saboteur(local, seen.plan(), meter, clocks, seen.verdict(), log);
        Load load = new Load(sites, seen, finals, true, doubts::add)) {
      load.await(saboteur::isDone, log);
    }
    Usage usage = meter.finish(seen.verdict());
    for (int node : local.nodes()) {
      seen.verdict()
          .add(
              Failure.MISHAPS,
              local.running(node) ? 0 : 1,
              () -> local.cluster().name(node) + " ended by itself:\n" + endOfLog(node));
    }
    local.stop();
    return usage;
  }

  private long diskBytes() throws IOException {
    long bytes = 0;
    for (int node = 0; node < local.cluster().size(); node++) {
      bytes += Folders.bytes(local.dataFolder(node));
    }
    return bytes;
  }

  private String endOfLog(int node) {
    try {
      List<String> lines = Files.readAllLines(local.log(node));
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    } catch (IOException e) {
      return "Its log can't be read: " + e;
    }
  }

  private synchronized void cleanUp() {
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
