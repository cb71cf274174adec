package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/** The windows whose start is from {@code from} up to, but not including, {@code to}. */
public record Span(long from, long to) {
  public static final Span ALL = new Span(Micros.BEGINNING, Micros.NEVER);

  boolean contains(long time) {
    return time >= from && time < to;
  }

  /** The {@code earliest} of every copy that can affect these windows, as an event or a repeat. */
  Span deciding(Settings settings) {
    return new Span(
        from - lookBack(settings),
        to + settings.window() + settings.maxUncertainty() + settings.within());
  }

  static long lookBack(Settings settings) {
    return 2 * settings.horizon() + 2 * settings.maxUncertainty() + settings.within();
  }
}
