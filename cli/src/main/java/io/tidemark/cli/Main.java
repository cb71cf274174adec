package io.tidemark.cli;

import io.tidemark.cli.audit.AuditCommand;
import io.tidemark.cli.audit.CheckpointCommand;
import io.tidemark.cli.audit.ExportCommand;
import io.tidemark.cli.demo.DemoCommand;
import io.tidemark.cli.importing.ImportCommand;
import io.tidemark.cli.operate.CacheCommand;
import io.tidemark.cli.operate.DownCommand;
import io.tidemark.cli.operate.FaultCommand;
import io.tidemark.cli.operate.GatewayCommand;
import io.tidemark.cli.operate.InitCommand;
import io.tidemark.cli.operate.NodeCommand;
import io.tidemark.cli.operate.StartCommand;
import io.tidemark.cli.operate.UpCommand;
import io.tidemark.cli.use.ClockCommand;
import io.tidemark.cli.use.ConfigureCommand;
import io.tidemark.cli.use.EventsCommand;
import io.tidemark.cli.use.FoundCommand;
import io.tidemark.cli.use.GetCommand;
import io.tidemark.cli.use.IdentitiesCommand;
import io.tidemark.cli.use.MembersCommand;
import io.tidemark.cli.use.PairsCommand;
import io.tidemark.cli.use.RecoverCommand;
import io.tidemark.cli.use.ReplayCommand;
import io.tidemark.cli.use.SendCommand;
import io.tidemark.cli.use.SqlCommand;
import io.tidemark.cli.use.StatusCommand;
import io.tidemark.cli.use.TailCommand;
import io.tidemark.cli.use.ViewsCommand;
import io.tidemark.host.ColdStoreException;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The command line. It exits with 0 if all went well, 1 if not, and 2 if it was misspelt. */
@Command(
    name = "tidemark",
    description = "Windowed totals and time joins that agree across nodes with imperfect clocks.",
    versionProvider = Main.Version.class,
    footer = {
      "%nAlso:",
      "  bench     Runs a workload on a new cluster, and checks every answer.",
      "  kafka     Reads Kafka's topics into a cluster.",
      "  simulate  Runs the deterministic simulation.",
      "%nStart with: tidemark demo"
    })
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          StartCommand.class,
          DownCommand.class,
          FaultCommand.class,
          MembersCommand.class,
          ConfigureCommand.class,
          SqlCommand.class,
          ViewsCommand.class,
          RecoverCommand.class,
          IdentitiesCommand.class,
          ImportCommand.class,
          AuditCommand.class,
          CheckpointCommand.class,
          ExportCommand.class,
          ReplayCommand.class,
          SendCommand.class,
          TailCommand.class,
          GetCommand.class,
          PairsCommand.class,
          EventsCommand.class,
          StatusCommand.class,
          ClockCommand.class,
          InitCommand.class,
          NodeCommand.class,
          GatewayCommand.class,
          FoundCommand.class,
          CacheCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean version;

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {Build.CURRENT.toString()};
    }
  }

  public static void main(String[] args) {
    // Some locales have digits of their own, which would get into files' names and into commands.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    // Reading every command's options would be much of the start. See journal/replay-speed.md.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    System.exit(commandLine(new Main(), named.isEmpty() ? COMMANDS : named).execute(args));
  }

  public static CommandLine commandLine() {
    return commandLine(new Main(), COMMANDS);
  }

  /** Parses and fails as every command does. */
  public static CommandLine commandLine(Object root) {
    return commandLine(root, List.of());
  }

  private static CommandLine commandLine(Object root, List<Class<?>> subcommands) {
    CommandLine line = new CommandLine(root);
    subcommands.forEach(line::addSubcommand);
    return line.setOut(standardOutput())
        .setExecutionStrategy(Main::runAndCheckOutput)
        .setUsageHelpWidth(100)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command));
  }

  /** It writes keys as UTF-8 in any locale, and tells of the errors that System.out swallows. */
  private static PrintWriter standardOutput() {
    PrintStream stream = System.out;
    return new PrintWriter(stream, true, StandardCharsets.UTF_8) {
      @Override
      public boolean checkError() {
        return super.checkError() || stream.checkError();
      }
    };
  }

  private static int runAndCheckOutput(CommandLine.ParseResult parsed) {
    int exit = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.commandSpec().commandLine();
    if (command.getOut().checkError()) {
      command.getErr().println("The output could not be written, and is not complete.");
      return 1;
    }
    return exit;
  }

  /** The user's mistakes get their message alone. Ours get a stack trace. */
  private static int explain(Exception failure, CommandLine command) throws Exception {
    if (failure instanceof SetupException
        || failure instanceof ColdStoreException
        || failure instanceof IllegalArgumentException) {
      command.getErr().println(failure.getMessage());
    } else if (failure instanceof IOException || failure instanceof UncheckedIOException) {
      command.getErr().println(failure);
    } else {
      throw failure;
    }
    return 1;
  }
}
