package io.tidemark.query;

import io.tidemark.time.Cancellable;
import java.util.function.Consumer;

/** Carries a query to one node's owner. A lost query or answer is simply never answered. */
public interface QuerySender {
  /** Returns a way to withdraw the question, after which {@code reply} is not called. */
  Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply);
}
