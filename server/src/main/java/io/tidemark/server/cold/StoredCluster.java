package io.tidemark.server.cold;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.host.ObjectStore;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A cluster as a cold store describes it.
 *
 * @param descriptions from which that one was chosen
 * @param lacksLane as in {@link DescriptionChooser.Choice}
 */
public record StoredCluster(
    int identity,
    ClusterDescription description,
    DescriptionChooser descriptions,
    boolean lacksLane) {
  private static final int READS_AT_ONCE = 16;

  /**
   * Finds the cluster with that identity, or else the only one that has not ended. It blocks.
   *
   * @throws SetupException if there is no such cluster
   * @throws IOException if its description is missing or damaged
   */
  public static StoredCluster find(ObjectStore objects, OptionalInt identity) throws IOException {
    int chosen = choose(objects, identity);
    var descriptions = new DescriptionChooser(ClusterDescription.storeOf(objects, chosen));
    noteAll(descriptions);
    return newest(chosen, descriptions);
  }

  private static int choose(ObjectStore objects, OptionalInt identity) throws IOException {
    List<Integer> found = ColdStore.identitiesIn(objects);
    if (found.isEmpty()) {
      throw new SetupException(
          "That cold store has no history. Give the URL as it stands in the setting cold.");
    }
    List<Integer> fitting;
    try {
      fitting =
          identity.isPresent() || found.size() == 1
              ? found.stream().filter(one -> one == identity.orElse(one)).toList()
              : StoredIdentity.allIn(objects).stream()
                  .filter(one -> one.heir().isEmpty())
                  .map(StoredIdentity::identity)
                  .toList();
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (fitting.size() != 1) {
      throw new SetupException(
          "That cold store has the identities %s. Name one with --identity. 'tidemark identities' says which is which."
              .formatted(found.stream().map("%08x"::formatted).toList()));
    }
    return fitting.get(0);
  }

  /** The one that its nodes' folders have. */
  public int foundingIdentity() {
    return description.losses().foundingIdentity(identity);
  }

  /** With what a running cluster has described since. It blocks. */
  public StoredCluster again() throws IOException {
    return newest(identity, descriptions);
  }

  private static StoredCluster newest(int identity, DescriptionChooser descriptions)
      throws IOException {
    try {
      return descriptions
          .newest(ClusterDescription::read, Micros.BEGINNING, ClusterDescription::layout)
          .map(one -> new StoredCluster(identity, one.description(), descriptions, one.lacksLane()))
          .orElseThrow(() -> new IOException("The cold store does not describe its cluster."));
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static void noteAll(DescriptionChooser descriptions) {
    ExecutorService threads = Executors.newFixedThreadPool(READS_AT_ONCE);
    try {
      descriptions.series().stream()
          .map(id -> CompletableFuture.runAsync(() -> descriptions.note(id), threads))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      threads.shutdownNow();
    }
  }
}
