package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/**
 * The windows whose start is from {@code fromMicros} up to, but not including, {@code toMicros}.
 */
public record WindowSpan(long fromMicros, long toMicros) {
  public static final WindowSpan ALL = new WindowSpan(Micros.BEGINNING, Micros.NEVER);

  boolean contains(long timeMicros) {
    return timeMicros >= fromMicros && timeMicros < toMicros;
  }

  /** The {@code earliest} of every copy that can affect these windows, as an event or a repeat. */
  WindowSpan deciding(Settings settings) {
    return new WindowSpan(
        fromMicros - lookBackMicros(settings),
        toMicros
            + settings.windowMicros()
            + settings.maxUncertaintyMicros()
            + settings.withinMicros());
  }

  static long lookBackMicros(Settings settings) {
    return 2 * settings.horizonMicros()
        + 2 * settings.maxUncertaintyMicros()
        + settings.withinMicros();
  }

  /**
   * No later event can affect a window that starts before this, once all lanes have that frontier.
   */
  static long decidedBy(long frontier, Settings settings) {
    return settings.windowOf(frontier - new WindowSpan(0, 0).deciding(settings).toMicros()) + 1;
  }
}
