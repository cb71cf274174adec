package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.recovery.folder.FolderReport;
import io.tidemark.server.runtime.OriginalFolder;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The plan {@code moved}: copies are adopted as the folders that their nodes last wrote. It looks
 * at all the nodes before it tells any, so that a refusal has changed nothing.
 */
final class MovedFolders {
  private sealed interface Copy {
    Optional<String> refusal();

    /** It changes with the adoption, and differs for any other copy. */
    String fingerprint();

    void adopt(String name);
  }

  private record Stopped(StoppedFolder folder) implements Copy {
    @Override
    public Optional<String> refusal() {
      return folder.adopt(true);
    }

    @Override
    public String fingerprint() {
      return folder.report().map(FolderReport::fingerprint).orElse("");
    }

    @Override
    public void adopt(String name) {
      Optional<String> refusal = folder.adopt(false);
      if (refusal.isPresent()) {
        throw new SetupException(name + " is not adopted. " + refusal.get());
      }
    }
  }

  private record Running(MembersClient node, JsonNode status) implements Copy {
    static Running at(String name, MembersClient node) {
      JsonNode status;
      try {
        status = node.status();
      } catch (MembersClient.Unavailable e) {
        throw new SetupException(name + " does not answer. " + e.getMessage(), e);
      }
      if (!status.path("node").asText().equals(name)) {
        throw new SetupException("Another node answers at the address of " + name + ".");
      }
      return new Running(node, status);
    }

    @Override
    public String fingerprint() {
      return status.path("adopt_code").asText();
    }

    @Override
    public Optional<String> refusal() {
      return switch (status.path("folder").asText()) {
        case "copy" -> Optional.empty();
        case "old-copy" ->
            Optional.of("Its data folder lacks something that it had, so it was not only moved.");
        case "catching-up" -> Optional.of("It has begun to catch up, and needs no operator.");
        default -> Optional.of("Its data folder is no copy, or it has caught up since.");
      };
    }

    @Override
    public void adopt(String name) {
      try {
        try {
          node.post("/v1/adopt", JsonNodeFactory.instance.objectNode().put("code", fingerprint()));
        } catch (MembersClient.ChangeRejected e) {
          // The nodes that were adopted before it may have been enough for it to catch up.
          if (node.status().path("folder").asText().endsWith("copy")) {
            throw e;
          }
        }
      } catch (MembersClient.Unavailable e) {
        throw new SetupException(
            "%s does not answer. Run `tidemark recover` for the nodes that still wait. %s"
                .formatted(name, e.getMessage()),
            e);
      }
    }
  }

  private record Target(String name, Copy copy, List<OriginalFolder> originals) {
    Optional<String> refusal() {
      return copy.refusal()
          .or(() -> originals.stream().flatMap(one -> one.objection().stream()).findFirst())
          .map(why -> name + ": " + why);
    }

    /** The originals stop being current first, so that there is never a second current folder. */
    void adopt() {
      originals.forEach(OriginalFolder::retire);
      copy.adopt(name);
    }
  }

  private MovedFolders() {}

  /** The nodes whose folders are copies, and are not known to lack anything. */
  static List<String> candidates(Situation situation) {
    Map<String, StoppedFolder> stopped = situation.stoppedFolders();
    return Stream.concat(
            stopped.keySet().stream(),
            situation.incident("copied-folders").stream().flatMap(List::stream))
        .distinct()
        .sorted()
        .filter(name -> copyOf(situation, stopped, name).refusal().isEmpty())
        .toList();
  }

  static Plan plan(Situation situation, List<String> named) {
    List<String> nodes = named.isEmpty() ? candidates(situation) : named;
    if (nodes.isEmpty()) {
      throw new SetupException(
          "No folder waits as a copy that may only have been moved. Name the nodes to see why.");
    }
    Map<String, StoppedFolder> stopped = situation.stoppedFoldersOf(nodes);
    List<Target> targets =
        nodes.stream()
            .map(
                name ->
                    new Target(
                        name, copyOf(situation, stopped, name), originalsOf(situation, name)))
            .toList();
    List<String> refusals = targets.stream().flatMap(one -> one.refusal().stream()).toList();
    if (!refusals.isEmpty()) {
      throw new SetupException(
          String.join("\n", refusals)
              + (refusals.size() < targets.size() ? "\nFor the others, name only those." : ""));
    }
    var cost =
        new Plan.Cost(
            "Nothing is lost. But if a folder is in fact a backup, finals may silently lack saved events.",
            false,
            targets.stream().map(one -> one.copy().fingerprint()).toList());
    return new Plan(
        PlanKind.MOVED,
        nodes,
        "",
        cost,
        () -> {
          targets.forEach(Target::adopt);
          situation.progress().say("Adopted the folders of " + String.join(", ", nodes) + ".");
          ObjectNode outcome = JsonNodeFactory.instance.objectNode();
          nodes.forEach(outcome.putArray("adopted")::add);
          return outcome;
        });
  }

  private static Copy copyOf(Situation situation, Map<String, StoppedFolder> stopped, String name) {
    StoppedFolder folder = stopped.get(name);
    if (folder != null) {
      return new Stopped(folder);
    }
    String url =
        situation
            .local()
            .map(local -> local.file().clientUrl(local.file().numberOf(name)))
            .or(() -> situation.members().node(name).map(row -> row.get("http").asText()))
            .orElseThrow(() -> new SetupException("There is no node named '" + name + "'."));
    return Running.at(name, situation.client().only(url));
  }

  private static List<OriginalFolder> originalsOf(Situation situation, String name) {
    return situation
        .local()
        .map(local -> OriginalFolder.of(local.file().dataFolderFor(name)))
        .orElse(List.of());
  }
}
