package io.tidemark.server.cold;

import io.tidemark.history.ColdStore;
import io.tidemark.host.ObjectStore;
import io.tidemark.node.ClusterDescription;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;

/** A cluster as a cold store describes it. */
public record StoredCluster(int identity, ClusterDescription description) {
  /**
   * Finds the cluster with that identity, or else the only one. It blocks.
   *
   * @throws SetupException if there is no such cluster
   * @throws IOException if its description is missing or damaged
   */
  public static StoredCluster find(ObjectStore objects, OptionalInt identity) throws IOException {
    List<Integer> found = ColdStore.identitiesIn(objects);
    if (identity.isEmpty() ? found.size() != 1 : !found.contains(identity.getAsInt())) {
      throw new SetupException(
          found.isEmpty()
              ? "That cold store has no history. Give the URL as it stands in the setting cold."
              : "That cold store has the clusters %s. Name one with --identity."
                  .formatted(found.stream().map("%08x"::formatted).toList()));
    }
    int chosen = identity.orElse(found.get(0));
    try {
      ClusterDescription description =
          ClusterDescription.in(objects, chosen)
              .orElseThrow(() -> new IOException("The cold store does not describe its cluster."));
      if (description.isOlderThanManifestsIn(ClusterDescription.storeOf(objects, chosen))) {
        throw new IOException(
            "The cold store has lost its newest description: its manifests know of a later accepted loss. Put that object back into %08x/cluster/. A running cluster writes it again."
                .formatted(chosen));
      }
      return new StoredCluster(chosen, description);
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
