package io.tidemark.lane;

import io.tidemark.host.Topic;
import io.tidemark.wire.Reader;
import java.util.List;

/** All the lane copies that a node holds. */
public interface Lanes {
  List<Lane> all();

  /** The copy of that lane, or null if this node holds none. */
  Lane get(int lane);

  /** Takes a message of topic {@code LANE} or {@code LANE_REPAIR}. */
  void receive(Topic topic, int from, Reader message);

  /** True while there is too little room to take in events. Frontiers go on in what is left. */
  boolean diskFull();

  /** The entries that this node should have and does not, in words; empty if there are none. */
  List<String> missingHistory();

  /** True while too much waits in memory for this node's own disk, even if others have saved it. */
  boolean diskBackedUp();

  /** Frees, when it suits, entries whose reach and frontier are both before {@code time}. */
  void removeBefore(long time);
}
