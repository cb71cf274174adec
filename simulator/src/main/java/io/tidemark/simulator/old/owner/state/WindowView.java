package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.WindowFinals;
import io.tidemark.result.KeyFilter;
import io.tidemark.simulator.old.window.WindowTotals;
import org.jspecify.annotations.Nullable;

/** All that queries may read of one window in memory. */
public interface WindowView {
  long startMicros();

  /** Null until the window is final, and again a little after it has been stored. */
  @Nullable WindowFinals finals();

  /** The checksum of the finals, if this process computed them. It outlasts them in memory. */
  long digest();

  /** The running totals, which a reader must not change. A final window has none. */
  WindowTotals totals();

  /** The partition's version when the totals last changed. */
  long version();

  /** Whether its totals may lack any of these keys. */
  boolean mayLack(KeyFilter keys);

  int pageCount();
}
