package io.tidemark.query;

import io.tidemark.time.Cancellable;
import java.util.function.Consumer;

/** A reader's way to the nodes, for its queries and its follows. */
public interface QuerySender extends OwnerAsker {
  /**
   * Sends a follow to a node, which is its owner or a mirror. No push comes after the last one, or
   * once it is cancelled. Any may be lost. A sender that can't push gives the owner's one answer.
   */
  default Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
    Query.Chained query = follow.query();
    return ask(
        follow.owner(),
        query,
        query.quietMicros(),
        answer -> pushes.accept(new Push(Push.Kind.LAST, query.position(), answer)));
  }

  /** Whether the node has said that it is in trouble. It still answers, but is best asked last. */
  default boolean isImpaired(int node) {
    return false;
  }

  /** False if the node is known to be down, or about to stop. */
  default boolean isReachable(int node) {
    return true;
  }
}
