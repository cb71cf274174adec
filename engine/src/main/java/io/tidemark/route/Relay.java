package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.route.stream.OwnerLag;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one row's events on to one column's owners, with the row's lowest frontier. It keeps
 * nothing durable and exists only while it is followed, so any node can stand in for it.
 */
final class Relay implements RowMerge.Sink {
  /**
   * A new relay usually reads back this far at most, for owners whose last relay has just failed.
   */
  private static final long LOOK_BACK_MICROS = Timing.FAILOVER_MICROS;

  /** Those owners' frontiers differ by about this much. */
  private static final long SPREAD_MICROS = Timing.ROUND_TRIP_MICROS;

  private final Host host;
  private final FeedRouting.Context context;
  private final int row;
  private final List<Integer> lanes;
  private final PartitionSet partitions;
  private final Consumer<Relay> onClose;
  private final long sinceMicros;

  /** How much further it has read back for readers that may have drifted behind its first. */
  private final long driftMicros;

  private final RowMerge shared;
  private final RelayBacklog backlog;
  private final List<OwnerFeed> feeds = new ArrayList<>();

  private long talliedAtMicros = Micros.BEGINNING;
  private @Nullable Layout followed;
  private boolean isUsual;
  private long timedEndMicros;
  private List<OwnerLag> lags = List.of();
  private long raisedBarrier;

  Relay(
      FeedRouting.Context context,
      FeedRouting.Crossing crossing,
      long firstFromMicros,
      RelayBacklog.Room room,
      Consumer<Relay> onClose) {
    this.host = context.host();
    this.context = context;
    this.row = crossing.row();
    this.lanes = crossing.lanes();
    this.partitions = crossing.partitions();
    this.onClose = onClose;
    backlog =
        new RelayBacklog(
            host.memory().open(MemoryBudget.Use.CACHES), room, host.random().nextLong());
    long passed = context.clock().passedMicros();
    followLayout();
    sinceMicros = passed == Micros.BEGINNING ? Micros.NEVER : startFor(firstFromMicros, passed);
    long spread = host.layout().settings().paced(SPREAD_MICROS);
    driftMicros = Math.max(0, firstFromMicros - spread - sinceMicros);
    shared = merge(partitions, sinceMicros, this);
  }

  /**
   * A stand-in is asked by all readers of a late row, which are about equally far behind. So it
   * reads back as far as a backlog reaches. A merge for each of them would overwhelm its node, and
   * then the next stand-in's. See journal/steering-by-the-wait.md.
   */
  private long startFor(long firstFromMicros, long passedMicros) {
    Settings settings = host.layout().settings();
    long wanted = firstFromMicros - settings.paced(SPREAD_MICROS);
    long usual = passedMicros - settings.paced(LOOK_BACK_MICROS);
    if (isUsual || wanted >= usual || wanted < passedMicros - Feeds.BACKLOG_MICROS) {
      return Math.max(wanted, usual);
    }
    // The longer a row has been late, the further its readers have drifted apart.
    return wanted - (passedMicros - wanted) / 4;
  }

  OwnerFeed serve(StreamRequest request, StreamSender sender) {
    OwnerFeed feed = new OwnerFeed(host, this, backlog, request, sender);
    // No final waits for a node without partitions, so it is served last.
    feeds.add(request.partitions().size() > 0 ? 0 : feeds.size(), feed);
    if (!feed.pump()) {
      sender.offer(StreamMark.NOTHING_YET);
    }
    return feed;
  }

  /**
   * Whether every wanted event at or after a time is in the backlog, or is still to be added to it.
   */
  boolean hasAllFrom(long fromMicros, PartitionSet wanted) {
    return !lacksSomeFrom(fromMicros, wanted)
        && (fromMicros >= sinceMicros || shared.isPositioned());
  }

  /** Whether the backlog is known to lack such an event. At first, neither may be known. */
  boolean lacksSomeFrom(long fromMicros, PartitionSet wanted) {
    long missingReach = Math.max(shared.skippedReachMicros(), backlog.droppedReachMicros(wanted));
    return missingReach >= fromMicros && missingReach != Micros.BEGINNING;
  }

  boolean hasSeenEvents() {
    return shared.hasSeenEvents();
  }

  @Override
  public void take(FeedBatch batch) {
    long firstUnread = backlog.end();
    for (OwnerFeed feed : feeds) {
      firstUnread = Math.min(firstUnread, feed.nextBatch());
    }
    backlog.add(batch, firstUnread);
    feeds.forEach(feed -> feed.batchAdded(batch));
    if (followed != host.layout()) {
      followLayout();
    }
    time(batch);
    if (batch.madeAtMicros() - talliedAtMicros >= 2 * Timing.HEARTBEAT_MICROS) {
      talliedAtMicros = batch.madeAtMicros();
      tally();
      lags = sharedLags();
    }
  }

  /**
   * Whether no owner is left, or all are far ahead of this relay, as they are after it was cut off
   * or paused. It then ends their feeds. They ask again, and get a new relay that starts where they
   * are.
   */
  private boolean readsForNobody() {
    long reached = shared.newest().isKnown() ? shared.newest().micros() : sinceMicros;
    long lookBack = host.layout().settings().paced(LOOK_BACK_MICROS) + driftMicros;
    return feeds.stream().allMatch(feed -> feed.request().fromMicros() - lookBack > reached);
  }

  private void time(FeedBatch batch) {
    long windowEnd = host.layout().settings().windowOf(batch.mark().frontier().micros());
    if (isUsual && windowEnd > timedEndMicros && !batch.mark().frontier().isClosed()) {
      timedEndMicros = windowEnd;
      host.reached(Milestone.RELAYED, windowEnd);
    }
  }

  /** Sums up how far the owners have stored. */
  private void tally() {
    Map<Integer, Long> stored = new HashMap<>();
    for (OwnerFeed feed : feeds) {
      StreamCredit credit = feed.sender().credit();
      feed.request().partitions().stream()
          .forEach(partition -> stored.merge(partition, credit.storedBeforeMicros(), Math::max));
    }
    if (!stored.isEmpty()) {
      // One time for all of them keeps gossip short.
      context
          .progress()
          .stored(stored.keySet().stream().mapToInt(p -> p), Collections.min(stored.values()));
    }
  }

  /** Ends the feeds that belong to another relay now. They ask again, and get that one. */
  private void followLayout() {
    followed = host.layout();
    isUsual =
        row < followed.rows() && followed.relays(host.self(), row, partitions)[0] == host.self();
    for (OwnerFeed feed : feeds) {
      int reader = feed.sender().consumerNode();
      if (!followed.relayed(host.self(), reader, feed.request().partitions()).equals(partitions)) {
        feed.sender().end();
      }
    }
  }

  RowMerge merge(PartitionSet partitions, long fromMicros, RowMerge.Sink sink) {
    return new RowMerge(context, lanes, partitions, fromMicros, sink);
  }

  void remove(OwnerFeed feed) {
    feeds.remove(feed);
    if (readsForNobody()) {
      close();
    } else {
      lagsChanged();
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

  /** An owner's lag has changed. A rise goes on to the lanes at once, and a fall with the tick. */
  void lagsChanged() {
    long beforeMicros = sumMicros();
    lags = sharedLags();
    if (sumMicros() > beforeMicros) {
      shared.grant();
    }
  }

  private long sumMicros() {
    return lags.stream().mapToLong(OwnerLag::worstMicros).sum();
  }

  private List<OwnerLag> sharedLags() {
    return feeds.stream()
        .filter(feed -> !feed.hasOwnMerge())
        .flatMap(feed -> feed.sender().lags().stream())
        .toList();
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
    return new StreamCredit(bytes, Micros.NEVER, Micros.BEGINNING, lags, raisedBarrier);
  }
}
