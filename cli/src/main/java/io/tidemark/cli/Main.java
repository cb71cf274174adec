package io.tidemark.cli;

import io.tidemark.cli.audit.AuditCommand;
import io.tidemark.cli.demo.DemoCommand;
import io.tidemark.cli.operate.DownCommand;
import io.tidemark.cli.operate.FaultCommand;
import io.tidemark.cli.operate.InitCommand;
import io.tidemark.cli.operate.NodeCommand;
import io.tidemark.cli.operate.StartCommand;
import io.tidemark.cli.operate.UpCommand;
import io.tidemark.cli.use.ClockCommand;
import io.tidemark.cli.use.GetCommand;
import io.tidemark.cli.use.MembersCommand;
import io.tidemark.cli.use.PairsCommand;
import io.tidemark.cli.use.SendCommand;
import io.tidemark.cli.use.StatusCommand;
import io.tidemark.cli.use.TailCommand;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The command line. It exits with 0 if all went well, 1 if not, and 2 if it was misspelt. */
@Command(
    name = "tidemark",
    description = "Windowed totals and time joins that agree across nodes with imperfect clocks.",
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      StartCommand.class,
      DownCommand.class,
      FaultCommand.class,
      MembersCommand.class,
      AuditCommand.class,
      SendCommand.class,
      TailCommand.class,
      GetCommand.class,
      PairsCommand.class,
      StatusCommand.class,
      ClockCommand.class,
      InitCommand.class,
      NodeCommand.class,
    },
    footer = {
      "%nAlso:",
      "  bench     Runs a workload on a new cluster, and checks every answer.",
      "  simulate  Runs the deterministic simulation.",
      "%nStart with: tidemark demo"
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  public static CommandLine commandLine() {
    return commandLine(new Main());
  }

  /** Parses and fails as every command does. */
  public static CommandLine commandLine(Object root) {
    return new CommandLine(root)
        .setUsageHelpWidth(100)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command));
  }

  /** The user's mistakes get their message alone. Ours get a stack trace. */
  private static int explain(Exception failure, CommandLine command) throws Exception {
    if (failure instanceof SetupException || failure instanceof IllegalArgumentException) {
      command.getErr().println(failure.getMessage());
    } else if (failure instanceof IOException || failure instanceof UncheckedIOException) {
      command.getErr().println(failure);
    } else {
      throw failure;
    }
    return 1;
  }
}
