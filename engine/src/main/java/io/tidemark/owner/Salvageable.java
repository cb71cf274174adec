package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.time.Micros;

/**
 * What a frozen owner has of one partition, in its archive and in memory.
 *
 * @param times it has every saved copy whose {@code earliest} lies in these. They end at its
 *     frontier, beyond which it has some copies
 */
public record Salvageable(Ranges times) {
  /** The first window whose totals may need a copy from beyond the frontier. */
  public long firstIncompleteTotals(Settings settings) {
    return Math.max(Micros.BEGINNING, settings.windowOf(times.end()));
  }

  /** The first window with an authorization that may pair with a copy from beyond the frontier. */
  public long firstIncompletePairs(Settings settings) {
    long reachMicros = settings.withinMicros() + (settings.maxUncertaintyMicros() + 1) / 2;
    return Math.max(Micros.BEGINNING, settings.windowOf(times.end() - reachMicros));
  }
}
