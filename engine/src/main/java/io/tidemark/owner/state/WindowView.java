package io.tidemark.owner.state;

import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import org.jspecify.annotations.Nullable;

/** All that queries may read of one window in memory. */
public interface WindowView {
  long startMicros();

  /** Null until the window is final, and again a little after it has been stored. */
  @Nullable WindowFinals finals();

  /** Whether it has running totals. A final window has none, and any other may have lost them. */
  boolean hasTotals();

  /** The running totals, which a reader must not change. */
  WindowTotals totals();

  /** The totals, encoded once for all readers. The frontier must have passed the window. */
  IndexedResults finalTotals();

  /** The partition's version when a copy that touches it last came to count, or ceased to. */
  long version();

  /** How many pages it has filled since it last came into memory. */
  int pageCount();
}
