package io.tidemark.ingest;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** Decides whether a node saves a batch with its gateway's stamp. */
final class GatewayStamps {
  private GatewayStamps() {}

  /**
   * The stamp to save, or null if the node must stamp the batch itself. The gateway had the batch
   * before the node did, so neither edge is left later than the node's own.
   */
  static @Nullable Stamp keep(
      @Nullable Stamp given, Clock.@Nullable Reading now, long frontier, Settings settings) {
    if (given == null || now == null || given.earliest() > now.narrowed().latest()) {
      return null;
    }
    long earliest = Math.min(given.earliest(), Math.max(frontier, now.narrowed().earliest()));
    long latest = Math.min(given.latest(), now.narrowed().latest());
    // A hold or grace lets older stamps in, but the rules for 'sent' assume a fresh one.
    long oldestMicros = Math.min(Timing.REFRESH_MICROS, settings.horizonMicros() / 4);
    boolean stands =
        earliest >= frontier
            && now.narrowed().earliest() - earliest <= oldestMicros
            && latest - earliest <= settings.maxUncertaintyMicros();
    return stands ? new Stamp(earliest, latest) : null;
  }
}
