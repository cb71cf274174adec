package io.tidemark.server.limits;

import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import java.util.HashMap;
import java.util.Map;

/**
 * Charges the clients' bytes, in even parts, to the budgets of a process's nodes. It is used under
 * the lock of {@link ClientLimits}.
 */
final class ClientMemory {
  /** Less than this for each node is not worth a charge, or a refusal. */
  private static final long STEP_BYTES = 256 << 10;

  private record Charge(MemoryBudget budget, MemoryBudget.Account account) {}

  private final Map<Integer, Charge> byNode = new HashMap<>();
  private long heldBytes;
  private long chargedBytes;

  void chargeTo(int node, MemoryBudget budget) {
    byNode.put(node, new Charge(budget, budget.open(Use.CLIENTS)));
    charge();
  }

  void add(long bytes) {
    heldBytes += bytes;
    if (Math.abs(heldBytes - chargedBytes) > STEP_BYTES * byNode.size()) {
      charge();
    }
  }

  private void charge() {
    chargedBytes = heldBytes;
    byNode.values().forEach(node -> node.account().set(heldBytes / byNode.size()));
  }

  /**
   * Requests and replies each have half of the reserve, so neither shuts the other out. Beyond that
   * they need room, but one connection alone is never refused: it could not ask for less.
   *
   * @param othersBytes what other connections hold of the same resource
   */
  boolean hasRoom(long moreBytes, long othersBytes) {
    if (byNode.isEmpty() || othersBytes <= STEP_BYTES) {
      return true;
    }
    long reserveBytes = 0;
    long roomBytes = chargedBytes - heldBytes;
    for (Charge node : byNode.values()) {
      reserveBytes += node.budget().reserveBytes(Use.CLIENTS);
      roomBytes += node.budget().roomBytes(Use.CLIENTS);
      if (othersBytes <= reserveBytes / 2) {
        return true;
      }
    }
    return moreBytes <= roomBytes;
  }
}
