package io.tidemark.bench;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Without {@code --secure}, the same flags give the same files, so each machine can write its own.
 */
@Command(
    name = "cluster-file",
    description = "Writes the file of a test cluster, with a workload's simulated clocks.",
    footer = {
      "%nExample:",
      "  tidemark bench cluster-file workloads/steady.json --hosts a,b,c,d,e,f --out cluster.toml"
    })
final class ClusterFileCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions scaling;

  @Parameters(paramLabel = "WORKLOAD", description = "Gives the clocks.")
  private Path file;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "One for each node. Host i, from 0, belongs in region i mod 6.")
  private List<String> hosts;

  @Option(
      names = "--gateway-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "One for each gateway, likewise. They go into gateways.toml, beside the file.")
  private List<String> gatewayHosts = List.of();

  // Off by default, as its files must then be copied to each machine. It shows the cost of TLS.
  // Turn it on to size a real cluster. See journal/client-on-netty.md.
  @Option(names = "--secure", description = "Makes tls/ and tokens/ beside the file.")
  private boolean secure;

  @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write it.")
  private Path out;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "For clients; peers use the next. Nodes on one host count on. Default: 7400.")
  private int port = 7400;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Each node keeps its data in FOLDER/NAME. Default: data, beside the file.")
  private Path data = Path.of("data");

  @Option(
      names = "--slack-ms",
      paramLabel = "MS",
      description =
          "Added to every clock's bound, to cover how far the machines' own clocks are off.")
  private int slackMs;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    Workload workload = scaling.read(file, hosts.size(), gatewayHosts.size(), settings);
    Cluster cluster =
        Cluster.standard(hosts.size(), workload.zones(), Settings.of(workload.settings()));
    List<ClockSpec> clocks = workload.clocks().draw(hosts.size(), workload.seed());
    List<NodeEntry> nodes =
        IntStream.range(0, hosts.size())
            .mapToObj(node -> entry(node, cluster.name(node), clocks.get(node)))
            .toList();
    String id =
        UUID.nameUUIDFromBytes(hosts.toString().getBytes(StandardCharsets.UTF_8)).toString();
    SecurityConfig security =
        secure
            ? new Credentials(requireNonNull(out.toAbsolutePath().getParent()))
                .create(cluster, nodes)
            : null;
    new ClusterFile(id, cluster, nodes, true, false, 0, security).write(out);
    writeGateways(workload, security);
    System.err.printf(
        "Wrote %s. On %s: ./tidemark node --config %1$s --name %s%s%n",
        out, hosts.get(0), cluster.name(0), secure ? "" : " --insecure");
    System.err.println("When every node runs, run the `tidemark found` that one of them logs.");
    return 0;
  }

  private void writeGateways(Workload workload, @Nullable SecurityConfig security)
      throws IOException {
    if (gatewayHosts.isEmpty()) {
      Files.deleteIfExists(GatewaysFile.beside(out));
      return;
    }
    List<ClockSpec> clocks = workload.clocks().draw(gatewayHosts.size(), workload.seed());
    List<GatewayEntry> gateways = new ArrayList<>();
    for (String host : gatewayHosts) {
      int number = gateways.size();
      String region = Regions.STANDARD.names().get(number % Workload.REGIONS);
      int taken =
          2 * Collections.frequency(hosts, host)
              + Collections.frequency(gatewayHosts.subList(0, number), host);
      gateways.add(
          new GatewayEntry(
              GatewayEntry.usualName(region, number / Workload.REGIONS),
              region,
              new HostPort(host, port + taken),
              null,
              List.of(),
              slackened(clocks.get(number))));
    }
    GatewaysFile.write(out, gateways);
    if (security != null) {
      CertificateAuthority authority = CertificateAuthority.load(security);
      for (GatewayEntry gateway : gateways) {
        authority.issue(gateway);
      }
    }
    System.err.printf(
        "On %s: ./tidemark gateway --config %s --name %s%s%n",
        gatewayHosts.get(0), out, gateways.get(0).name(), secure ? "" : " --insecure");
  }

  private ClockSpec slackened(ClockSpec clock) {
    return new ClockSpec(
        clock.offset(),
        clock.boundMicros() + slackMs * Micros.MILLI,
        clock.driftPpm(),
        clock.maxOffset());
  }

  private NodeEntry entry(int node, String name, ClockSpec clock) {
    String host = hosts.get(node);
    int first = port + 2 * Collections.frequency(hosts.subList(0, node), host);

    return new NodeEntry(
        new HostPort(host, first + 1),
        new HostPort(host, first),
        null,
        data.resolve(name),
        slackened(clock));
  }
}
