package io.tidemark.lane.fenced;

import java.util.List;

/** What the members must have done, beyond the lane protocol, before a lane drops entries. */
public interface ForcingGate {
  ForcingGate OPEN = (nodes, withinMicros) -> List.of();

  /** Those of the nodes that have not done it within that time. It asks them to. */
  List<Integer> awaited(List<Integer> nodes, long withinMicros);
}
