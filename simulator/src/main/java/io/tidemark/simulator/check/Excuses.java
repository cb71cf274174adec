package io.tidemark.simulator.check;

import java.util.HashMap;
import java.util.Map;

/** What the faults have done that a promise's own wording makes allowance for. */
public final class Excuses {
  /** The most clocks that have been wrong at once. A lie lives on in the frontiers it made. */
  public enum Liars {
    NONE,
    MINORITY,
    MAJORITY
  }

  private final Map<Integer, Object> damage = new HashMap<>();
  private Liars liars = Liars.NONE;

  /** Whether the node's disk has lost synced data, and has not yet got all of it back. */
  public boolean isDamaged(int node) {
    return damage.containsKey(node);
  }

  public void damaged(int node) {
    damage.put(node, new Object());
  }

  /** What to run once the damage so far is mended. It does nothing if more has been done since. */
  Runnable mending(int node) {
    Object soFar = damage.get(node);
    return () -> damage.remove(node, soFar);
  }

  public Liars liars() {
    return liars;
  }

  public void clocksLie(Liars many) {
    if (many.compareTo(liars) > 0) {
      liars = many;
    }
  }
}
