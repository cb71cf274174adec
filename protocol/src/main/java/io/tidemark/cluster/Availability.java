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
