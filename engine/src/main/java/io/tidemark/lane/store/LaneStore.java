package io.tidemark.lane.store;

import io.tidemark.history.NodeConditions;
import io.tidemark.lane.Lane;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** All of a node's lane copies on its disk, written and synced together. */
public interface LaneStore {
  /** This node's copy of any lane. One that it has never held is empty. */
  LaneLog log(int lane);

  /** The lanes of which this node has saved anything, in ascending order. */
  int[] lanes();

  /** Whether the folder has data that was set aside because it could not be read. */
  boolean hasSetAsideData();

  /** As {@link FencedLanes#missingHistory}. */
  List<String> missingHistory();

  /**
   * Tells the store how to find the earliest time from which an owner may read the lanes, which is
   * {@code BEGINNING} while that is not known. A wrong time changes only when entries are copied.
   */
  void takeHints(LongSupplier oldestReplayedMicros, NodeConditions conditions);

  /** As {@link Lane#noteAwaited}. */
  void noteAwaited(int lane, long after);

  /** At most one range for each lane that this node holds. */
  List<UnavailableEntries> unavailableEntries();

  /** The committed entries of a lane that this disk has not copied, or knows to be damaged. */
  List<MissingEntries> missingEntries(int lane);

  /**
   * Tells the store how to find the entries of a lane whose loss an operator has accepted. It still
   * copies them if they turn up, but they no longer count as {@linkplain #missingHistory missing}.
   */
  void takeLostEntries(IntFunction<List<MissingEntries>> lostByLane);

  /** Calls back, in the order asked, once every change made before this call is on the disk. */
  void sync(Runnable done);

  /** Takes a message of topic {@code LANE_TAIL}. */
  void receive(int from, WireReader message);

  /** As {@link FencedLanes#diskFull}. */
  boolean diskFull();

  /** As {@link FencedLanes#diskBackedUp}. */
  boolean isBackedUp();

  /**
   * Whether the disk has finished no write for several seconds, because it hangs or has no room.
   */
  boolean isStalled();

  /** As {@link FencedLanes#removeBefore}. */
  void removeBefore(long timeMicros);
}
