package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.ingest.PartitionLags;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.membership.ChangeLog;
import io.tidemark.route.stream.StreamMultiplexer;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A node's three parts in getting events to their owners: lane holder, relay and owner. */
public final class FeedRouting implements Feeds.Opener {
  /**
   * Gossip gets this long to make a scan for changes needless. Then one node in each region scans,
   * and each of the others waits this much longer.
   */
  private static final long SCAN_STEP_MICROS = Timing.RETRY_MICROS;

  /** What all of a node's relays and feeds share. */
  record Context(
      Host host,
      Clock clock,
      StreamMultiplexer streams,
      ClusterProgress progress,
      FailureDetector failureDetector,
      EventActivity activity,
      ChangeLog changes,
      FeedBudget budget,
      LongSupplier raisedBarrier) {}

  /** A relay's place in the grid. */
  record Crossing(int row, List<Integer> lanes, PartitionSet partitions) {}

  private final Host host;
  private final Context context;
  private final StreamMultiplexer streams;
  private final BackpressureSignal backpressure;
  private final Map<Integer, LaneFeeds> laneFeeds = new HashMap<>();
  private final Map<Crossing, Relay> relays = new HashMap<>();
  private final ChangeLog changes;
  private final List<RowFeeds> feeds = new ArrayList<>();
  private final FrontierFeed changeScan = new FrontierFeed(this);
  private int stepsWaited;
  private long raisedBarrier;

  public FeedRouting(
      Host host,
      Clock clock,
      FencedLanes lanes,
      ClusterProgress progress,
      FailureDetector failureDetector,
      EventActivity activity,
      ChangeLog changes) {
    this.changes = changes;
    this.host = host;
    this.backpressure = new BackpressureSignal(host, failureDetector);
    this.streams = new StreamMultiplexer(host, failureDetector, this::serve);
    streams.allowFor(() -> Math.max(backpressure.worstMicros(), streams.inboundWaitMicros()));
    this.context =
        new Context(
            host,
            clock,
            streams,
            progress,
            failureDetector,
            activity,
            changes,
            new FeedBudget(host),
            () -> raisedBarrier);
    host.loop().every(SCAN_STEP_MICROS, this::scanForChanges);
    lanes.onOpen(
        lane -> laneFeeds.put(lane.id(), new LaneFeeds(host, lane, backpressure, activity)));
  }

  @Override
  public Feeds open(PartitionSet partitions, FeedPosition position, FeedSink sink) {
    FeedPosition start =
        changes.resume(position.changes())
            ? position
            : FeedPosition.at(position.frontier().micros());
    RowFeeds opened = new RowFeeds(context, partitions, start, sink);
    feeds.add(opened);
    return opened;
  }

  /**
   * A feed that starts later than the change log ends can't tell which lanes there are. Gossip
   * usually closes that gap at once. After a restart of all nodes, one of them must read the lanes.
   */
  private void scanForChanges() {
    feeds.removeIf(RowFeeds::isClosed);
    if (feeds.stream()
        .filter(feed -> feed != changeScan.feeds().orElse(null))
        .noneMatch(RowFeeds::startsAfterKnownChanges)) {
      stepsWaited = 0;
      changeScan.close();
      return;
    }
    int[] region = host.layout().nodesIn(host.layout().cluster().region(host.self()));
    if (changeScan.feeds().isEmpty() && stepsWaited++ > Arrays.binarySearch(region, host.self())) {
      changeScan.open(FeedPosition.at(changes.knownBeforeMicros()));
    }
  }

  /**
   * The streams take this node's messages of {@link MessageTopic#ROUTE} and {@link
   * MessageTopic#BARRIER}.
   */
  public StreamMultiplexer streams() {
    return streams;
  }

  public void receiveBackpressure(int from, WireReader message) {
    LaneFeeds lane = laneFeeds.get(message.natural());
    if (lane != null) {
      lane.lagExchange().receive(from, message);
    }
  }

  /**
   * Asks all of this node's feeds, present and future, to say when they have brought all that has
   * been saved by now. Returns the number that {@link Feeds#passedBarrier} then reaches. It goes
   * out with the next tick, so any number of calls cost the same.
   */
  public long raiseBarrier() {
    return ++raisedBarrier;
  }

  public void receiveReadIndex(int from, WireReader message) {
    LaneFeeds lane = laneFeeds.get(message.natural());
    if (lane != null) {
      lane.readIndex().receive(from, message);
    }
  }

  /** How late the events of this node's lane are worked through. */
  public PartitionLags lags() {
    return backpressure.lags();
  }

  private final class BacklogRoom implements RelayBacklog.Room {
    /** The relays share half of the caches. The journal has the other half. */
    @Override
    public long mostBytes() {
      return share(host.memory().limitBytes(MemoryBudget.Use.CACHES) / 2);
    }

    @Override
    public long spareBytes() {
      return share(host.tuning().get(SizeLimit.SPARE_BACKLOG_BYTES));
    }

    private long share(long bytes) {
      return bytes / Math.max(2, relays.size());
    }
  }

  private Optional<StreamSender.Producer> serve(StreamRequest request, StreamSender sender) {
    if (request.kind() == StreamRequest.Source.LANE) {
      return Optional.ofNullable(laneFeeds.get(request.source()))
          .map(lane -> lane.open(request, sender));
    }
    if (request.lanes().stream().anyMatch(lane -> lane >= host.layout().cluster().size())) {
      // This node has not yet heard that the lane exists. The consumer asks again.
      return Optional.empty();
    }
    PartitionSet relayed =
        host.layout().relayed(host.self(), sender.consumerNode(), request.partitions());
    Crossing crossing = new Crossing(request.source(), request.lanes(), relayed);
    Relay relay =
        relays.computeIfAbsent(
            crossing,
            at ->
                new Relay(
                    context,
                    at,
                    request.fromMicros(),
                    new BacklogRoom(),
                    closed -> relays.remove(at, closed)));
    return Optional.of(relay.serve(request, sender));
  }
}
