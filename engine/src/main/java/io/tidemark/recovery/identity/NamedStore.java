package io.tidemark.recovery.identity;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.history.cold.StoreProgress;
import java.util.Optional;

/**
 * The history from which an operator means to restore. Every copy of a store has the same identity,
 * so that alone does not say which.
 *
 * @param url empty for whichever store the nodes have
 * @param marks what the operator's command has seen there
 */
public record NamedStore(int identity, Optional<ColdUrl> url, StoreProgress marks) {
  public static NamedStore anyWith(int identity) {
    return new NamedStore(identity, Optional.empty(), StoreProgress.NONE);
  }
}
