package io.tidemark.owner;

import io.tidemark.cluster.Settings;

/** How far in time one event can affect another, under a cluster's settings. */
record Reach(Settings settings) {
  long window() {
    return settings.window();
  }

  /** A copy that follows another by this or less does not count. */
  long repeats() {
    return 2 * settings.horizon();
  }

  /** No event whose {@code earliest} is further than this from a window bears on its results. */
  long neighbours() {
    return 2 * settings.maxUncertainty() + settings.within();
  }

  /** How long before the first unfinished window events are still needed, in whole windows. */
  long remembered() {
    return roundUp(Math.max(repeats(), neighbours()));
  }

  /** The first window that is right without any of the events before {@code time}. */
  long firstWholeWindow(long time) {
    return roundUp(time + repeats() + neighbours());
  }

  long roundUp(long time) {
    return settings.windowOf(time + window() - 1);
  }
}
