package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/** How far in time one event can affect another, under a cluster's settings. */
public record Reach(Settings settings) {
  /** Readers may be this far behind what the other owners have stored, and find no gap. */
  private static final long READERS_LAG_MICROS = 5 * Micros.SECOND;

  public long window() {
    return settings.window();
  }

  /** A copy that follows another by this or less does not count. */
  public long repeats() {
    return 2 * settings.horizon();
  }

  /** No event whose {@code earliest} is further than this from a window bears on its results. */
  public long neighbours() {
    return 2 * settings.maxUncertainty() + settings.within();
  }

  /** How long before the first unfinished window events are still needed, in whole windows. */
  public long remembered() {
    return roundUp(Math.max(repeats(), neighbours()));
  }

  /** How long before its first whole window an owner must start to read the lanes. */
  public long warmUp() {
    return roundUp(repeats() + neighbours());
  }

  /** How far, in whole windows, the pages lie that a query about one window may read. */
  public long margin() {
    return roundUp(neighbours());
  }

  /**
   * How much time an archive may leave unsealed or unsynced. A new owner reads the lanes from
   * before what is synced, so this is never long beside the two horizons that it needs anyway.
   */
  public long storePeriod() {
    return Math.max(Micros.SECOND, Math.min(settings.horizon(), 10 * Micros.SECOND));
  }

  /** The first window that a new owner computes, if others have stored all before that time. */
  public long firstComputedWindow(long storedBefore) {
    long lag = Math.min(READERS_LAG_MICROS, settings.horizon());
    return Math.max(Micros.BEGINNING, settings.windowOf(storedBefore - lag - margin()));
  }

  /** No owner reads the lanes from before this time: one that is further behind skips ahead. */
  public long oldestReplayed(long storedBefore) {
    return Math.max(Micros.BEGINNING, firstComputedWindow(storedBefore) - warmUp() - storePeriod());
  }

  public long roundUp(long time) {
    return settings.windowOf(time + window() - 1);
  }
}
