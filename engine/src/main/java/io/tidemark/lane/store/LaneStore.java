package io.tidemark.lane.store;

import io.tidemark.wire.Reader;

/** All of a node's lane copies on its disk, written and synced together. */
public interface LaneStore {
  LaneLog log(int lane);

  /** Calls back, in the order asked, once every change made before this call is on the disk. */
  void sync(Runnable done);

  /** Takes a message of topic {@code LANE_REPAIR}. */
  void receive(int from, Reader message);

  /** As {@link Lanes#diskFull}. */
  boolean diskFull();

  /** As {@link Lanes#removeBefore}. */
  void removeBefore(long time);
}
