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

  PageCursor(Layout layout, KeyFilter keys, long window) {
    this.window = window;
    partitions = new ArrayDeque<>(Subscription.filtersByPartition(layout, keys).entrySet());
  }

  boolean isDone() {
    return partitions.isEmpty();
  }

  Query query() {
    return new Query.Page(
        partitions.element().getKey(), window, partitions.element().getValue(), after);
  }

  void pass(Answer.Page page) {
    after = page.next() == null ? "" : page.next();
    if (page.next() == null) {
      partitions.remove();
    }
  }
}
