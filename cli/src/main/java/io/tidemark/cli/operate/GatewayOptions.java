package io.tidemark.cli.operate;

import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The part of {@code init} that lists gateways, and makes their certificates. */
final class GatewayOptions {
  @Option(
      names = "--gateways",
      split = ",",
      paramLabel = "HOST@REGION",
      description = "One for each gateway. If D has a cluster, they are added to its list.")
  private List<String> hosts = List.of();

  @Option(
      names = "--gateway-alias",
      paramLabel = "HOST",
      description =
          "A further name on those gateways' certificates, such as their load balancer's.")
  private List<String> aliases = List.of();

  boolean areGiven() {
    return !hosts.isEmpty();
  }

  /** Those of the list, and then the new ones. It writes nothing. */
  List<GatewayEntry> describe(
      List<GatewayEntry> listed, List<String> regions, List<NodeEntry> nodes, int port) {
    if (hosts.isEmpty() && !aliases.isEmpty()) {
      throw new SetupException("--gateway-alias needs --gateways.");
    }
    List<String> names =
        aliases.stream().map(alias -> HostPort.parseClient(alias + ":" + port).host()).toList();
    List<GatewayEntry> all = new ArrayList<>(listed);
    Set<HostPort> addresses = new HashSet<>();
    nodes.forEach(node -> addresses.addAll(List.of(node.client(), node.peer())));
    listed.forEach(gateway -> addresses.add(gateway.client()));
    Set<String> taken =
        listed.stream().map(GatewayEntry::name).collect(Collectors.toCollection(HashSet::new));
    for (String host : hosts) {
      String[] parts = host.split("@", 2);
      if (parts.length < 2 || !regions.contains(parts[1])) {
        throw new SetupException(
            "The gateway '%s' must be HOST@REGION, with one of %s.".formatted(host, regions));
      }
      HostPort address = HostPort.parseClient(parts[0] + ":" + port);
      while (!addresses.add(address)) {
        address = new HostPort(address.host(), address.port() + 1);
      }
      int place = 0;
      while (!taken.add(GatewayEntry.usualName(parts[1], place))) {
        place++;
      }
      all.add(
          new GatewayEntry(
              GatewayEntry.usualName(parts[1], place), parts[1], address, null, names, null));
    }
    return all;
  }

  /** Writes the list that {@link #describe} gave, and the certificates of its new gateways. */
  void write(Path clusterFile, @Nullable SecurityConfig security, List<GatewayEntry> all)
      throws IOException {
    List<GatewayEntry> added = all.subList(all.size() - hosts.size(), all.size());
    if (security != null) {
      CertificateAuthority authority = CertificateAuthority.load(security);
      for (GatewayEntry gateway : added) {
        authority.issue(gateway);
      }
    }
    GatewaysFile.write(clusterFile, all);
    System.err.printf(
        "Wrote %s. Each gateway needs it and %s%s.%n",
        GatewaysFile.beside(clusterFile),
        clusterFile.getFileName(),
        security == null
            ? ""
            : ", tls/ca.pem, and its own tls/gateways/NAME.pem and NAME.key. Give it no node's key");
    System.err.printf(
        "On %s: ./tidemark gateway --config %s --name %s%s%n",
        added.get(0).client().host(),
        clusterFile,
        added.get(0).name(),
        security == null ? " --insecure" : "");
  }
}
