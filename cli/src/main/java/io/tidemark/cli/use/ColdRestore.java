package io.tidemark.cli.use;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.history.cold.ColdMarks;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The first half of {@code restore --cold}: it makes empty nodes the cluster that a cold store
 * describes. That cluster has lost all its disks, and an accepted loss does the rest.
 */
final class ColdRestore {
  private final ClusterOptions options;
  private final String url;
  private final StoredCluster stored;
  private final ColdMarks marks;

  ColdRestore(ClusterOptions options, String url, OptionalInt identity) throws IOException {
    this.options = options;
    this.url = url;
    ObjectStore objects = ObjectStores.at(ColdUrl.parse(url));
    stored = StoredCluster.find(objects, identity);
    marks = ColdMarks.of(ClusterDescription.storeOf(objects, stored.identity()));
  }

  /** Gives a new folder the stored cluster's file, and refuses a folder of another cluster. */
  void prepare(Path dir) throws IOException {
    ClusterDescription cluster = stored.description();
    if (!Files.exists(dir.resolve(ClusterFile.NAME))) {
      LocalCluster.describe(dir, cluster.clusterId(), cluster.layout());
      options
          .err()
          .printf(
              "%s has the stored cluster's fixed settings. All others have their defaults, so it keeps history for ever, and has no mark_dir.%n",
              dir.resolve(ClusterFile.NAME));
    }
    LocalCluster local = LocalCluster.open(dir);
    Optional<String> objection = cluster.objectionTo(local.file().cluster());
    if (objection.isPresent()) {
      throw new SetupException(objection.get() + " Correct the file, or name a new --dir.");
    }
    for (int node : local.file().simulated() ? local.nodes() : List.<Integer>of()) {
      int saved = SavedIdentity.read(FolderDisk.forReading(local.dataFolder(node))).number();
      if (saved != SavedIdentity.NONE && saved != stored.identity()) {
        throw new SetupException(
            "%s has the data of another cluster than the cold store. Name a new --dir. Nothing was changed."
                .formatted(local.dataFolder(node)));
      }
    }
  }

  /** Returns once the running nodes have the stored cluster's identity. */
  void found(@Nullable String code) throws IOException, InterruptedException {
    try {
      String identity = "%08x".formatted(stored.identity());
      new FoundingWord(options, code)
          .give(Map.of("identity", identity, "cold", url, "reached", marks.reached()));
    } catch (NodeHttp.Refused e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
  }
}
