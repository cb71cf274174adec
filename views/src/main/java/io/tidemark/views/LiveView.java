package io.tidemark.views;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a running cluster.
 *
 * @param id the same on every node. A view that starts afresh gets a new one
 * @param sinceMicros events with earlier midpoints are left out
 * @param revisions oldest first. They differ only in HAVING, and in the aggregates that only it has
 */
public record LiveView(long id, long sinceMicros, List<Revision> revisions) {
  /**
   * It grades the windows that end after {@code fromMicros}.
   *
   * @param defect as in {@link ReadPlan}. With one, it gives no alert
   */
  public record Revision(int version, long fromMicros, View view, @Nullable String defect) {}

  public View newest() {
    return revisions.get(revisions.size() - 1).view();
  }

  /** Why its newest revision can't be computed, or null. */
  public @Nullable String defect() {
    return revisions.get(revisions.size() - 1).defect();
  }

  public String name() {
    return newest().name();
  }

  /** It has the windows that end after this. */
  public long fromMicros() {
    return revisions.get(0).fromMicros();
  }

  /** The one that grades the window with that end. */
  public Revision at(long windowEndMicros) {
    int index = revisions.size() - 1;
    while (index > 0 && revisions.get(index).fromMicros() >= windowEndMicros) {
      index--;
    }
    return revisions.get(index);
  }

  /** That of the results of the window with that end. */
  public ViewResult.Origin originAt(long windowEndMicros) {
    return new ViewResult.Origin(at(windowEndMicros).version(), newest().valueNames(), false);
  }

  /** The alert that clears a key when the view ends. It has the values of an empty window. */
  public ViewResult closingAlert(ViewKey key, long endMicros) {
    View view = newest();
    return new ViewResult(
        key,
        endMicros,
        Status.FINAL,
        AlertGrade.NONE,
        view.values(new ViewTotals(view)),
        closingOrigin());
  }

  public ViewResult.Origin closingOrigin() {
    return new ViewResult.Origin(at(Long.MAX_VALUE).version(), newest().valueNames(), true);
  }
}
