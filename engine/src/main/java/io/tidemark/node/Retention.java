package io.tidemark.node;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.Progress;
import io.tidemark.host.Host;
import io.tidemark.lane.Lanes;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;
import io.tidemark.time.Micros;

/** Applies {@code keep}, and never to what an unfinished window or a repeat check needs. */
final class Retention {
  private Retention() {}

  static void start(
      Host host, Clock clock, Progress progress, ChangeLog changes, Lanes lanes, Owner owner) {
    Settings settings = host.layout().settings();
    if (settings.keep() == 0) {
      return;
    }
    // To compute a window again takes its neighbours, and all ids of two horizons before those.
    long needed =
        2
            * (settings.horizon()
                + settings.maxUncertainty()
                + settings.within()
                + settings.window());
    host.loop()
        .every(
            Micros.SECOND,
            () -> {
              long oldestKept = Math.min(clock.passed() - settings.keep(), progress.storedBefore());
              if (oldestKept > 0) {
                lanes.removeBefore(Math.min(oldestKept - needed, changes.savedBeforeMicros()));
                owner.removeBefore(oldestKept - needed);
              }
            });
  }
}
