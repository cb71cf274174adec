package io.tidemark.cli.audit;

import io.tidemark.cli.use.ClusterOptions;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.history.MissingHistoryException;
import io.tidemark.host.ColdStoreException;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The options that say where a cluster's history is: in folders, in a cold store, or on its nodes.
 */
public final class SourceOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--data",
      arity = "1..*",
      paramLabel = "DIR",
      description = "Nodes' data folders, or copies of them. --dir takes any folder of those too.")
  private List<Path> data = new ArrayList<>();

  @Option(
      names = "--cold",
      paramLabel = "URL",
      description = "A cold store, as the setting cold names it. No node is needed.")
  private @Nullable String cold;

  @Option(
      names = "--identity",
      paramLabel = "HEX",
      description = "With --cold: which cluster, if the store has several.")
  private @Nullable String identity;

  // Off by default, as such history ends where the removal began, and is no longer the cluster's.
  // Turn it on to read what an old backup has brought. See journal/agreed-removal.md.
  @Option(
      names = "--set-aside",
      description =
          "With data folders and --to: reads the history that nodes have set aside, since it is older than what keep has removed.")
  private boolean setAside;

  /** A command's work, which gives its exit code. */
  public interface Work {
    int with(AuditSource source) throws IOException;
  }

  public boolean json() {
    return cluster.json;
  }

  /** Misuse, and whatever but damage keeps the work from ending, give the exit code 2. */
  public int run(Work work) throws IOException {
    try {
      return work.with(setAside ? withSetAsideHistory(open()) : open());
    } catch (SetupException | ColdStoreException e) {
      command.commandLine().getErr().println(e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      if (e.getCause() instanceof ColdStoreException unreachable) {
        command.commandLine().getErr().println(unreachable.getMessage());
      } else if (isDamage(e)) {
        throw e;
      } else {
        command.commandLine().getErr().println(e);
      }
    }
    return ExitCode.USAGE;
  }

  private static boolean isDamage(@Nullable Throwable failure) {
    return failure instanceof MissingHistoryException
        || failure instanceof DamagedException
        || failure instanceof MalformedException
        || (failure != null && isDamage(failure.getCause()));
  }

  /** Whether the command line says where a history is. */
  public boolean isGiven() {
    return Stream.of("--dir", "--data", "--url", "--cold")
        .anyMatch(command.commandLine().getParseResult()::hasMatchedOption);
  }

  public AuditSource open() throws IOException {
    List<Path> roots = new ArrayList<>(data);
    cluster.dir().ifPresent(roots::add);
    boolean namesUrl = command.commandLine().getParseResult().hasMatchedOption("--url");
    long named = Stream.of(!roots.isEmpty(), cold != null, namesUrl).filter(is -> is).count();
    if (named > 1 || (named == 0 && !cluster.hasUrl())) {
      throw new SetupException(
          "Say where the history is, in one of these ways: --dir D or --data DIR..., --url URL, or --cold URL.");
    } else if (identity != null && (cold == null || !identity.matches("[0-9a-f]{8}"))) {
      throw new SetupException("--identity goes with --cold, and takes eight hexadecimal digits.");
    } else if (cold != null) {
      return coldHistory(cold);
    }
    boolean asksNodes = data.isEmpty() && cluster.dir().map(SourceOptions::isFromInit).orElse(true);
    return asksNodes ? RunningCluster.find(cluster.connect()) : DataFolders.find(roots);
  }

  private AuditSource withSetAsideHistory(AuditSource source) {
    if (source instanceof DataFolders folders
        && command.commandLine().getParseResult().hasMatchedOption("--to")) {
      return folders.withSetAsideHistory();
    }
    throw new SetupException(
        "--set-aside needs the data folders, and --to with a time at which that history had not yet ended.");
  }

  /** Such a folder has the nodes' addresses, and their data is on other machines. */
  private static boolean isFromInit(Path dir) {
    try {
      return Files.exists(dir.resolve(ClusterFile.NAME)) && !DataFolders.areIn(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ColdHistory coldHistory(String text) throws IOException {
    ColdUrl url;
    try {
      url = ColdUrl.parse(text);
    } catch (IllegalArgumentException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
    return ColdHistory.find(
        ObjectStores.at(url),
        identity == null
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseUnsignedInt(identity, 16)));
  }
}
