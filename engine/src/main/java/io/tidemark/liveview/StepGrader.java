package io.tidemark.liveview;

import io.tidemark.views.AlertRule;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the alerts of one step after another. It is only a cache, and is used by one job at a time.
 */
interface StepGrader {
  /** If not, a new one must take over. */
  boolean serves(AlertRule wanted);

  /**
   * Returns what takes up to so many entries of the open step, in the order of their hashes, or
   * null.
   */
  @Nullable Prefetcher entering(int count) throws IOException;

  /** Does ahead of time what the next round and the step's end would have to. */
  void prepare() throws IOException;

  /** Grades the open step, which must be whole, and opens the next. */
  void closeStep(AlertLog.Window alerts) throws IOException;

  /** The open step is the last, and has the stamps that cross its end too, by their midpoints. */
  default void judgeCrossing() {}
}
