package io.tidemark.cli.operate;

import io.tidemark.server.launch.GatewayProcess;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SetupException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description =
        "Runs a gateway: it stamps events for the nodes of its region, and passes reads on. It has no disk.",
    footer = {
      "%nExamples:",
      "  tidemark gateway --config /etc/tidemark/cluster.toml --name london-g0",
      "  tidemark gateway --config cluster.toml --name web-17 --region london --listen 0.0.0.0:7400"
    })
public final class GatewayCommand implements Runnable {
  private static final String USUAL_ADDRESS = "127.0.0.1:7400";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file. It needs to list only one node that is still a member.")
  private Path config;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "That of its certificate. A test may repeat it, to run several in one JVM.")
  private List<String> names;

  @Option(
      names = "--region",
      paramLabel = "REGION",
      description = "Where it is. Default: as gateways.toml says, beside the cluster file.")
  private @Nullable String region;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Default: as gateways.toml says or, with --region, " + USUAL_ADDRESS + ".")
  private @Nullable String listen;

  // Off by default, as anyone who reaches a port could then read and write. It does without
  // credentials, and saves the CPU of TLS. Turn it on only in a network that nobody else can reach.
  // See journal/client-on-netty.md.
  @Option(names = "--insecure", description = "Listens beyond loopback even without credentials.")
  private boolean insecure;

  @Override
  public void run() {
    if (names.size() > 1 && (region != null || listen != null)) {
      throw new SetupException(
          "--region and --listen are for one gateway. List several in gateways.toml.");
    }
    List<GatewayEntry> entries =
        region == null
            ? GatewayProcess.listed(config, names)
            : List.of(
                new GatewayEntry(
                    names.get(0), region, HostPort.parse(USUAL_ADDRESS), null, List.of(), null));
    GatewayProcess.run(config, entries.stream().map(this::withListen).toList(), insecure);
  }

  private GatewayEntry withListen(GatewayEntry entry) {
    return listen == null
        ? entry
        : new GatewayEntry(
            entry.name(),
            entry.region(),
            HostPort.parse(listen),
            null,
            entry.aliases(),
            entry.simulatedClock());
  }
}
