package io.tidemark.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.OperatorNeededException;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Starts a local cluster with simulated clocks, or restarts the one in D.",
    footer = {
      "%nExamples:",
      "  tidemark up --dir /tmp/six --nodes 6 --set grace=3s --detach",
      "  tidemark up --dir /tmp/big --nodes 400 --per-process 25 --wan"
    })
public final class UpCommand implements Callable<Integer> {
  private static final int LISTED = 12;

  @Spec private CommandSpec command;
  @Mixin private DirOption dir;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes, in six regions: one, or at least three.")
  private @Nullable Integer nodes;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "How many gateways, in the nodes' regions. Their ports follow the nodes'. Default: as before, or none.")
  private @Nullable Integer gateways;

  @Option(
      names = "--gateways-per-process",
      paramLabel = "K",
      description = "Default: 1, or 50 if there are over 12.")
  private @Nullable Integer gatewaysPerProcess;

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "Each region's nodes take so many zones in turn. Default: none.")
  private int zones;

  @Option(
      names = "--per-process",
      paramLabel = "K",
      description = "Nodes to a process. Default: 1.")
  private @Nullable Integer perProcess;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of 2N ports: N for clients, then N for peers. Default: free ones.")
  private @Nullable Integer port;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--clocks",
      paramLabel = "WORKLOAD",
      description = "Draws the clocks as that workload file does. Needs --nodes.")
  private @Nullable Path clocksOf;

  // Off by default, as it only slows things down. It gives one machine the delays between real
  // regions, and has no gain to measure. Turn it on to see realistic times. See
  // journal/distance.md.
  @Option(names = "--wan", negatable = true, description = "Delays traffic between regions.")
  private @Nullable Boolean wan;

  // Off by default, so that plain curl works on loopback. It encrypts and authenticates, a gain
  // that was not measured, for 24.1 CPU s per million events against 21.2 (BENCHMARKS.md). Turn it
  // on to try clients as in production. See journal/client-on-netty.md.
  @Option(names = "--secure", description = "Uses TLS and tokens.")
  private boolean secure;

  // Off by default, so that no node is left behind. It frees the terminal, a gain that was not
  // measured. Turn it on in scripts, and end with `down`. See journal/switches.md.
  @Option(names = "--detach", description = "Returns when all are ready, and leaves them running.")
  private boolean detach;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter err = command.commandLine().getErr();
    long started = System.nanoTime();
    LocalCluster local = LocalCluster.start(spec());
    try {
      local.awaitReady(ProgressBar.ofNodes(err, local.nodes().size(), started));
    } catch (OperatorNeededException e) {
      // The nodes go on running, so that the next command can reach them.
      if (detach) {
        throw e;
      }
      err.println(e.getMessage());
    } catch (SetupException e) {
      local.stop();
      throw e;
    }
    describe(local, err);
    if (!detach) {
      while (!local.pids().isEmpty()) {
        Thread.sleep(500);
      }
      local.release();
      err.println("Every node has stopped.");
    }
    return 0;
  }

  private LocalSpec spec() {
    var spec =
        new LocalSpec(dir.path).zones(zones).settings(settings).secure(secure).detached(detach);
    Optional.ofNullable(nodes).ifPresent(spec::nodes);
    Optional.ofNullable(perProcess).ifPresent(spec::perProcess);
    Optional.ofNullable(port).ifPresent(spec::port);
    Optional.ofNullable(gateways).ifPresent(spec::gateways);
    Optional.ofNullable(gatewaysPerProcess).ifPresent(spec::gatewaysPerProcess);
    Optional.ofNullable(wan).ifPresent(spec::wan);
    Optional.ofNullable(clocksOf)
        .ifPresent(
            file -> {
              spec.clocks(drawClocks(file, nodes));
              Optional.ofNullable(gateways)
                  .ifPresent(count -> spec.gatewayClocks(drawClocks(file, count)));
            });
    return spec;
  }

  private static List<ClockSpec> drawClocks(Path file, @Nullable Integer count) {
    JsonNode workload;
    try {
      workload = new ObjectMapper().readTree(file.toFile());
    } catch (IOException e) {
      throw new SetupException("Can't read the workload " + file + ": " + e.getMessage());
    }
    JsonNode clocks = workload.path("clocks");
    long offset = micros(clocks.path("offset_ms"));
    long least = micros(clocks.at("/bound_ms/0"));
    long most = micros(clocks.at("/bound_ms/1"));
    long drift = clocks.path("drift_ppm").asLong();
    JsonNode share = clocks.path("error_share");
    if (count == null
        || least < 0
        || offset < 0
        || most < Math.max(offset, least)
        || drift < 0
        || share.asDouble() < 0
        || share.asDouble() > 1) {
      throw new SetupException(
          "--clocks needs --nodes, and a file whose 'clocks' are as in workloads/README.md.");
    }
    OptionalDouble errorShare =
        share.isNumber() ? OptionalDouble.of(share.asDouble()) : OptionalDouble.empty();
    return new ClockSpec.Limits(offset, least, most, drift, errorShare)
        .draw(count, workload.path("seed").asLong());
  }

  private static long micros(JsonNode millis) {
    return millis.isNumber() ? Math.round(millis.asDouble() * Micros.MILLI) : -1;
  }

  private void describe(LocalCluster local, PrintWriter err) {
    int size = local.nodes().size();
    for (int node : local.nodes().subList(0, Math.min(size, LISTED))) {
      err.printf("  %-14s %s%n", local.cluster().name(node), local.address(node));
    }
    if (size > LISTED) {
      err.printf("  and %d more in %s%n", size - LISTED, dir.path.resolve("nodes.json"));
    }
    List<GatewayEntry> listed = local.gateways().entries();
    for (int gateway = 0; gateway < Math.min(listed.size(), LISTED); gateway++) {
      err.printf("  %-14s %s%n", listed.get(gateway).name(), local.gateways().address(gateway));
    }
    if (listed.size() > LISTED) {
      err.printf(
          "  and %d more gateways in %s%n",
          listed.size() - LISTED, dir.path.resolve("gateways.json"));
    }
    SecurityConfig security = local.file().security();
    String credentials =
        security == null
            ? ""
            : "--cacert %s --oauth2-bearer $(cat %s) "
                .formatted(
                    security.authority(), new Credentials(local.dir()).tokenFile(Permission.READ));
    err.printf("Try:  curl %s%s/v1/status%n", credentials, local.addresses().get(0));
    err.println(detach ? "Stop: ./tidemark down --dir " + dir.path : "Stop: Ctrl-C");
  }
}
