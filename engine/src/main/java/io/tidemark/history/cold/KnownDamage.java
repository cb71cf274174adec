package io.tidemark.history.cold;

import io.tidemark.history.Ranges;
import io.tidemark.history.cold.ReadBackCheck.Finding;

/**
 * What a node has learnt of the harm to one series' objects in the cold store. It is forgotten at a
 * restart, so it is never a reason to delete. Any thread may use it.
 */
final class KnownDamage {
  private volatile Ranges lost = Ranges.NONE;
  private volatile Ranges suspects = Ranges.NONE;
  private volatile boolean lacksManifest;

  /** Whether a manifest is missing, or the newest lacks what the node has left to the store. */
  boolean lacksManifest() {
    return lacksManifest;
  }

  void noteManifest(boolean isLacking) {
    lacksManifest = isLacking;
  }

  /** What the manifest has, and a {@link ReadBackCheck} has found missing or damaged. */
  Ranges lost() {
    return lost;
  }

  /** What the next review is to read back. */
  Ranges suspects() {
    return suspects;
  }

  synchronized Ranges lostOrSuspect() {
    return lost.with(suspects);
  }

  synchronized void suspect(Ranges ranges) {
    suspects = suspects.with(ranges);
  }

  /** It must come from reading: a listing can't clear a range. */
  synchronized void settle(Finding found) {
    suspects = suspects.without(found.examined());
    lost = lost.without(found.sound()).with(found.lost());
  }

  /** No other positions are in the manifest, and of concern to this node. */
  synchronized void keepOnly(Ranges stored) {
    suspects = suspects.within(stored);
    lost = lost.within(stored);
  }
}
