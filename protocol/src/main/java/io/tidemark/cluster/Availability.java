package io.tidemark.cluster;

import java.util.function.IntPredicate;

/** What the {@link Layout} is told about the nodes, so that it can place stand-ins. */
@FunctionalInterface
public interface Availability {
  /** Whether a node can do its own work. If not, another node stands in for it. */
  boolean isAvailable(int node);

  /**
   * Whether an available node has room for the work of others. One that has not is made a stand-in
   * only where no other node is left.
   */
  default boolean hasRoomToStandIn(int node) {
    return true;
  }

  /**
   * Whether a node has asked to be replaced, because it is far slower than most or short of room.
   * It is still available, and goes on with whatever no other node has taken over.
   */
  default boolean isImpaired(int node) {
    return false;
  }

  /** Whether a node is impaired, and that lane is among what it wants to be rid of. */
  default boolean givesUp(int node, int lane) {
    return isImpaired(node);
  }

  /** Whether the node that judges is impaired, and that other one is clearly better off. */
  default boolean couldRelieve(int node) {
    return false;
  }

  static Availability of(IntPredicate available, IntPredicate roomToStandIn) {
    return new Availability() {
      @Override
      public boolean isAvailable(int node) {
        return available.test(node);
      }

      @Override
      public boolean hasRoomToStandIn(int node) {
        return roomToStandIn.test(node);
      }
    };
  }
}
