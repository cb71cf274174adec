package io.tidemark.cli.demo;

import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Runs a throwaway cluster under live load, lets you break it, and ends with an audit.",
    footer = {
      "%nExamples:",
      "  tidemark demo",
      "  tidemark demo --nodes 12 --rate 20000 --wan --seconds 30",
      "%nExits with 0 if the audit matches to the cent, and 1 if not."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int MAX_NODES = 48;
  private static final int HIGHEST_RATE = 200_000;
  private static final int LAST_WORDS_MINUTES = 3;

  @Spec private CommandSpec command;

  @Option(names = "--nodes", paramLabel = "N", description = "Each is a process. Default: 6.")
  private int nodes = 6;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "So many take the events and the reads. Default: none.")
  private int gateways;

  @Option(names = "--rate", paramLabel = "R", description = "Events a second. Default: 2000.")
  private int rate = 2_000;

  @Option(names = "--seconds", paramLabel = "S", description = "Default: until q or Ctrl-C.")
  private int seconds;

  @Option(names = "--port", paramLabel = "P", description = "The first of 2N. Default: free ones.")
  private @Nullable Integer port;

  // Off by default, as it only slows things down. It gives one machine the delays between real
  // regions, and has no gain to measure. Turn it on to see realistic times. See
  // journal/distance.md.
  @Option(names = "--wan", description = "Delays traffic between regions.")
  private boolean wan;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 1 || nodes > MAX_NODES || rate < 1 || rate > HIGHEST_RATE || seconds < 0) {
      throw new CommandLine.ParameterException(
          command.commandLine(),
          "Give 1 to %s --nodes, a --rate of 1 to %s, and 0 or more --seconds. For more, use bench."
              .formatted(MAX_NODES, HIGHEST_RATE));
    }
    var keyboard = new DemoInput(System.in);
    var exit = new CompletableFuture<Integer>();
    // Ctrl-C is the same as q: the process stays for the audit, and exits with its verdict.
    Thread onInterrupt =
        new Thread(
            () -> {
              keyboard.quit();
              Runtime.getRuntime()
                  .halt(exit.completeOnTimeout(1, LAST_WORDS_MINUTES, TimeUnit.MINUTES).join());
            });
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    int status = 1;
    try {
      status = runInTemporaryFolder(keyboard) ? 0 : 1;
      return status;
    } finally {
      exit.complete(status);
    }
  }

  private boolean runInTemporaryFolder(DemoInput keyboard)
      throws IOException, InterruptedException {
    PrintWriter err = command.commandLine().getErr();
    Path dir = Files.createTempDirectory("tidemark-demo-");
    var spec = new LocalSpec(dir).nodes(nodes).gateways(gateways).wan(wan);
    err.printf("Starting %s nodes in %s.%n", nodes, dir);
    boolean keep = false;
    try (LocalCluster local = LocalCluster.start(port == null ? spec : spec.port(port))) {
      local.release();
      local.awaitReady(
          ready -> {
            if (keyboard.hasQuit()) {
              throw new SetupException("Stopped before the cluster was ready.");
            }
          });
      keep = true;
      boolean match = new Demo(local, keyboard, command.commandLine().getOut()).run(rate, seconds);
      keep = !match;
      return match;
    } finally {
      if (keep) {
        err.println("The nodes' data and logs are kept in " + dir + ".");
      } else {
        Folders.delete(dir);
      }
    }
  }
}
