package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/** How far in time one event can affect another, under a cluster's settings. */
public record InfluenceBounds(Settings settings) {
  /** Readers may be this far behind what the other owners have stored, and find no gap. */
  private static final long READERS_LAG_MICROS = Timing.EXPIRY_MICROS;

  public long window() {
    return settings.windowMicros();
  }

  /** A copy that follows another by this or less does not count. */
  public long repeatsMicros() {
    return 2 * settings.horizonMicros();
  }

  /** No event whose {@code earliest} is further than this from a window bears on its results. */
  public long neighboursMicros() {
    return 2 * settings.maxUncertaintyMicros() + settings.withinMicros();
  }

  /** How long before the first unfinished window events are still needed, in whole windows. */
  public long rememberedMicros() {
    return roundUp(Math.max(repeatsMicros(), neighboursMicros()));
  }

  /** How long before its first whole window an owner must start to read the lanes. */
  public long warmUpMicros() {
    return roundUp(repeatsMicros() + neighboursMicros());
  }

  /** The first window that can be computed again, once the lanes have lost all up to that time. */
  public long recomputableFrom(long lanesRemovedUpToMicros) {
    return roundUp(lanesRemovedUpToMicros + 1) + warmUpMicros();
  }

  /** How far, in whole windows, the pages lie that a query about one window may read. */
  public long marginMicros() {
    return roundUp(neighboursMicros());
  }

  /**
   * How much time an archive may leave unsealed or unsynced. A new owner reads the lanes from
   * before what is synced, so this is never long beside the two horizons that it needs anyway.
   */
  public long storePeriodMicros() {
    return Math.max(Micros.SECOND, Math.min(settings.horizonMicros(), 10 * Micros.SECOND));
  }

  /** The first window that a new owner computes, if others have stored all before that time. */
  public long firstComputedWindow(long storedBeforeMicros) {
    long lag = Math.min(READERS_LAG_MICROS, settings.horizonMicros());
    return Math.max(Micros.BEGINNING, settings.windowOf(storedBeforeMicros - lag - marginMicros()));
  }

  /** No owner reads the lanes from before this time: one that is further behind skips ahead. */
  public long oldestReplayedMicros(long storedBeforeMicros) {
    return Math.max(
        Micros.BEGINNING,
        firstComputedWindow(storedBeforeMicros) - warmUpMicros() - storePeriodMicros());
  }

  public long roundUp(long timeMicros) {
    return settings.windowOf(timeMicros + window() - 1);
  }

  /** As {@link #roundUp}, for any time that a reader may name. */
  public long firstWindowFrom(long timeMicros) {
    return roundUp(Math.max(Micros.BEGINNING, Math.min(timeMicros, Micros.NEVER)));
  }
}
