package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Carries out {@code restore}: an accepted loss in which no member is given up. */
public final class RestoreBackups {
  /**
   * Lost objects of lanes and archives take three. A store that loses ever more needs an operator.
   */
  private static final int MAX_RECORDS = 5;

  private final MembersClient client;
  private final RetryLoop waiting;

  public RestoreBackups(MembersClient client, PrintWriter progress) {
    this.client = client;
    waiting = new RetryLoop(progress);
  }

  /**
   * Starts the nodes of a local cluster that do not run, and waits until they answer. If none runs,
   * their folders are first marked as backups, and they start with those settings.
   */
  public void start(LocalCluster local, Map<String, String> settings) {
    if (!local.file().simulated()) {
      return;
    }
    if (local.pids().isEmpty()) {
      declareBackups(local, local.cluster().settings().with(settings));
      LocalCluster.start(new LocalSpec(local.dir()).settings(settings).detached(true));
    } else {
      local.nodes().stream().filter(node -> !local.running(node)).forEach(local::startNode);
    }
    waiting.until(
        () -> {
          local.requireRunning(local.nodes());
          try {
            MembersResponse members = client.poll();
            local.nodes().stream()
                .filter(node -> members.node(local.cluster().name(node)).isPresent())
                .forEach(node -> client.only(local.address(node)).status());
            return Optional.empty();
          } catch (MembersClient.Unavailable e) {
            return Optional.of("Waiting for the nodes to start.");
          }
        });
    MembersResponse members = client.list();
    local.nodes().stream()
        .map(local.cluster()::name)
        .filter(name -> !members.hasEverHad(name))
        .forEach(
            name ->
                waiting.say(
                    "The backups have no member %s. Use the cluster file from their time, and add nodes again afterwards."
                        .formatted(name)));
  }

  /**
   * Marks all, since a block snapshot does not look like a backup. The mark makes a loss of the
   * time since the stop, so it refuses if too few look like one. Nor does it start them then:
   * snapshots would give finals without the later events.
   */
  private static void declareBackups(LocalCluster local, Settings settings) {
    Path config = local.dir().resolve(ClusterFile.NAME);
    Map<String, StoppedFolder> folders = new TreeMap<>();
    for (int node : local.nodes()) {
      String name = local.cluster().name(node);
      StoppedFolder.of(local.file(), config, name).ifPresent(found -> folders.put(name, found));
    }
    boolean hasStore = settings.cold().url().isPresent();
    Map<String, StoppedFolder> complete = new TreeMap<>(folders);
    complete.values().removeIf(folder -> !folder.looksComplete(hasStore));
    Layout layout =
        complete.values().stream()
            .flatMap(folder -> folder.layout().stream())
            .max(Comparator.comparingInt(Layout::version))
            .orElseGet(() -> new Layout(local.file().cluster()));
    IntPredicate isComplete = node -> complete.containsKey(layout.cluster().name(node));
    if (IntStream.of(layout.members())
        .mapToObj(layout::holders)
        .allMatch(
            holders -> 2 * IntStream.of(holders).filter(isComplete).count() > holders.length)) {
      throw new SetupException(
          "Most holders of every lane have current data folders, so there is nothing to restore. Nothing was changed. Start the cluster with `tidemark up`, and run this again if its status asks for that. But if the disks were reverted to block snapshots, first run `touch lanes/seal-*` in each data folder, and then this command.");
    }
    folders.values().forEach(StoppedFolder::declareBackup);
  }

  /** Returns once finals flow. Fails by {@link SetupException} if nothing waits for that word. */
  public ObjectNode acceptLoss() {
    return declare(neededLoss());
  }

  /**
   * The same, but it also waits until every node has learnt what the cold store has. The first
   * record believes the store's manifests, so objects that then prove lost take a further one.
   */
  public ObjectNode goOnFromColdStore() {
    RemoveGoneMembers loss = neededLoss();
    for (int records = 1; ; records++) {
      try {
        ObjectNode outcome = declare(loss);
        awaitWhole(loss);
        return outcome;
      } catch (MembersClient.ChangeRejected refusal) {
        if (records == MAX_RECORDS || !loss.hasLeftOnlyGaps()) {
          throw refusal;
        }
        waiting.say("The cold store has lost some of the objects that its manifests name.");
        loss.beginAnotherRun();
      }
    }
  }

  private RemoveGoneMembers neededLoss() {
    waiting.until(this::unheardMembers);
    var loss = new RemoveGoneMembers(client, List.of(), true, waiting);
    if (!loss.isNeeded()) {
      throw new SetupException(
          "No lane has lost most of its current holders, so there is nothing to restore. Nothing was changed. A node whose folder alone is a backup catches up by itself.");
    }
    return loss;
  }

  private static ObjectNode declare(RemoveGoneMembers loss) {
    return loss.declare().retain("at_risk", "losses", "incomplete");
  }

  private void awaitWhole(RemoveGoneMembers loss) {
    waiting.until(
        () -> {
          MembersResponse members = client.poll();
          if (members.nodes().stream().allMatch(row -> row.path("whole").asBoolean())) {
            return Optional.empty();
          }
          loss.requireNotRefused(members);
          return Optional.of(
              "Waiting until every node is whole. If this lasts, see `tidemark status`.");
        });
  }

  private Optional<String> unheardMembers() {
    MembersResponse members = client.list();
    List<String> unheard =
        members.nodes().stream()
            .map(row -> row.get("name").asText())
            .filter(name -> !members.answered(name))
            .toList();
    if (members.urls().stream().allMatch(this::waitsToBeFounded)) {
      throw new SetupException(
          "Every data folder is empty. Stop the nodes, and put the backups in place first. Or give --cold.");
    }
    return unheard.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Waiting to hear from %s. Start each, with its backup or with an empty folder. For one that was removed after the backup, or has no machine, run 'tidemark members remove --gone --accept-loss' instead."
                .formatted(String.join(", ", unheard)));
  }

  private boolean waitsToBeFounded(String url) {
    try {
      return client.only(url).status().hasNonNull("found_code");
    } catch (MembersClient.Unavailable e) {
      return false;
    }
  }
}
