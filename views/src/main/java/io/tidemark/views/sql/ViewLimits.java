package io.tidemark.views.sql;

import io.tidemark.cluster.Settings;

/**
 * What depends on where views run.
 *
 * @param windowMicros every step is a multiple of this
 * @param withinMicros no subquery looks further from an authorization
 * @param widestMicros no stamp is wider
 */
public record ViewLimits(
    long windowMicros,
    long maxSizeMicros,
    long withinMicros,
    long widestMicros,
    String authorizationKind,
    String signalKind) {
  public ViewLimits(Settings settings, long maxSizeMicros) {
    this(
        settings.windowMicros(),
        maxSizeMicros,
        settings.withinMicros(),
        settings.maxUncertaintyMicros(),
        settings.authorizationKind(),
        settings.signalKind());
  }

  /** With the defaults of the other settings. */
  public ViewLimits(long windowMicros, long maxSizeMicros) {
    this(
        windowMicros,
        maxSizeMicros,
        Settings.DEFAULTS.withinMicros(),
        Settings.DEFAULTS.maxUncertaintyMicros(),
        Settings.DEFAULTS.authorizationKind(),
        Settings.DEFAULTS.signalKind());
  }
}
