package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The plan {@code reverted}. A disk that was reverted in place looks current, so a stopped folder
 * gets a mark that says otherwise. If nodes have run on such disks, and a lane waits for that, it
 * is an accepted loss.
 */
final class RevertedDisks {
  private static final String GONE_BACK = "lane-gone-back";

  private RevertedDisks() {}

  static List<String> candidates(Situation situation) {
    return situation
        .incident(GONE_BACK)
        .orElseGet(
            () ->
                situation.stoppedFolders().entrySet().stream()
                    .filter(one -> one.getValue().report().filter(r -> !r.isDoubted()).isPresent())
                    .map(Map.Entry::getKey)
                    .toList());
  }

  static Plan plan(Situation situation, List<String> named) {
    List<String> nodes = named.isEmpty() ? candidates(situation) : named;
    SortedMap<String, StoppedFolder> folders = situation.stoppedFoldersOf(nodes);
    if (!nodes.isEmpty() && folders.size() == nodes.size()) {
      return ofStopped(situation, folders);
    } else if (situation.incident(GONE_BACK).isPresent() || waitOnCopies(situation, nodes)) {
      return LostDisks.plan(situation, PlanKind.REVERTED, nodes);
    }
    List<String> others = nodes.stream().filter(name -> !folders.containsKey(name)).toList();
    throw new SetupException(
        "No lane is known to have gone back, and this machine has no stopped folder %s. Stop each node whose disk was reverted, and run this on its machine, with --dir."
            .formatted(nodes.isEmpty() ? "that looks current" : "of " + String.join(", ", others)));
  }

  /** Nodes may have noticed it by themselves, as by their notes outside the folder. */
  private static boolean waitOnCopies(Situation situation, List<String> nodes) {
    return !nodes.isEmpty()
        && situation
            .incident("copied-folders")
            .filter(waiting -> waiting.containsAll(nodes))
            .isPresent();
  }

  private static Plan ofStopped(Situation situation, SortedMap<String, StoppedFolder> folders) {
    folders.forEach(
        (name, folder) -> {
          if (folder.report().isEmpty()) {
            throw new SetupException("The folder of " + name + " is empty, and needs no mark.");
          }
        });
    List<String> nodes = List.copyOf(folders.keySet());
    Optional<LocalCluster> restored =
        situation
            .stoppedLocal()
            .filter(local -> BackupRestore.needRestore(situation, Map.of(), nodes));
    Plan.Cost cost =
        restored.isPresent()
            ? BackupRestore.costOfStopped(situation)
            : new Plan.Cost(
                "These folders count as old from now on, and nothing in them is deleted. Once started, their nodes catch up by themselves where most holders of a lane are current. Otherwise finals wait for `recover backup`.",
                false,
                BackupRestore.fingerprints(folders));
    return new Plan(
        PlanKind.REVERTED,
        nodes,
        situation.identityOption(),
        cost,
        () -> {
          folders.values().forEach(StoppedFolder::declareReverted);
          if (restored.isPresent()) {
            return BackupRestore.restore(situation);
          }
          situation.progress().say("Marked as reverted: " + String.join(", ", nodes) + ".");
          ObjectNode outcome = JsonNodeFactory.instance.objectNode();
          nodes.forEach(outcome.putArray("marked")::add);
          return outcome;
        });
  }
}
