package io.tidemark.cli.operate;

import io.tidemark.server.launch.NodeProcess;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Runs one node, as on a real machine.",
    footer = {"%nExample:", "  tidemark node --config /etc/tidemark/cluster.toml --name london-0"})
public final class NodeCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path config;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Which of its nodes this is. A test may repeat it, to run several in one JVM.")
  private List<String> names;

  // Off by default, as anyone who reaches a port could then read and write. It does without
  // credentials, and saves the CPU of TLS: 21.2 s per million events against 24.1 (BENCHMARKS.md).
  // Turn it on only in a network that nobody else can reach. See journal/client-on-netty.md.
  @Option(names = "--insecure", description = "Listens beyond loopback even without credentials.")
  private boolean insecure;

  @Override
  public void run() {
    NodeProcess.run(config, names, insecure);
  }
}
