package io.tidemark.views;

import io.tidemark.views.expr.Interval;
import org.jspecify.annotations.Nullable;

/** A view's aggregates for one key and window. */
public interface Measures {
  /** From the events whose midpoints lie in the window. */
  @Nullable Object value(int aggregate);

  /** From taking each event that straddles an edge of the window as in or out. */
  Interval interval(int aggregate);
}
