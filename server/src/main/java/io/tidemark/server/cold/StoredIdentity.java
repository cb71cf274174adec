package io.tidemark.server.cold;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.host.ObjectStore;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One of the identities that have history in a cold store.
 *
 * @param description any of its own. Empty if they are damaged
 * @param heir present if an operator has declared it ended
 */
public record StoredIdentity(
    int identity, Optional<ClusterDescription> description, OptionalInt heir) {

  /** It blocks, and throws as the {@link ColdStore} does. */
  public static List<StoredIdentity> allIn(ObjectStore objects) {
    List<StoredIdentity> all = new ArrayList<>();
    for (int identity : ColdStore.identitiesIn(objects)) {
      ColdStore store = ClusterDescription.storeOf(objects, identity);
      OptionalInt heir = store.heir();
      try {
        new DescriptionChooser(store)
            .any(ClusterDescription::read)
            .ifPresent(one -> all.add(new StoredIdentity(identity, Optional.of(one), heir)));
      } catch (MalformedException damaged) {
        all.add(new StoredIdentity(identity, Optional.empty(), heir));
      }
    }
    return all;
  }

  /** How it began, unless it was founded. */
  public Optional<Fork> fork() {
    return description.flatMap(one -> one.losses().lastFork());
  }
}
