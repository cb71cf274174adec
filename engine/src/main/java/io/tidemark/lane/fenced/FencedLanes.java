package io.tidemark.lane.fenced;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Lanes;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A node's lane copies. All of it runs on the node's loop. */
public final class FencedLanes implements Lanes {
  /** How long a holder is away before the other two make a {@link Pledge}. */
  public static final long LONG_ABSENCE = 30 * Micros.SECOND;

  private final Host host;
  private final LaneStore store;
  private final AwakeClock clock;
  private final Map<Integer, FencedLane> byNumber = new LinkedHashMap<>();
  private final List<Lane> all;
  private final FencedLane home;
  private boolean replicaDiskFull;

  /**
   * Blocks while it looks for salvage marks.
   *
   * @param knowsTime whether this node could move a frontier. Once true, it stays so
   */
  public FencedLanes(Host host, LaneStore store, BooleanSupplier knowsTime, long longAbsence) {
    this.host = host;
    this.store = store;
    clock = new AwakeClock(host.loop());
    try {
      for (int lane : host.layout().lanesHeldBy(host.self())) {
        long salvageAt = SalvageMark.read(host.disk(), lane);
        byNumber.put(
            lane, new FencedLane(host, store, clock, knowsTime, lane, salvageAt, longAbsence));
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
    if (store.isStalled()) {
      // Whatever it took would pile up in memory. Being deaf, it stops leading, and counts as away.
      return;
    }
    if (topic == Topic.LANE_REPAIR) {
      store.receive(from, message);
      return;
    }
    Address address = Address.read(message, host.layout().cluster().size());
    if (address.receiver() != host.self()) {
      passOn(from, address, message);
      return;
    }
    FencedLane lane = byNumber.get(address.lane());
    if (lane == null) {
      throw new MalformedException("This node holds no copy of lane " + address.lane() + ".");
    }
    lane.receive(address, from, message);
  }

  /** A replica's disk counts too: this node's events would use up its reserve. */
  @Override
  public boolean diskFull() {
    return store.diskFull() || replicaDiskFull;
  }

  @Override
  public List<String> missingHistory() {
    return store.missingHistory();
  }

  @Override
  public boolean diskBackedUp() {
    return store.isBackedUp();
  }

  @Override
  public void removeBefore(long time) {
    store.removeBefore(time);
  }

  /** For two holders that can't reach each other: see {@link Ways}. */
  private void passOn(int from, Address address, Reader rest) {
    if (from != address.sender()) {
      throw new MalformedException("Node " + from + " passed on a message to the wrong node.");
    }
    int length = rest.remaining();
    Writer out = address.message(length + 32).raw(rest.array(), rest.position(), length);
    host.network().send(address.receiver(), out.toBytes(), address.append() ? length : 0);
    host.counters().add(Counter.LANE_MESSAGES_PASSED_ON, 1);
  }

  private void tick() {
    clock.tick();
    byNumber.values().forEach(FencedLane::tick);
    replicaDiskFull = home.peerDiskFull();
  }
}
