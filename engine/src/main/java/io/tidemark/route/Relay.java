package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Passes one row's events on to one column's owners, with the row's lowest frontier. It keeps
 * nothing durable and exists only while it is followed, so any node can stand in for it.
 */
final class Relay implements RowMerge.Sink {
  /** A new relay reads back this far at most, for owners whose last relay has just failed. */
  private static final long LOOK_BACK_MICROS = Timing.FAILOVER_MICROS;

  /** Those owners' frontiers differ by about this much. */
  private static final long SPREAD_MICROS = Timing.ROUND_TRIP_MICROS;

  private final Host host;
  private final FeedRouting.Context context;
  private final int row;
  private final List<Integer> lanes;
  private final int column;
  private final Consumer<Relay> onClose;
  private final long sinceMicros;
  private final RowMerge shared;
  private final RelayBacklog backlog;
  private final List<OwnerFeed> feeds = new ArrayList<>();

  private long talliedAtMicros = Micros.BEGINNING;
  private long timedEndMicros;
  private boolean overloaded;
  private long raisedBarrier;

  Relay(
      FeedRouting.Context context,
      FeedRouting.Crossing crossing,
      long firstFromMicros,
      LongSupplier mostBacklogBytes,
      Consumer<Relay> onClose) {
    this.host = context.host();
    this.context = context;
    this.row = crossing.row();
    this.lanes = crossing.lanes();
    this.column = crossing.column();
    this.onClose = onClose;
    backlog =
        new RelayBacklog(
            host.memory().open(MemoryBudget.Use.CACHES),
            mostBacklogBytes,
            host.random().nextLong());
    long passed = context.clock().passedMicros();
    sinceMicros =
        passed == Micros.BEGINNING
            ? Micros.NEVER
            : Math.max(
                firstFromMicros - host.layout().settings().paced(SPREAD_MICROS),
                passed - host.layout().settings().paced(LOOK_BACK_MICROS));
    shared = merge(PartitionSet.of(host.layout().column(column)), sinceMicros, this);
  }

  OwnerFeed serve(StreamRequest request, StreamSender sender) {
    OwnerFeed feed = new OwnerFeed(host, this, backlog, request, sender);
    feeds.add(feed);
    if (!feed.pump()) {
      sender.offer(StreamMark.NOTHING_YET);
    }
    return feed;
  }

  /** Whether every event at or after a time is in the backlog, or is still to be added to it. */
  boolean hasAllFrom(long fromMicros) {
    return !lacksSomeFrom(fromMicros) && (fromMicros >= sinceMicros || shared.isPositioned());
  }

  /** Whether the backlog is known to lack such an event. At first, neither may be known. */
  boolean lacksSomeFrom(long fromMicros) {
    long missingReach = Math.max(shared.skippedReachMicros(), backlog.droppedReachMicros());
    return missingReach >= fromMicros && missingReach != Micros.BEGINNING;
  }

  boolean hasSeenEvents() {
    return shared.hasSeenEvents();
  }

  @Override
  public void take(FeedBatch batch) {
    backlog.add(batch);
    feeds.forEach(feed -> feed.batchAdded(batch));
    time(batch);
    if (batch.madeAtMicros() - talliedAtMicros >= 2 * Timing.HEARTBEAT_MICROS) {
      talliedAtMicros = batch.madeAtMicros();
      tally();
    }
  }

  /**
   * Whether no owner is left, or all are far ahead of this relay, as they are after it was cut off
   * or paused. It then ends their feeds. They ask again, and get a new relay that starts where they
   * are.
   */
  private boolean readsForNobody() {
    long reached = shared.newest().isKnown() ? shared.newest().micros() : sinceMicros;
    long lookBack = host.layout().settings().paced(LOOK_BACK_MICROS);
    return feeds.stream().allMatch(feed -> feed.request().fromMicros() - lookBack > reached);
  }

  private void time(FeedBatch batch) {
    long windowEnd = host.layout().settings().windowOf(batch.mark().frontier().micros());
    if (windowEnd > timedEndMicros
        && !batch.mark().frontier().isClosed()
        && row < host.layout().rows()) {
      timedEndMicros = windowEnd;
      if (host.layout().relays(row, column)[0] == host.self()) {
        host.reached(Milestone.RELAYED, windowEnd);
      }
    }
  }

  /**
   * Sums up what the owners say: how far the column has stored, and whether it needs back-pressure.
   */
  private void tally() {
    Map<Integer, Long> stored = new HashMap<>();
    Map<Integer, Set<Integer>> overloadedOwners = new HashMap<>();
    for (OwnerFeed feed : feeds) {
      PartitionSet partitions = feed.request().partitions();
      StreamCredit credit = feed.sender().credit();
      for (int i = 0; i < partitions.size(); i++) {
        stored.merge(partitions.get(i), credit.storedBeforeMicros(), Math::max);
        if (credit.overloaded()) {
          overloadedOwners
              .computeIfAbsent(partitions.get(i), unused -> new HashSet<>())
              .add(feed.sender().consumerNode());
        }
      }
    }
    overloaded =
        overloadedOwners.entrySet().stream()
            .anyMatch(owners -> needsBackpressure(owners.getKey(), owners.getValue()));
    if (stored.size() == host.layout().column(column).size()) {
      context.progress().columnStored(column, Collections.min(stored.values()));
    }
  }

  /**
   * Whether most of a partition's owners are overloaded. Nodes in their slow start are expected to
   * be, so most of the other nodes that compute the partition must be overloaded too.
   */
  private boolean needsBackpressure(int partition, Set<Integer> overloadedOwners) {
    Layout layout = host.layout();
    FailureDetector failureDetector = context.failureDetector();
    if (overloadedOwners.size() <= layout.cluster().replicas() / 2) {
      return false;
    }
    long warmAndOverloaded =
        overloadedOwners.stream().filter(node -> !failureDetector.isStarting(node)).count();
    long warmAndWell =
        IntStream.of(layout.owners(partition, failureDetector))
            .filter(node -> !failureDetector.isStarting(node) && !overloadedOwners.contains(node))
            .count();
    return warmAndWell == 0 || warmAndOverloaded > warmAndWell;
  }

  RowMerge merge(PartitionSet partitions, long fromMicros, RowMerge.Sink sink) {
    return new RowMerge(context, lanes, partitions, fromMicros, sink);
  }

  void remove(OwnerFeed feed) {
    feeds.remove(feed);
    if (readsForNobody()) {
      close();
    }
  }

  private void close() {
    shared.close();
    backlog.close();
    feeds.forEach(feed -> feed.sender().end());
    onClose.accept(this);
  }

  /** All its merges ask their lanes for it with the next tick. */
  long raiseBarrier() {
    return ++raisedBarrier;
  }

  long raisedBarrier() {
    return raisedBarrier;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** The shared merge never waits for an owner. What it brings pushes old batches out. */
  @Override
  public long windowBytes(long onTheWayBytes) {
    return Math.max(
        1, host.memory().ceilingBytes(MemoryBudget.Use.FEEDS) / 4 / Math.max(1, lanes.size()));
  }

  /** A relay that has long waited to start has a backlog to read, which one holder can give. */
  @Override
  public StreamConsumer.Hedging hedging() {
    long behindMicros = shared.isPositioned() ? 0 : context.clock().passedMicros() - sinceMicros;
    return behindMicros > host.layout().settings().paced(LOOK_BACK_MICROS)
        ? StreamConsumer.Hedging.IN_TURN
        : StreamConsumer.Hedging.ALL_AT_ONCE;
  }

  @Override
  public StreamCredit credit(long bytes) {
    return new StreamCredit(bytes, Micros.NEVER, Micros.BEGINNING, overloaded, raisedBarrier);
  }
}
