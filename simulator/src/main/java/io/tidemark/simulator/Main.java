package io.tidemark.simulator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.client.HeavyLoad;
import io.tidemark.testkit.log.SimulatedLog;
import io.tidemark.testkit.log.SimulatedLogProvider;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.LinkLimit;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "tidemark simulate",
    sortOptions = false,
    description = {
      "Runs the production nodes in a seeded world of faults, and checks every promise.",
      "Exits 1 on a broken promise. Prints one JSON line last."
    },
    footer = {
      "%nExamples:",
      "  ./tidemark simulate --seeds 1..500",
      "  ./tidemark simulate --seeds 42 --verbose",
      "  ./tidemark simulate --seeds 1 --nodes 400 --calm",
      "  ./tidemark simulate --seeds 1 --nodes 18 --gateways 400 --calm --fault GATEWAYS_KILLED",
      "  ./tidemark simulate --seeds 6 --nodes 48 --calm --load 5000 --fault KILL,REGION_KILL --for 20"
    })
public final class Main implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int MAX_SEEDS = 1_000_000;
  private static final int CALM_NODES = 6;
  private static final long PROGRESS_NANOS = 10_000_000_000L;

  @Spec private CommandSpec spec;

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "A..B",
      split = ",",
      description = "The seeds to run, both ends included; or just one. Commas join several such.")
  private List<String> seeds;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The cluster's size. By default each seed chooses 1, or 3 to 13.")
  private int nodes;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "So many gateways stand before the nodes. With --calm they get all events. By default two seeds in 17 have a few.")
  private int gateways;

  // Off by default, as it leaves all other faults out. It reaches rare losses in far fewer seeds.
  // Turn it on after a change to founding, copies or accepted losses. See
  // journal/simulating-disasters.md.
  @Option(
      names = "--disasters",
      description = "Every seed loses or restores several disks at once, and accepts the loss.")
  private boolean disasters;

  // Off by default, as each seed then runs about twice as long. It tries the store's faults in
  // every seed. Turn it on after a change to history, or to what reads it. See
  // journal/cold-store.md.
  @Option(
      names = "--cold",
      description =
          "Every seed has a cold store that keeps failing, and nodes keep only recent history.")
  private boolean cold;

  // Off by default, as bugs are found by faults. It gives times and message counts without noise,
  // and has no gain of its own to measure. Turn it on to compare two versions. See
  // journal/charging-for-work.md.
  @Option(names = "--calm", description = "No faults: measure messages and time to final instead.")
  private boolean calm;

  // Off by default, as it disturbs a calm run. It shows what a planned restart costs, and has no
  // gain of its own to measure. Turn it on after a change to the handover. See
  // journal/planned-restarts.md.
  @Option(
      names = "--restart",
      description =
          "With --calm: then sends SIGTERM to the node that the seed picks, and starts it again 6 s later.")
  private boolean restart;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "With --calm: overrides a setting.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "With --calm: each region's nodes take so many zones in turn.")
  private int zones;

  @Option(
      names = "--clocks",
      paramLabel = "KIND",
      description = "With --calm: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private MeasuredRun.Clocks clocks = MeasuredRun.Clocks.WIDE;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      split = ",",
      description =
          "With --calm: measure what these faults cost, one after another, of ${COMPLETION-CANDIDATES}. Each seed strikes the next node or its region, near a window's end.")
  private List<MeasuredFault> faults = new ArrayList<>();

  @Option(
      names = "--for",
      paramLabel = "WINDOWS",
      description =
          "With --fault: how long each lasts, and how long the cluster is then watched. Default: ${DEFAULT-VALUE}.")
  private int windows = MeasuredRun.WINDOWS_OF_FAULT;

  @Option(
      names = "--load",
      paramLabel = "RATE",
      description =
          "With --fault: charge for work as two-core machines would, at so many events a second for each gateway or else each node, and begin with two horizons of history.")
  private int load;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "With --load: the cores of each node. Default: ${DEFAULT-VALUE}.")
  private int cores = CostModel.CORES;

  @Option(
      names = "--explain",
      paramLabel = "MS",
      description = "With --fault: say what each window waited for that took longer than this.")
  private @Nullable Integer explainOverMillis;

  @Option(
      names = "--without",
      paramLabel = "WHAT",
      description =
          "With --calm: measure the usual window without ${COMPLETION-CANDIDATES}. The seed picks the node, or the node whose region is away.")
  private Absence absence = Absence.NOTHING;

  @Option(
      names = "--link-mbit",
      paramLabel = "MBIT",
      description = "With --calm: the bandwidth of each connection between two regions.")
  private @Nullable Integer linkMegabits;

  @Option(
      names = "--link-window",
      paramLabel = "KIB",
      description =
          "With --calm: what such a connection carries in a round trip. Linux's default is 4096.")
  private @Nullable Integer linkWindowKibibytes;

  @Option(names = "--threads", paramLabel = "N", description = "By default, one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--verbose",
      description = "Show the faults and the nodes' logs, in simulated time.")
  private boolean verbose;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    // Chosen by name, because the launcher's class path has the server's provider too.
    System.setProperty("slf4j.provider", SimulatedLogProvider.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    long[] range = seeds.stream().flatMapToLong(this::parseRange).toArray();
    require(nodes >= 0 && threads > 0, "--nodes and --threads must be 1 or more.");
    require(nodes != 2, "A cluster has one node, or at least three.");
    require(calm || !restart, "--restart needs --calm: other runs draw their faults.");
    require(
        faults.isEmpty() || (calm && !restart), "--fault needs --calm, and excludes --restart.");
    require(
        !faults.isEmpty() || (load == 0 && explainOverMillis == null),
        "--load and --explain need --fault.");
    require(
        absence == Absence.NOTHING || (calm && faults.isEmpty() && !restart),
        "--without needs --calm, and excludes --fault and --restart.");
    require(!calm || !disasters, "--disasters excludes --calm.");
    require(!calm || !cold, "--cold excludes --calm. Use --set cold=file:/any there.");
    require(!disasters || nodes != 1, "--disasters needs at least three nodes.");
    require(gateways >= 0 && cores > 0, "--gateways and --cores must be 1 or more.");
    require(gateways == 0 || (!cold && !disasters), "--gateways excludes --cold and --disasters.");
    require(
        gateways > 0 || faults.stream().noneMatch(MeasuredFault::needsGateways),
        "A fault of gateways needs --gateways.");
    require(windows > 0, "--for must be 1 or more.");
    require(
        load >= 0 && load % HeavyLoad.EVENTS_PER_SECOND == 0,
        "--load must be a multiple of " + HeavyLoad.EVENTS_PER_SECOND + ".");
    require(calm || settings.isEmpty(), "--set needs --calm: other runs draw their settings.");
    require(zones == 0 || (calm && zones > 0), "--zones needs --calm, and must be 1 or more.");
    try {
      require(calm || farLinks().isEmpty(), "--link-mbit and --link-window need --calm.");
      calmCluster();
    } catch (IllegalArgumentException e) {
      require(false, String.valueOf(e.getMessage()));
    }
    SimulatedLog.show(verbose);
    ExecutorService pool = Executors.newFixedThreadPool(verbose ? 1 : threads);
    try {
      List<SeedResult> outcomes =
          gather(Arrays.stream(range).mapToObj(seed -> pool.submit(() -> run(seed))).toList());
      spec.commandLine().getOut().println(report(outcomes));
      return outcomes.stream().allMatch(outcome -> outcome.violation() == null) ? 0 : 1;
    } finally {
      pool.shutdownNow();
    }
  }

  private SeedResult run(long seed) {
    if (!calm && gateways > 0) {
      return SeedRun.runWithGateways(seed, nodes, gateways);
    } else if (!calm) {
      return cold
          ? SeedRun.runWithColdStore(seed, nodes, disasters)
          : disasters ? SeedRun.runDisasters(seed, nodes) : SeedRun.run(seed, nodes);
    }
    MeasuredRun.Plan plan =
        new MeasuredRun.Plan(
            calmCluster(),
            gateways,
            cores,
            clocks,
            load,
            faults,
            windows,
            restart,
            absence,
            farLinks(),
            explainOverMillis == null ? Micros.NEVER : explainOverMillis * Micros.MILLI);
    PrintWriter err = spec.commandLine().getErr();
    return MeasuredRun.run(seed, plan, text -> err.printf("Seed %d%n%s%n", seed, text));
  }

  private Optional<LinkLimit> farLinks() {
    return linkMegabits == null && linkWindowKibibytes == null
        ? Optional.empty()
        : Optional.of(
            new LinkLimit(
                linkMegabits == null ? Long.MAX_VALUE : linkMegabits * 125_000L,
                linkWindowKibibytes == null ? Long.MAX_VALUE : linkWindowKibibytes * 1024L));
  }

  private Cluster calmCluster() {
    return Cluster.standard(nodes == 0 ? CALM_NODES : nodes, zones, Settings.of(settings));
  }

  private List<SeedResult> gather(List<Future<SeedResult>> runs)
      throws InterruptedException, ExecutionException {
    PrintWriter err = spec.commandLine().getErr();
    List<SeedResult> outcomes = new ArrayList<>();
    long toldAt = System.nanoTime();
    for (Future<SeedResult> run : runs) {
      SeedResult outcome = run.get();
      outcomes.add(outcome);
      if (outcome.violation() != null) {
        explain(outcome, err);
      }
      if (System.nanoTime() - toldAt > PROGRESS_NANOS) {
        toldAt = System.nanoTime();
        err.printf("%d of %d seeds done%n", outcomes.size(), runs.size());
      }
    }
    return outcomes;
  }

  private void explain(SeedResult outcome, PrintWriter err) {
    Throwable violation = requireNonNull(outcome.violation());
    err.printf("Seed %d: %s%n", outcome.seed(), violation.getMessage());
    for (Throwable note : violation.getSuppressed()) {
      err.println("  " + note.getMessage());
    }
    if (verbose) {
      (violation.getCause() == null ? violation : violation.getCause()).printStackTrace(err);
    }
    err.printf(
        "  Replay: ./tidemark simulate --seeds %d%s%s --verbose%n",
        outcome.seed(),
        (nodes == 0 ? "" : " --nodes " + nodes) + (gateways == 0 ? "" : " --gateways " + gateways),
        (calm ? " --calm" : disasters ? " --disasters" : "") + (cold ? " --cold" : ""));
  }

  /** Each figure is the mean over the seeds that kept their promises, or else the worst. */
  private ObjectNode report(List<SeedResult> outcomes) {
    long trace = 0;
    Map<String, List<Double>> figures =
        new TreeMap<>(
            faults.isEmpty() ? Map.of("messages_per_node_s", new ArrayList<>()) : Map.of());
    for (SeedResult outcome : outcomes) {
      trace = trace * 31 + outcome.trace();
      outcome
          .figures()
          .forEach(
              (name, value) -> figures.computeIfAbsent(name, n -> new ArrayList<>()).add(value));
    }
    ObjectNode report = new ObjectMapper().createObjectNode();
    report.put("seeds", outcomes.size());
    report.put("violations", outcomes.stream().filter(one -> one.violation() != null).count());
    report.put("trace", "%016x".formatted(trace));
    figures.forEach(
        (name, values) -> {
          DoubleStream all = values.stream().mapToDouble(value -> value);
          double figure = (name.endsWith("_worst") ? all.max() : all.average()).orElse(0);
          report.put(name, Math.round(figure * 10) / 10.0);
        });
    return report;
  }

  private LongStream parseRange(String text) {
    Matcher range = RANGE.matcher(text);
    require(range.matches(), "'" + text + "' is no range of seeds. Write one such as 1..500.");
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    require(
        first <= last && last - first < MAX_SEEDS,
        "--seeds " + text + " must count upwards, over at most a million seeds.");
    return LongStream.rangeClosed(first, last);
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
