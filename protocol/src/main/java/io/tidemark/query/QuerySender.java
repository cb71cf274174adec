package io.tidemark.query;

import io.tidemark.time.Cancellable;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Carries a query to one node's owner. A lost query or answer is simply never answered. */
public interface QuerySender {
  /** Returns a way to withdraw the question, after which {@code reply} is not called. */
  Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply);

  /** Asks through {@code sender}, and takes those nodes for impaired. */
  static QuerySender of(QuerySender sender, IntPredicate isImpaired) {
    return new QuerySender() {
      @Override
      public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
        return sender.ask(node, query, waitMicros, reply);
      }

      @Override
      public boolean isImpaired(int node) {
        return isImpaired.test(node);
      }
    };
  }

  /** Whether the node has said that it is in trouble. It still answers, but is best asked last. */
  default boolean isImpaired(int node) {
    return false;
  }

  /** Whether an answer from the node is arriving just now, so that its later ones must wait. */
  default boolean isReceivingFrom(int node) {
    return false;
  }

  /** The same for the way that the node's answers take, which may lead through another node. */
  default boolean isWayBusyFrom(int node) {
    return isReceivingFrom(node);
  }
}
