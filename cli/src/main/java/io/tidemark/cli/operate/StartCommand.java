package io.tidemark.cli.operate;

import io.tidemark.server.local.LocalCluster;
import java.util.List;
import java.util.OptionalInt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = "Starts a stopped node's process again, without waiting for it to be ready.",
    footer = {"%nExample:", "  tidemark start --dir /tmp/six london-0"})
public final class StartCommand implements Runnable {
  @Mixin private DirOption dir;

  @Parameters(paramLabel = "NODE", description = "The name of a node or a gateway.")
  private String name;

  @Override
  public void run() {
    LocalCluster local = dir.open();
    OptionalInt gateway = local.gateways().numberOf(name);
    if (gateway.isPresent()) {
      local.gateways().start(List.of(gateway.getAsInt()));
      System.err.printf(
          "%s runs. Its log is %s.%n", name, local.gateways().log(gateway.getAsInt()));
      return;
    }
    int node = local.file().numberOf(name);
    String state = local.startNode(node) ? "is starting" : "was running already";
    System.err.printf(
        "%s %s, as process %d. Its log is %s.%n", name, state, local.pid(node), local.log(node));
  }
}
