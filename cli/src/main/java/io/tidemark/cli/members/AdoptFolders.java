package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.OriginalFolder;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.StoppedFolder;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Carries out {@code adopt}. It looks at all the named nodes before it tells any, so that a refusal
 * has changed nothing. It fails by {@link SetupException}.
 */
public final class AdoptFolders {
  private sealed interface Target {
    String name();

    Optional<String> refusal();

    void adopt();
  }

  private record Stopped(String name, StoppedFolder folder) implements Target {
    @Override
    public Optional<String> refusal() {
      return folder.adopt(true);
    }

    @Override
    public void adopt() {
      Optional<String> refusal = folder.adopt(false);
      if (refusal.isPresent()) {
        throw new SetupException(name + " is not adopted. " + refusal.get());
      }
    }
  }

  private record Running(String name, MembersClient node, JsonNode status) implements Target {
    static Running at(String name, MembersClient node) {
      JsonNode status;
      try {
        status = node.status();
      } catch (MembersClient.Unavailable e) {
        throw new SetupException(
            name + " does not answer. Nothing was changed. " + e.getMessage(), e);
      }
      if (!status.path("node").asText().equals(name)) {
        throw new SetupException("Another node answers at the address of " + name + ".");
      }
      return new Running(name, node, status);
    }

    String code() {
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
    public void adopt() {
      try {
        try {
          node.post("/v1/adopt", MembersClient.JSON.createObjectNode().put("code", code()));
        } catch (MembersClient.ChangeRejected e) {
          // The nodes that were adopted before it may have been enough for it to catch up.
          if (node.status().path("folder").asText().endsWith("copy")) {
            throw e;
          }
        }
      } catch (MembersClient.Unavailable e) {
        throw new SetupException(
            "%s does not answer. Run this again for the nodes that still wait. %s"
                .formatted(name, e.getMessage()),
            e);
      }
    }
  }

  /** The originals stop being current first, so that there is never a second current folder. */
  private record BesideOriginals(Target copy, List<OriginalFolder> originals) implements Target {
    @Override
    public String name() {
      return copy.name();
    }

    @Override
    public Optional<String> refusal() {
      return copy.refusal()
          .or(() -> originals.stream().flatMap(one -> one.objection().stream()).findFirst());
    }

    @Override
    public void adopt() {
      originals.forEach(OriginalFolder::retire);
      copy.adopt();
    }
  }

  private AdoptFolders() {}

  /** For one who has the folders at hand. Each node may be running or stopped. */
  public static void inFile(MembersClient client, LocalCluster local, Collection<String> names) {
    List<Target> targets = names.stream().map(name -> find(client, local, name)).toList();
    requireAdoptable(targets);
    targets.forEach(Target::adopt);
  }

  /** For running nodes. One of them must show that code. */
  public static void withCode(MembersClient client, Collection<String> names, String code) {
    MembersResponse members = client.list();
    List<Running> targets = names.stream().map(name -> find(client, members, name)).toList();
    requireAdoptable(targets);
    if (targets.stream().noneMatch(target -> target.code().equalsIgnoreCase(code))) {
      throw new SetupException(
          "None of those nodes shows that code. A code works once, and only until its node restarts. `tidemark status` has the present ones.");
    }
    targets.forEach(Target::adopt);
  }

  private static Target find(MembersClient client, LocalCluster local, String name) {
    ClusterFile file = local.file();
    String url = file.clientUrl(file.numberOf(name));
    Target copy =
        StoppedFolder.of(file, local.dir().resolve(ClusterFile.NAME), name)
            .<Target>map(folder -> new Stopped(name, folder))
            .orElseGet(() -> Running.at(name, client.only(url)));
    return new BesideOriginals(copy, OriginalFolder.of(file.dataFolderFor(name)));
  }

  private static Running find(MembersClient client, MembersResponse members, String name) {
    JsonNode row =
        members
            .node(name)
            .orElseThrow(() -> new SetupException("There is no node named '" + name + "'."));
    return Running.at(name, client.only(row.get("http").asText()));
  }

  private static void requireAdoptable(List<? extends Target> targets) {
    List<String> refusals =
        targets.stream()
            .flatMap(target -> target.refusal().map(why -> target.name() + ": " + why).stream())
            .toList();
    if (!refusals.isEmpty()) {
      throw new SetupException(
          String.join("\n", refusals)
              + "\nNothing was changed."
              + (refusals.size() < targets.size() ? " To adopt the others, name only those." : ""));
    }
  }
}
