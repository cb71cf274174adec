package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Lanes;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A node's lane copies. All of it runs on the node's loop. */
public final class FencedLanes implements Lanes {
  private final LaneStore store;
  private final AwakeClock clock;
  private final Map<Integer, FencedLane> byNumber = new LinkedHashMap<>();
  private final List<Lane> all;
  private final FencedLane home;
  private boolean replicaDiskFull;

  /** Blocks while it looks for salvage marks. */
  public FencedLanes(Host host, LaneStore store) {
    this.store = store;
    clock = new AwakeClock(host.loop());
    try {
      for (int lane : host.layout().lanesHeldBy(host.self())) {
        byNumber.put(
            lane, new FencedLane(host, store, clock, lane, SalvageMark.read(host.disk(), lane)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    all = List.copyOf(byNumber.values());
    home = byNumber.get(host.self());
    host.loop().every(AwakeClock.TICK, this::tick);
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
    FencedLane lane = byNumber.get(number);
    if (lane == null) {
      throw new MalformedException("This node holds no copy of lane " + number + ".");
    }
    lane.receive(from, message);
  }

  /** A replica's disk counts too: this node's events would use up its reserve. */
  @Override
  public boolean diskFull() {
    return store.diskFull() || replicaDiskFull;
  }

  @Override
  public void removeBefore(long time) {
    store.removeBefore(time);
  }

  private void tick() {
    clock.tick();
    byNumber.values().forEach(FencedLane::tick);
    replicaDiskFull = home.peerDiskFull();
  }
}
