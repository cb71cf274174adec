package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.MembersResponse;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.cluster.Layout;
import io.tidemark.recovery.folder.FolderReport;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import io.tidemark.time.Micros;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The plan {@code backup}: an accepted loss in which no member is given up. */
final class BackupRestore {
  private static final String ALL_EMPTY =
      "Every data folder is empty. Stop the nodes, and put the backups in place first. Or see `recover cold-store`.";

  private BackupRestore() {}

  static boolean areSuggested(Situation situation) {
    if (situation.stoppedLocal().isPresent()) {
      return !fingerprints(situation.stoppedFolders()).isEmpty()
          && needRestore(situation, Map.of(), List.of());
    }
    return situation.incident("copied-folders").isPresent()
        || situation.incident("loss-unfinished").isPresent()
        || situation.incident("entries-unavailable").isPresent()
        || situation.incident("lost-history").isPresent()
        || situation.incident("cold-store").isPresent();
  }

  static Plan plan(Situation situation) {
    Plan.Cost cost;
    if (situation.stoppedLocal().isPresent()) {
      if (fingerprints(situation.stoppedFolders()).isEmpty()) {
        throw new SetupException(ALL_EMPTY);
      }
      requireRestorable(situation, Map.of());
      cost = costOfStopped(situation);
    } else {
      cost = costOfRunning(situation);
    }
    return new Plan(
        PlanKind.BACKUP, List.of(), situation.identityOption(), cost, () -> restore(situation));
  }

  /** A silent member counts as one that has its disk, so the cost is known only once all answer. */
  static Plan.Cost costOfRunning(Situation situation) {
    Optional<String> unheard = unheard(situation.client(), situation.awaitMembers());
    if (unheard.isPresent()) {
      throw new SetupException(unheard.get());
    }
    return LostDisks.costOf(situation, neededForecast(situation.lossOf(List.of())));
  }

  static Plan.Cost costOfStopped(Situation situation) {
    Map<String, StoppedFolder> folders = situation.stoppedFolders();
    OptionalLong newest =
        folders.values().stream()
            .flatMap(folder -> folder.report().stream())
            .mapToLong(FolderReport::endMicros)
            .filter(micros -> micros > Micros.BEGINNING)
            .max();
    String end =
        newest.isEmpty()
            ? ""
            : " The newest ends at %s."
                .formatted(Instant.EPOCH.plus(newest.getAsLong(), ChronoUnit.MICROS));
    return new Plan.Cost(
        "It starts the nodes. Events that were saved after these folders end are lost, unless a cold store has them.%s%n%s%n%s"
            .formatted(end, LostDisks.INCOMPLETE, LostDisks.NEW_IDENTITY),
        true,
        fingerprints(folders));
  }

  /** Of those that have data. */
  static List<String> fingerprints(Map<String, StoppedFolder> folders) {
    return folders.values().stream()
        .flatMap(folder -> folder.report().stream())
        .map(FolderReport::fingerprint)
        .toList();
  }

  /** A restore makes a loss of the time since the stop, so it must not follow a mere stop. */
  static void requireRestorable(Situation situation, Map<String, String> settings) {
    if (!needRestore(situation, settings, List.of())) {
      throw new SetupException(
          "Most holders of every lane have current data folders, so there is nothing to restore. Start the cluster with `tidemark up`. But if the disks were reverted to block snapshots, first run `tidemark recover reverted`.");
    }
  }

  /** For a stopped local cluster: whether some lane lacks a majority of complete folders. */
  static boolean needRestore(
      Situation situation, Map<String, String> settings, Collection<String> reverted) {
    LocalCluster local = situation.local().orElseThrow();
    boolean hasStore = local.cluster().settings().with(settings).cold().url().isPresent();
    Map<String, StoppedFolder> complete = situation.stoppedFolders();
    complete.keySet().removeAll(reverted);
    complete.values().removeIf(folder -> !folder.looksComplete(hasStore));
    Layout layout =
        complete.values().stream()
            .flatMap(folder -> folder.layout().stream())
            .max(Comparator.comparingInt(Layout::version))
            .orElseGet(() -> new Layout(local.file().cluster()));
    return IntStream.of(layout.members())
        .mapToObj(layout::holders)
        .anyMatch(
            holders ->
                2
                        * IntStream.of(holders)
                            .mapToObj(layout.cluster()::name)
                            .filter(complete::containsKey)
                            .count()
                    <= holders.length);
  }

  /** Returns once finals flow. */
  static ObjectNode restore(Situation situation) {
    startLocalNodes(situation, Map.of());
    return declare(awaitNeededLoss(situation));
  }

  /**
   * Starts the nodes of a local cluster that do not run, and waits until they answer. If none runs,
   * all folders are first marked as backups, since a block snapshot does not look like one.
   */
  static void startLocalNodes(Situation situation, Map<String, String> settings) {
    LocalCluster local = situation.local().filter(one -> one.file().simulated()).orElse(null);
    if (local == null) {
      return;
    } else if (local.pids().isEmpty()) {
      situation.stoppedFolders().values().forEach(StoppedFolder::declareBackup);
      LocalCluster.start(new LocalSpec(local.dir()).settings(settings).detached(true));
    } else {
      local.nodes().stream().filter(node -> !local.running(node)).forEach(local::startNode);
    }
    MembersClient client = situation.client();
    situation.progress().until(() -> awaitedStart(local, client));
    MembersResponse members = client.list();
    local.nodes().stream()
        .map(local.cluster()::name)
        .filter(name -> !members.hasEverHad(name))
        .map(
            "The backups have no member %s. Use the cluster file from their time, and add nodes again afterwards."
                ::formatted)
        .forEach(situation.progress()::say);
  }

  private static Optional<String> awaitedStart(LocalCluster local, MembersClient client) {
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
  }

  /** Waits until all members answer. Fails by {@link SetupException} if nothing is lost then. */
  static RemoveGoneMembers awaitNeededLoss(Situation situation) {
    situation.progress().until(() -> unheard(situation.client(), situation.client().list()));
    RemoveGoneMembers loss = situation.lossOf(List.of());
    neededForecast(loss);
    return loss;
  }

  static ObjectNode declare(RemoveGoneMembers loss) {
    return loss.declare().retain("at_risk", "losses", "incomplete");
  }

  private static RemoveGoneMembers.Forecast neededForecast(RemoveGoneMembers loss) {
    RemoveGoneMembers.Forecast forecast = loss.forecast();
    if (forecast.risk().isEmpty() && !forecast.risk().isUnfinished()) {
      throw new SetupException(
          "No lane has lost most of its current holders, so there is nothing to restore. A node whose folder alone is a backup catches up by itself.");
    }
    return forecast;
  }

  private static Optional<String> unheard(MembersClient client, MembersResponse members) {
    requireSomeCluster(client, members);
    return members.silent().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "There is no answer from %s. Start each, with its backup or with an empty folder. For one that was removed after the backup, or has no machine, run `tidemark recover lost NODE` instead."
                .formatted(String.join(", ", members.silent())));
  }

  /** Nodes that belong to no cluster can record no loss. */
  static void requireSomeCluster(MembersClient client, MembersResponse members) {
    if (members.answering().stream().allMatch(url -> waitsToBeFounded(client.only(url)))) {
      throw new SetupException(
          members.silent().isEmpty()
              ? ALL_EMPTY
              : "Every node that answers has an empty data folder. Start %s, or if no folder is left, first run `tidemark recover cold-store`."
                  .formatted(String.join(", ", members.silent())));
    }
  }

  private static boolean waitsToBeFounded(MembersClient node) {
    try {
      return node.status().hasNonNull("found_code");
    } catch (MembersClient.Unavailable e) {
      return false;
    }
  }
}
