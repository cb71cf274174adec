package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.MembersResponse;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.cli.members.RetryLoop;
import io.tidemark.recovery.folder.FolderReport;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@code recover} can see: the stopped folders on this machine, and the nodes that answer. It
 * connects only when a plan needs that, since a node's own machine may have no token.
 */
public final class Situation {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Optional<Path> dir;
  private final Supplier<MembersClient> connect;
  private final OptionalInt identity;
  private final RetryLoop progress;
  private @Nullable MembersClient client;
  private @Nullable MembersResponse members;

  /** {@code dir} has the cluster file, or is where a local cluster is to be made. */
  public Situation(
      Optional<Path> dir,
      Supplier<MembersClient> connect,
      OptionalInt identity,
      PrintWriter progress) {
    this.dir = dir;
    this.identity = identity;
    this.connect = connect;
    this.progress = new RetryLoop(progress);
  }

  Optional<Path> dir() {
    return dir;
  }

  /** The one whose history the operator wants to go on, of those in the cold store. */
  OptionalInt identity() {
    return identity;
  }

  /** That, as in {@link Plan#options}. */
  String identityOption() {
    return identity.isPresent() ? " --identity %08x".formatted(identity.getAsInt()) : "";
  }

  RemoveGoneMembers lossOf(List<String> nodes) {
    return new RemoveGoneMembers(client(), nodes, true, progress).continuing(identity);
  }

  RetryLoop progress() {
    return progress;
  }

  boolean isNewFolder() {
    return dir.filter(folder -> !Files.exists(folder.resolve(ClusterFile.NAME))).isPresent();
  }

  /** Empty if the cluster was named by its address. */
  Optional<LocalCluster> local() {
    return dir.map(LocalCluster::open);
  }

  /** A cluster of this machine's processes, if none of them runs. */
  Optional<LocalCluster> stoppedLocal() {
    return local().filter(local -> local.file().simulated() && local.pids().isEmpty());
  }

  /** By name, the data folders on this machine in which no node runs. */
  SortedMap<String, StoppedFolder> stoppedFolders() {
    SortedMap<String, StoppedFolder> folders = new TreeMap<>();
    local()
        .ifPresent(
            local -> {
              Path config = local.dir().resolve(ClusterFile.NAME);
              boolean someRun = local.file().simulated() && !local.pids().isEmpty();
              for (int node : local.nodes()) {
                String name = local.cluster().name(node);
                // Looking takes the folder's lock, which a process that is just starting needs.
                if (!someRun || !local.running(node)) {
                  StoppedFolder.of(local.file(), config, name)
                      .ifPresent(folder -> folders.put(name, folder));
                }
              }
            });
    return folders;
  }

  /**
   * Those of some nodes, for a command that changes them. It refuses to guess whose a folder is.
   */
  SortedMap<String, StoppedFolder> stoppedFoldersOf(List<String> nodes) {
    SortedMap<String, StoppedFolder> folders = stoppedFolders();
    folders.keySet().retainAll(nodes);
    Map<Path, String> namesByPath = new HashMap<>();
    folders.forEach(
        (name, folder) -> {
          String other = namesByPath.put(folder.path(), name);
          if (other != null) {
            throw new SetupException(
                "The folder %s does not say whether it is %s's or %s's. Name only this machine's node."
                    .formatted(folder.path(), other, name));
          }
        });
    return folders;
  }

  MembersClient client() {
    if (client == null) {
      client = connect.get();
    }
    return client;
  }

  /** Fails by {@link SetupException} if no node answers. */
  MembersResponse members() {
    if (members == null) {
      if (stoppedLocal().isPresent()) {
        throw new SetupException("No node runs. Start the cluster with `tidemark up`.");
      }
      members = client().list();
    }
    return members;
  }

  /** The same, with some patience for nodes that have just been started. Some may stay silent. */
  MembersResponse awaitMembers() {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    progress.until(
        () -> {
          if (System.nanoTime() - untilNanos > 0) {
            return Optional.empty();
          }
          members = client().poll();
          return members.silent().stream()
              .findFirst()
              .map(name -> "Waiting to hear from " + name + ".");
        });
    return members();
  }

  /** Empty if no node answers, and stopped folders are all that there is to go by. */
  Optional<MembersResponse> membersIfAny() {
    try {
      return Optional.of(members());
    } catch (SetupException silence) {
      if (stoppedLocal().isEmpty() && stoppedFolders().isEmpty()) {
        throw silence;
      }
      return Optional.empty();
    }
  }

  /** As {@link MembersResponse#incident}, and empty if no node answers. */
  Optional<List<String>> incident(String code) {
    return membersIfAny().flatMap(seen -> seen.incident(code));
  }

  /** One line. */
  public String summary() {
    return isNewFolder()
        ? "the folder has no cluster"
        : membersIfAny()
            .map(seen -> seen.json().at("/diagnosis/summary"))
            .map(JsonNode::asText)
            .orElseGet(this::summaryOfFolders);
  }

  private String summaryOfFolders() {
    List<FolderReport> reports =
        stoppedFolders().values().stream().flatMap(folder -> folder.report().stream()).toList();
    if (reports.isEmpty()) {
      return "no node answers, and no folder here has data";
    }
    long doubted = reports.stream().filter(FolderReport::isDoubted).count();
    return doubted == 0
        ? "no node answers; the folders here look current, so just start the nodes unless a disk was reverted"
        : "no node answers; copies among the folders here: %d of %d"
            .formatted(doubted, reports.size());
  }
}
