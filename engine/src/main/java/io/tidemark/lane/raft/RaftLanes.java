package io.tidemark.lane.raft;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Lanes;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A node's lane copies, each a member of its own Raft group. All of it runs on the node's loop. */
public final class RaftLanes implements Lanes {
  private final LaneStore store;
  private final Map<Integer, RaftLane> byNumber = new LinkedHashMap<>();
  private final List<Lane> all;

  public RaftLanes(Host host, LaneStore store) {
    this.store = store;
    for (int lane : host.layout().lanesHeldBy(host.self())) {
      byNumber.put(lane, new RaftLane(host, store, lane));
    }
    all = List.copyOf(byNumber.values());
  }

  @Override
  public List<Lane> all() {
    return all;
  }

  @Override
  public Lane get(int lane) {
    return byNumber.get(lane);
  }

  @Override
  public void receive(Topic topic, int from, Reader message) {
    if (topic == Topic.LANE_REPAIR) {
      store.receive(from, message);
      return;
    }
    int number = message.below(Integer.MAX_VALUE);
    RaftLane lane = byNumber.get(number);
    if (lane == null) {
      throw new MalformedException("This node holds no copy of lane " + number + ".");
    }
    lane.receive(from, message);
  }

  @Override
  public boolean diskFull() {
    return store.diskFull();
  }

  @Override
  public void removeBefore(long time) {
    store.removeBefore(time);
  }
}
