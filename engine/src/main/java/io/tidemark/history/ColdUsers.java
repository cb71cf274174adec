package io.tidemark.history;

import io.tidemark.host.ColdStoreException;
import io.tidemark.wire.WireWriter;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The nodes that have reached this cold store. Each leaves an object with its number there.
 *
 * <p>A folder whose mount is missing works like any store, but lies on one machine. Only another
 * node's object shows that it is shared. Its calls block, and belong to the worker of the reviews.
 */
final class ColdUsers {
  private static final String FOLDER = "nodes/";

  private final ColdStore store;
  private final int self;
  private Set<String> seen = Set.of();
  private boolean hasSigned;

  ColdUsers(ColdStore store, int self) {
    this.store = store;
    this.self = self;
  }

  /** Leaves this node's object, unless it has. */
  void sign() {
    try {
      if (!hasSigned) {
        byte[] bytes = ColdStore.sealed(new WireWriter().int32(self).toBytes());
        store.create(FOLDER + self, bytes, bytes.length);
        hasSigned = true;
      }
    } catch (ColdStoreException full) {
      // The rest of a review needs no room. The next one tries again.
    }
  }

  boolean includeMostOf(int[] nodes) {
    if (!hasSeenMostOf(nodes)) {
      seen = Set.copyOf(store.list(FOLDER, Integer.MAX_VALUE));
    }
    return hasSeenMostOf(nodes);
  }

  private boolean hasSeenMostOf(int[] nodes) {
    return IntStream.of(nodes).filter(node -> seen.contains(FOLDER + node)).count()
        > nodes.length / 2;
  }
}
