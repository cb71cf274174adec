package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.Progress;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Lanes;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Outlet;
import io.tidemark.route.stream.Streams;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.util.HashMap;
import java.util.Map;

/** A node's three parts in getting events to their owners: lane holder, relay and owner. */
public final class Routes implements Feeds.Opener {
  private record Crossing(int row, int column) {}

  private final Host host;
  private final Clock clock;
  private final Progress progress;
  private final Streams streams;
  private final Relief relief;
  private final Map<Integer, Taps> taps = new HashMap<>();
  private final Map<Crossing, Relay> relays = new HashMap<>();

  public Routes(Host host, Clock clock, Lanes lanes, Progress progress) {
    this.host = host;
    this.clock = clock;
    this.progress = progress;
    this.relief = new Relief(host);
    this.streams = new Streams(host, this::serve);
    lanes.all().forEach(lane -> taps.put(lane.id(), new Taps(host, lane, relief)));
  }

  @Override
  public Feeds open(PartitionSet partitions, long from, FeedSink sink) {
    return new RowFeeds(
        host, streams, progress, partitions, columnOf(partitions, host.self()), from, sink);
  }

  /** The column whose relays feed these partitions to a node. */
  private int columnOf(PartitionSet partitions, int node) {
    Layout layout = host.layout();
    return partitions.size() == 0
        ? node % layout.columns()
        : layout.columnOfPartition(partitions.first());
  }

  public void receive(Topic topic, int from, Reader message) {
    if (topic == Topic.RELIEF) {
      relief.receive(from, message);
    } else {
      streams.receive(from, message);
    }
  }

  /** Tells all that follow a stream of this node to find another server. */
  public void announceShutdown() {
    streams.announceShutdown();
  }

  /** Whether some owners of this node's events can't keep up, so that it should take in less. */
  public boolean ownersStrained() {
    return relief.isWanted();
  }

  private Outlet.Filler serve(Follow request, Outlet outlet) {
    if (request.kind() == Follow.Source.LANE) {
      Taps lane = taps.get(request.source());
      return lane == null ? null : lane.open(request, outlet);
    }
    int column = columnOf(request.partitions(), outlet.follower());
    if (request.partitions().end() > host.layout().column(column).end()) {
      throw new MalformedException("A feed's partitions must lie in one column.");
    }
    Crossing crossing = new Crossing(request.source(), column);
    return relays
        .computeIfAbsent(
            crossing,
            at ->
                new Relay(
                    host,
                    clock,
                    streams,
                    progress,
                    at.row(),
                    at.column(),
                    request.from(),
                    () -> relays.remove(at)))
        .serve(request, outlet);
  }
}
