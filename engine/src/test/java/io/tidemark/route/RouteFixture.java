package io.tidemark.route;

import io.tidemark.batch.SavedBatch;
import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.Gossip;
import io.tidemark.gossip.SlowStart;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Permits;
import io.tidemark.host.Timing;
import io.tidemark.ingest.Ingest;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.fenced.LaneFounding;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.Lease;
import io.tidemark.membership.LeaseFixture;
import io.tidemark.membership.LostStatements;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Nodes with everything but an owner. In its place is a sink that checks the feeds' one promise.
 */
final class RouteFixture {
  final World world;
  final Sink[] sinks;
  final List<String> broken = new ArrayList<>();
  final FeedRouting[] routingOf;
  final FencedLanes[] lanesOf;
  private final Ingest[] ingests;
  private final List<Event> saved = new ArrayList<>();
  private int sent;

  RouteFixture(long seed, int nodes, Settings settings) {
    world = new World(seed, Cluster.standard(nodes, settings));
    sinks = new Sink[nodes];
    routingOf = new FeedRouting[nodes];
    lanesOf = new FencedLanes[nodes];
    ingests = new Ingest[nodes];
    world.boot(
        host -> {
          ClusterProgress progress = new ClusterProgress(host.layout());
          CheckedClock clock = new CheckedClock(host);
          ChangeLog changes = new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL);
          Lease lease = LeaseFixture.of(host, clock);
          Gossip gossip = new Gossip(host, clock, progress, changes, lease);
          SlowStart slowStart =
              new SlowStart(
                  host,
                  gossip.failureDetector(),
                  () -> sinks[host.self()].stuckAt == Micros.NEVER,
                  () -> false);
          JournalFixture store = JournalFixture.open(host, Journal.SEGMENT_BYTES);
          FencedLanes lanes =
              new FencedLanes(
                  host,
                  store.journal(),
                  () -> World.EPOCH_MICROS,
                  gossip.failureDetector(),
                  slowStart::defers,
                  new LaneFounding(() -> true, () -> false));
          lanesOf[host.self()] = lanes;
          EventActivity activity = gossip.activity();
          FeedRouting routing =
              new FeedRouting(
                  host, clock, lanes, progress, gossip.failureDetector(), activity, changes);
          routingOf[host.self()] = routing;
          ingests[host.self()] =
              new Ingest(
                  host, clock, lanes, lease, activity, routing::lags, () -> Permits.ALL, () -> 0);
          open(host.self(), Micros.BEGINNING);
          return (from, message) -> {
            WireReader in = new WireReader(message);
            MessageTopic topic = MessageTopic.of(in.int8());
            gossip.failureDetector().regions().heardFrom(from);
            switch (topic) {
              case ROUTE, BARRIER -> routing.streams().receive(from, in);
              case READ_INDEX -> routing.receiveReadIndex(from, in);
              case BACKPRESSURE -> routing.receiveBackpressure(from, in);
              case GOSSIP -> gossip.receive(from, in);
              default -> store.receive(lanes, topic, from, in);
            }
          };
        });
    world.loop().every(10 * Micros.MILLI, this::produce);
  }

  /** Opens a feed beside those that the node already has. Call it on the node's loop. */
  void open(int node, long from) {
    Sink sink = new Sink(node, from);
    sinks[node] = sink;
    sink.feeds =
        routingOf[node].open(
            PartitionSet.of(IntStream.of(world.layout().partitionsOf(node))),
            FeedPosition.at(from),
            sink);
  }

  static boolean isSlowed(FeedRouting routing) {
    return routing.lags().micros().values().stream().anyMatch(lag -> lag > Timing.QUEUE_MICROS);
  }

  /** No partition has a lag. */
  static boolean isFree(FeedRouting routing) {
    return routing.lags().micros().isEmpty();
  }

  /** Replaces a node's sink with an empty one, which is owed all events from that time on. */
  void reopen(int node, long from) {
    world
        .machine(node)
        .host()
        .loop()
        .execute(
            () -> {
              Feeds old = sinks[node].feeds;
              open(node, from);
              old.close();
            });
  }

  private void produce() {
    int node = world.random().nextInt(sinks.length);
    Event event = Event.authorization("a" + sent++, "m" + world.random().nextInt(1000), 1);
    EventWriter run = new EventWriter(64);
    run.add(event.withSent(world.nowMicros()));
    if (world.machine(node).isUp()) {
      world
          .machine(node)
          .host()
          .loop()
          .execute(
              () ->
                  ingests[node].submit(
                      run.batch(),
                      receipts -> {
                        if (receipts.get(0) instanceof Receipt.Saved receipt) {
                          saved.add(event.withStamp(receipt.stamp()));
                        }
                      }));
    }
  }

  /** Runs on, and returns the furthest that any of these nodes' frontiers was behind true time. */
  long worstLag(long micros, int... nodes) {
    long worst = 0;
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      world.runFor(10 * Micros.MILLI);
      for (int node : nodes) {
        worst = Math.max(worst, world.nowMicros() - sinks[node].frontier);
      }
    }
    return worst;
  }

  int[] allBut(int... left) {
    return IntStream.range(0, sinks.length)
        .filter(node -> Arrays.stream(left).noneMatch(one -> one == node))
        .toArray();
  }

  final class Sink implements FeedSink {
    private final int node;
    private final long from;
    private final Set<String> ids = new HashSet<>();
    Feeds feeds;
    long frontier = Micros.BEGINNING;
    long backlog;
    long stuckAt = Micros.NEVER;
    boolean standsIn;
    boolean isLastOwner;

    Sink(int node, long from) {
      this.node = node;
      this.from = from;
    }

    int received() {
      return ids.size();
    }

    @Override
    public void events(int partition, SavedBatch events) {
      for (Event event : events.toEvents()) {
        long earliest = event.savedStamp().earliest();
        if (ids.add(event.id()) && earliest < frontier && earliest >= from) {
          broken.add(event + " came to " + node + " behind its frontier");
        }
      }
    }

    @Override
    public void frontier(Frontier fed) {
      long newer = fed.micros();
      if (newer / Micros.SECOND > frontier / Micros.SECOND) {
        PartitionSet owned = PartitionSet.of(IntStream.of(world.layout().partitionsOf(node)));
        saved.stream()
            .filter(
                event ->
                    event.stamp().earliest() < newer
                        && event.stamp().earliest() >= from
                        && !ids.contains(event.id())
                        && owned.contains(world.layout().partitionOf(event.key())))
            .forEach(event -> broken.add(event + " had not come to " + node + " at " + newer));
      }
      frontier = newer;
    }

    @Override
    public void removedBefore(long time) {
      broken.add("Nothing was removed.");
    }

    @Override
    public long workedBeforeMicros() {
      return Math.min(frontier, stuckAt);
    }

    @Override
    public long backlogBytes() {
      return backlog;
    }

    @Override
    public boolean maySlowIngest() {
      return !standsIn;
    }

    @Override
    public boolean isLastOwnerOf(int partition) {
      return isLastOwner;
    }

    @Override
    public long leadMicros() {
      return 40 * Micros.SECOND;
    }

    @Override
    public long storedBeforeMicros() {
      return Micros.BEGINNING;
    }
  }
}
