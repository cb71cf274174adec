package io.tidemark.server.http.read;

import io.tidemark.cluster.Layout;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/** The place in one final window that is read a page at a time, by partition and then by key. */
final class PageCursor {
  private final long window;
  private final Deque<Map.Entry<Integer, KeyFilter>> partitions;
  private String after = "";

  /** Those whose {@linkplain Query.Vanished vanished} keys are still to come, before all finals. */
  private final Deque<Map.Entry<Integer, KeyFilter>> vanished = new ArrayDeque<>();

  PageCursor(Layout layout, KeyFilter keys, long window) {
    this.window = window;
    partitions = new ArrayDeque<>(Subscription.filtersByPartition(layout, keys).entrySet());
  }

  PageCursor withVanishedBefore(long timeMicros) {
    if (window < timeMicros) {
      vanished.addAll(partitions);
    }
    return this;
  }

  boolean isAtVanished() {
    return !vanished.isEmpty();
  }

  boolean isDone() {
    return partitions.isEmpty();
  }

  Query query() {
    if (isAtVanished()) {
      return new Query.Vanished(
          vanished.element().getKey(), window, window + 1, vanished.element().getValue(), after);
    }
    return new Query.Page(
        partitions.element().getKey(), window, partitions.element().getValue(), after);
  }

  void pass(Answer.Page page) {
    after = page.next() == null ? "" : page.next();
    if (page.next() == null) {
      (isAtVanished() ? vanished : partitions).remove();
    }
  }
}
