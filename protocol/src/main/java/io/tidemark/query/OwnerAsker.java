package io.tidemark.query;

import io.tidemark.time.Cancellable;
import java.util.function.Consumer;

/** Carries a query to one node's owner. A lost query or answer is simply never answered. */
public interface OwnerAsker {
  /** Returns a way to withdraw the question, after which {@code reply} is not called. */
  Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply);

  /** Whether an answer from the node is arriving just now, so that its later ones must wait. */
  default boolean isReceivingFrom(int node) {
    return false;
  }

  /** The same for the way that the node's answers take, which may lead through another node. */
  default boolean isWayBusyFrom(int node) {
    return isReceivingFrom(node);
  }
}
