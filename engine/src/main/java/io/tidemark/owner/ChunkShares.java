package io.tidemark.owner;

import io.tidemark.host.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares out the bytes that a node may have asked for in chunks of snapshots. Each {@link
 * SnapshotFetch} that needs chunks gets an even part, so none waits for a round trip of another's.
 * Used on the node's loop.
 */
final class ChunkShares {
  private static final long MIN_ALL_BYTES = 4 << 20;

  private record Demand(int fetches, boolean isAnyGaining) {}

  private static final Demand NONE = new Demand(0, false);

  private final MemoryBudget budget;
  private final Map<CatchUp, Demand> demands = new HashMap<>();
  private int fetches;
  private int gaining;

  ChunkShares(MemoryBudget budget) {
    this.budget = budget;
  }

  /** So many of that catch-up's fetches need chunks now. */
  void set(CatchUp catchUp, int needing, boolean isAnyGaining) {
    remove(catchUp);
    demands.put(catchUp, new Demand(needing, isAnyGaining));
    fetches += needing;
    gaining += isAnyGaining ? 1 : 0;
  }

  void remove(CatchUp catchUp) {
    Demand old = demands.getOrDefault(catchUp, NONE);
    demands.remove(catchUp);
    fetches -= old.fetches;
    gaining -= old.isAnyGaining ? 1 : 0;
  }

  /** All chunks may come from one source, so they must fit in its link together. */
  long eachBytes() {
    long allBytes = Math.max(MIN_ALL_BYTES, budget.ceilingBytes(MemoryBudget.Use.LINKS) / 2);
    return Math.max(1, allBytes / Math.max(1, fetches));
  }

  /** Whether some fetch is going to leave its part to the others. */
  boolean willGrow() {
    return gaining > 0;
  }
}
