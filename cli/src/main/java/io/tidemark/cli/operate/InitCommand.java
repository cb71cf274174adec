package io.tidemark.cli.operate;

import io.tidemark.cli.use.ClockCommand;
import io.tidemark.clock.ClockWitnesses;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterSize;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.RegionChanges;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survival;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Makes a real cluster's file, certificates and tokens.",
    footer = {
      "%nExamples:",
      "  tidemark init --dir prod --hosts 10.0.0.7,10.1.0.7,10.2.0.7",
      "  tidemark init --dir prod --hosts a.example@london,b.example@tokyo,c.example@virginia",
      "  tidemark init --dir prod --gateways 10.0.1.1@london,10.0.1.2@london --gateway-alias ingest.example",
      "  tidemark init --dir prod --renew london-0"
    })
public final class InitCommand implements Callable<Integer> {
  /** The round trip to a region that is not one of the six, until the operator gives it. */
  private static final int GUESSED_MS = 100;

  private static final List<String> LOOPBACK = List.of("127.0.0.1", "127.0.0.1", "127.0.0.1");

  @Option(names = "--dir", required = true, paramLabel = "D", description = "Where they go.")
  private Path dir;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[@REGION[@ZONE]]",
      description =
          "One for each node: at least three, or one for development. A region may have any name. Without one, they take the usual six in turn. Default: three on loopback.")
  private List<String> hosts = LOOPBACK;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "For clients; peers use the next. Default: 7400.")
  private int port = 7400;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Each node keeps its data in FOLDER/NAME. Default: D/data.")
  private Path data = Path.of("data");

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Overrides a setting, or gives round trips: region.NAME=OTHER:MS,...")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--clock-bound",
      paramLabel = "DURATION",
      description = "How wrong the clocks may be, such as 50ms. Default: ask chrony.")
  private String clockBound = "0";

  // Off by default, as anyone who reaches a port could then read and write. It does without
  // credentials, and saves the CPU of TLS: 21.2 s per million events against 24.1 (BENCHMARKS.md).
  // Turn it on only in a network that nobody else can reach. See journal/client-on-netty.md.
  @Option(names = "--insecure", description = "Makes no certificates or tokens.")
  private boolean insecure;

  @Option(
      names = "--renew",
      paramLabel = "NODE",
      description =
          "Only makes a new key and certificate for this node, at its address in D's cluster file. For a gateway, give gateways/NAME.")
  private @Nullable String renew;

  @Mixin private GatewayOptions gateways;

  @Override
  public Integer call() throws IOException {
    Path path = dir.resolve(ClusterFile.NAME);
    if (renew != null) {
      renew(path, renew);
    } else if (Files.exists(path) && gateways.areGiven() && hosts.equals(LOOPBACK)) {
      ClusterFile file = ClusterFile.read(path);
      gateways.write(
          path,
          file.security(),
          gateways.describe(
              GatewaysFile.read(path), file.listed().regions().names(), file.nodes(), port));
    } else if (Files.exists(path)) {
      throw new SetupException(path + " exists already. Edit it, or choose another --dir.");
    } else {
      create(path);
    }
    return 0;
  }

  private void create(Path path) throws IOException {
    List<Member> members = new ArrayList<>();
    List<NodeEntry> nodes = new ArrayList<>();
    Regions regions = regions();
    for (String host : hosts) {
      Member member = member(host, regions, members);
      members.add(member);
      nodes.add(entry(host.replaceFirst("@.*", ""), member.name(), nodes));
    }
    Map<String, String> values = new LinkedHashMap<>(settings);
    values.keySet().removeIf(RegionChanges::isOne);
    var cluster = new Cluster(members, regions, Settings.of(values));
    long bound = Micros.parse(clockBound);
    List<GatewayEntry> listed = gateways.describe(List.of(), regions.names(), nodes, port);
    Files.createDirectories(dir);
    SecurityConfig security = insecure ? null : new Credentials(dir).create(cluster, nodes);
    new ClusterFile(UUID.randomUUID().toString(), cluster, nodes, false, false, bound, security)
        .write(path);
    System.err.println("Wrote " + path + ".");
    Layout layout = new Layout(cluster);
    System.err.printf(
        "It survives %s. Keys are computed in %s.%n",
        Survival.of(layout, node -> true).describe(), String.join(", ", layout.ownerRegions()));
    if (cluster.size() > 1 && !settings.containsKey("partitions")) {
      System.err.printf(
          "It has %d partitions, for life, so at most %d nodes will ever compute keys. If it may grow beyond that, make it again with --set partitions=N, for a third of the nodes that it may reach.%n",
          layout.partitions(), layout.partitions() * cluster.replicas());
    }
    if (!settings.containsKey("horizon")) {
      System.err.printf(
          "Its horizon is %s, for life, and older events are refused. If it may ever read from Kafka, make it again with --set horizon=10m, which outlasts a dead worker.%n",
          Micros.format(cluster.settings().horizonMicros()));
    }
    ClusterSize.warnings(cluster).forEach(warning -> System.err.println("Warning: " + warning));
    if (!insecure) {
      System.err.println(
          "Each machine needs that file, tls/ca.pem, and its own tls/NAME.pem and tls/NAME.key.");
      System.err.println(
          "Each client needs tls/ca.pem and one of tokens/. Keep tls/ca.key offline.");
    }
    List<String> small = ClockWitnesses.regionsThatBorrow(layout);
    if (gateways.areGiven()) {
      gateways.write(path, security, listed);
    } else if (!small.isEmpty()) {
      System.err.println(
          "Each node narrows its clock with those of some peers, its witnesses. Here they "
              + ClockCommand.describeSmallRegions(small));
    }
    System.err.printf(
        "Next: ./tidemark node --config %s --name %s%s%n",
        path, cluster.name(0), insecure ? " --insecure" : "");
    System.err.printf(
        "Then, once, when every node runs: ./tidemark found --dir %s%n",
        path.toAbsolutePath().getParent());
  }

  /** The six whose round trips are known, and then any others that the hosts are in. */
  private Regions regions() {
    List<String> named =
        hosts.stream()
            .filter(host -> host.contains("@"))
            .map(host -> host.split("@", 3)[1])
            .distinct()
            .toList();
    for (String name : named) {
      if (!Regions.isValidName(name)) {
        throw new SetupException("The region '" + name + "' " + Regions.NAME_RULE + ".");
      }
    }
    Regions regions =
        RegionChanges.apply(
            Regions.STANDARD.withNames(named, GUESSED_MS), settings, region -> false);
    for (String name : named) {
      if (!Regions.STANDARD.names().contains(name)) {
        List<String> guessed =
            named.stream()
                .filter(other -> !other.equals(name) && !gives(name, other) && !gives(other, name))
                .toList();
        if (!guessed.isEmpty()) {
          System.err.printf(
              "Warning: %s is not one of %s, so its round trips to %s are taken as %d ms. Give them with --set region.%1$s=%s:MS, or later with `tidemark configure`.%n",
              name,
              Regions.STANDARD.names(),
              String.join(" and ", guessed),
              GUESSED_MS,
              guessed.get(0));
        }
      }
    }
    return regions;
  }

  private boolean gives(String region, String other) {
    return ("," + settings.get(RegionChanges.PREFIX + region))
        .replace(" ", "")
        .contains("," + other + ":");
  }

  private static Member member(String host, Regions table, List<Member> earlier) {
    List<String> regions = table.names();
    String[] parts = host.split("@", 3);
    int region =
        parts.length > 1
            ? regions.indexOf(parts[1])
            : earlier.size() % Regions.STANDARD.names().size();
    if (parts.length > 2 && !Member.isValidZone(parts[2])) {
      throw new SetupException("The zone of " + host + " " + Member.ZONE_RULE + ".");
    }
    long place = earlier.stream().filter(member -> member.region() == region).count();
    return new Member(
        regions.get(region) + "-" + place, region, parts.length > 2 ? parts[2] : Member.NO_ZONE);
  }

  /** Nodes that share a host take the next two ports each. */
  private NodeEntry entry(String host, String name, List<NodeEntry> earlier) {
    String bare = HostPort.parseClient(host + ":" + port).host();
    int first =
        port + 2 * (int) earlier.stream().filter(node -> node.client().host().equals(bare)).count();
    return new NodeEntry(
        new HostPort(bare, first + 1), new HostPort(bare, first), null, data.resolve(name), null);
  }

  private static void renew(Path path, String node) throws IOException {
    ClusterFile file = ClusterFile.read(path);
    if (file.security() == null) {
      throw new SetupException("This cluster has no certificates to renew.");
    }
    Optional<GatewayEntry> gateway =
        GatewaysFile.read(path).stream()
            .filter(one -> SecurityConfig.subjectOfGateway(one.name()).equals(node))
            .findFirst();
    if (gateway.isPresent()) {
      CertificateAuthority.load(file.security()).issue(gateway.get());
    } else if (SecurityConfig.isGateway(node)) {
      throw new SetupException("There is no such gateway in " + GatewaysFile.beside(path) + ".");
    } else {
      CertificateAuthority.load(file.security())
          .issue(node, file.node(file.numberOf(node)).client().host());
    }
    System.err.printf(
        "Wrote %s and %s.%n", file.security().certificate(node), file.security().key(node));
  }
}
