package io.tidemark.views;

import java.util.List;

/**
 * A view of a running cluster.
 *
 * @param id the same on every node. A view that starts afresh gets a new one
 * @param sinceMicros events with earlier midpoints are left out
 * @param revisions oldest first. They differ only in HAVING, and in the aggregates that only it has
 */
public record LiveView(long id, long sinceMicros, List<Revision> revisions) {
  /** It grades the windows that end after {@code fromMicros}. */
  public record Revision(long fromMicros, View view) {}

  public View newest() {
    return revisions.get(revisions.size() - 1).view();
  }

  public String name() {
    return newest().name();
  }

  /** The definition that grades the window with that end. */
  public View at(long windowEndMicros) {
    int index = revisions.size() - 1;
    while (index > 0 && revisions.get(index).fromMicros() >= windowEndMicros) {
      index--;
    }
    return revisions.get(index).view();
  }
}
