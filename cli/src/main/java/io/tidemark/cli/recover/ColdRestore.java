package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.MembersResponse;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.Layout;
import io.tidemark.history.cold.StoreProgress;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.cold.StoredCluster;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The plan {@code cold-store}: it makes empty nodes the cluster that a cold store describes. That
 * cluster has lost all its disks, and an accepted loss does the rest.
 */
final class ColdRestore {
  /**
   * Lost objects of lanes and archives take three. A store that loses ever more needs an operator.
   */
  private static final int MAX_RECORDS = 5;

  private final Situation situation;
  private final String url;
  private final StoredCluster stored;
  private final StoreProgress marks;

  private ColdRestore(Situation situation, String url) throws IOException {
    this.situation = situation;
    this.url = url;
    ObjectStore objects = ObjectStores.at(ColdUrl.parse(url));
    stored = StoredCluster.find(objects, situation.identity());
    marks = StoreProgress.of(ClusterDescription.storeOf(objects, stored.identity()));
  }

  static boolean isSuggested(Situation situation) {
    return situation.stoppedLocal().isPresent()
        ? BackupRestore.fingerprints(situation.stoppedFolders()).isEmpty()
        : situation.incident("unfounded").isPresent();
  }

  /** Without a URL, it takes that of the cluster file. */
  static Plan plan(Situation situation, Optional<String> cold) {
    String url =
        cold.or(() -> situation.local().map(local -> local.cluster().settings().cold().text()))
            .filter(text -> !text.isEmpty())
            .orElseThrow(() -> new SetupException("If a cold store is left, name it with --cold."));
    try {
      var restore = new ColdRestore(situation, url);
      String options =
          " --cold '%s' --identity %s".formatted(url.replace("'", "'\\''"), restore.identity());
      return new Plan(PlanKind.COLD_STORE, List.of(), options, restore.cost(), restore::carryOut);
    } catch (IOException | ColdStoreException e) {
      throw new SetupException("Can't restore from that cold store. " + e.getMessage(), e);
    }
  }

  private String identity() {
    return "%08x".formatted(stored.identity());
  }

  private Map<String, String> settings() {
    return Map.of("cold", url);
  }

  private Plan.Cost cost() throws IOException {
    Layout layout = stored.description().layout();
    return new Plan.Cost(
        "Empty nodes go on from the stored cluster %s, which has %d members. Events that were saved after the store ends are lost.%n%s%n%s"
            .formatted(
                identity(), layout.members().length, LostDisks.INCOMPLETE, LostDisks.NEW_IDENTITY),
        true,
        basis());
  }

  /** Refuses nodes that can't become the stored cluster. */
  private List<String> basis() throws IOException {
    if (situation.isNewFolder()) {
      return List.of(place());
    } else if (situation.local().isPresent()) {
      requireSameCluster(situation.local().get());
    }
    if (situation.stoppedLocal().isPresent()) {
      BackupRestore.requireRestorable(situation, settings());
      return List.of(place(), BackupRestore.fingerprints(situation.stoppedFolders()).toString());
    }
    situation.awaitMembers();
    String code = foundCode();
    // Nodes that have an identity are left from an interrupted run, or have no need of one.
    return code.isEmpty() ? BackupRestore.costOfRunning(situation).basis() : List.of(code);
  }

  private String place() {
    return situation.dir().orElseThrow().toAbsolutePath().normalize().toString();
  }

  private void requireSameCluster(LocalCluster local) throws IOException {
    Optional<String> objection = stored.description().objectionTo(local.file().cluster());
    if (objection.isPresent()) {
      throw new SetupException(objection.get() + " Correct the file, or name a new --dir.");
    }
    for (int node : local.file().simulated() ? local.nodes() : List.<Integer>of()) {
      int saved = SavedIdentity.read(FolderDisk.forReading(local.dataFolder(node))).number();
      if (saved != SavedIdentity.NONE && saved != stored.foundingIdentity()) {
        throw new SetupException(
            "%s has the data of another cluster than the cold store. Name a new --dir."
                .formatted(local.dataFolder(node)));
      }
    }
  }

  /** Empty if the node that answers has heard of a cluster. */
  private String foundCode() {
    return situation.client().status().path("found_code").asText("");
  }

  /**
   * Returns once every node has learnt what the store has. The first record believes the store's
   * manifests, so objects that then prove lost take a further one.
   */
  private ObjectNode carryOut() {
    if (situation.isNewFolder()) {
      describeIn(situation.dir().orElseThrow());
    }
    BackupRestore.startLocalNodes(situation, settings());
    situation.progress().until(this::found);
    RemoveGoneMembers loss =
        BackupRestore.awaitNeededLoss(situation).continuing(OptionalInt.of(stored.identity()));
    for (int records = 1; ; records++) {
      try {
        ObjectNode outcome = BackupRestore.declare(loss);
        situation.progress().until(() -> awaitedWhole(loss));
        return outcome;
      } catch (MembersClient.ChangeRejected refusal) {
        if (records == MAX_RECORDS || !loss.hasLeftOnlyGaps()) {
          throw refusal;
        }
        situation
            .progress()
            .say("The cold store has lost some of the objects that its manifests name.");
        loss.beginAnotherRun();
      }
    }
  }

  private void describeIn(Path dir) {
    ClusterDescription cluster = stored.description();
    try {
      LocalCluster.describe(dir, cluster.clusterId(), cluster.layout());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    situation
        .progress()
        .say(
            "%s has the stored cluster's fixed settings. All others have their defaults, so it has no mark_dir, and keeps history for ever unless `configure` had set keep."
                .formatted(dir.resolve(ClusterFile.NAME)));
  }

  /** Gives the running nodes the stored cluster's identity. It may be repeated. */
  private Optional<String> found() {
    ObjectNode word = JsonNodeFactory.instance.objectNode();
    word.put("code", foundCode()).put("identity", identity()).put("cold", url);
    marks.reached().forEach(word.putObject("reached")::put);
    situation.client().post("/v1/found", word);
    return Optional.empty();
  }

  private Optional<String> awaitedWhole(RemoveGoneMembers loss) {
    MembersResponse members = situation.client().poll();
    if (members.nodes().stream().allMatch(row -> row.path("whole").asBoolean())) {
      return Optional.empty();
    }
    loss.requireNotRefused(members);
    return Optional.of("Waiting until every node is whole. If this lasts, see `tidemark status`.");
  }
}
