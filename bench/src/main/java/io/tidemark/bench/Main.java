package io.tidemark.bench;

import io.tidemark.bench.local.LocalRun;
import io.tidemark.bench.report.BenchReport;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Settings;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** {@code tidemark bench}. It exits with 0 only if every answer was there and right. */
@Command(
    name = "tidemark bench",
    description =
        "Starts a cluster, runs a workload, checks every answer, and prints one JSON line last.",
    subcommands = {MergeCommand.class, ClusterFileCommand.class, EventsCommand.class},
    footer = {
      "%nExamples:",
      "  tidemark bench workloads/steady.json --nodes 12 --rate 200000",
      "  tidemark bench workloads/failures.json --nodes 24 --rate 200000 --wan",
      "  tidemark bench workloads/everyday.json --gateways 400 --nodes 18 --rate 1000000 --wan",
      "  tidemark bench workloads/steady.json --cluster cluster.toml --part 0/6 \\",
      "      --start-at 1799070000 --out 0.part"
    })
public final class Main implements Callable<Integer> {
  /** Beyond this many nodes, they share processes unless told otherwise. */
  private static final int MAX_PROCESSES = 48;

  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions scaling;

  @ArgGroup(
      exclusive = false,
      heading = "%nTo run one part against a cluster that is already running:%n")
  private @Nullable PartOptions part;

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "A file like those in workloads/.")
  private Path file;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes. Default: the workload's.")
  private @Nullable Integer nodes;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "How many gateways take the events, in front of the nodes. Default: the workload's, or none.")
  private @Nullable Integer gateways;

  @Option(
      names = "--gateways-per-process",
      paramLabel = "K",
      description = "Default: 1, or 50 if there are over 12.")
  private @Nullable Integer gatewaysPerProcess;

  @Option(
      names = "--per-process",
      paramLabel = "K",
      description = "Nodes to a process. Default: 1, or 25 if there are over 48.")
  private @Nullable Integer perProcess;

  // Off by default, as it only slows things down. It gives one machine the delays between real
  // regions, and has no gain to measure. Turn it on to see realistic times. See
  // journal/distance.md.
  @Option(names = "--wan", description = "Delays traffic between regions, the clients' too.")
  private boolean wan;

  // Off by default, so that figures compare with earlier ones. It shows the cost of TLS: 24.1 CPU s
  // per million events against 21.2 (BENCHMARKS.md). Turn it on to size a real cluster. See
  // journal/client-on-netty.md.
  @Option(names = "--secure", description = "Uses TLS and tokens.")
  private boolean secure;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where the run makes its own folder. Default: the system's temporary folder.")
  private @Nullable Path dir;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The first of two ports for each node, and one for each gateway. Default: free ones.")
  private @Nullable Integer port;

  // Off by default, as a run's data can fill a disk. It leaves the evidence, a gain that was not
  // measured. Turn it on to audit or debug a run. See journal/audit.md.
  @Option(names = "--keep-data", description = "Leaves the data and logs, for an audit.")
  private boolean keepData;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return io.tidemark.cli.Main.commandLine(new Main());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null) {
      throw new CommandLine.ParameterException(
          command.commandLine(), "Name a workload, such as workloads/steady.json.");
    }
    PrintWriter log = command.commandLine().getErr();
    if (part != null) {
      return part.run(file, scaling, log) ? 0 : 1;
    }
    Workload workload = scaling.read(file, nodes, gateways, settings);
    settings.putAll(workload.settings());
    int sharing = Objects.requireNonNullElse(perProcess, workload.nodes() > MAX_PROCESSES ? 25 : 1);
    settings.putIfAbsent("pace", String.valueOf(LocalSpec.usualPace(workload.nodes())));
    long linger = scaling.lingerMicros(workload, Settings.of(settings).pace());
    var options =
        new LocalRun.Options(
            sharing, gatewaysPerProcess, wan, secure, settings, dir, port, keepData, linger);
    Map<String, Object> flags =
        Map.of("per_process", sharing, "wan", wan, "secure", secure, "set", settings);
    return BenchReport.print(
        new LocalRun(workload, options, log).run(), flags, command.commandLine().getOut(), log);
  }
}
