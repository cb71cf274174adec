package io.tidemark.simulator.check;

import java.util.BitSet;

/** What the faults have done that a promise's own wording makes allowance for. */
public final class Excuses {
  /** The most clocks that have been wrong at once. A lie lives on in the frontiers it made. */
  public enum Liars {
    NONE,
    MINORITY,
    MAJORITY
  }

  private final BitSet damaged = new BitSet();
  private Liars liars = Liars.NONE;

  /** Whether the node's disk has lost synced data, and has not yet got all of it back. */
  public boolean isDamaged(int node) {
    return damaged.get(node);
  }

  public void setDamaged(int node, boolean isDamaged) {
    damaged.set(node, isDamaged);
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
