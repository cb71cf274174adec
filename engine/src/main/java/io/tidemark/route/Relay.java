package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.Liveness;
import io.tidemark.gossip.Progress;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.Size;
import io.tidemark.lane.Activity;
import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Follower;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.route.stream.Streams;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes one row's events on to one column's owners, with the row's lowest frontier. It keeps
 * nothing durable and exists only while it is followed, so any node can stand in for it.
 */
final class Relay implements Merge.Drain {
  /** A new relay reads back this far at most, for owners whose last relay has just failed. */
  private static final long LOOK_BACK = 2 * Micros.SECOND;

  /** Those owners' frontiers differ by about this much. */
  private static final long SPREAD = 300 * Micros.MILLI;

  private static final long TALLY_PERIOD = 200 * Micros.MILLI;

  private final Host host;
  private final Clock clock;
  private final Streams streams;
  private final Progress progress;
  private final Liveness liveness;
  private final Activity activity;
  private final int row;
  private final int[] lanes;
  private final int column;
  private final Consumer<Relay> onClose;
  private final long since;
  private final Merge shared;
  private final Backlog backlog;
  private final List<OwnerFeed> feeds = new ArrayList<>();
  private final Writer scratch = new Writer();
  private long talliedAt = Micros.BEGINNING;
  private long timedEnd;
  private boolean strained;

  Relay(
      Host host,
      Clock clock,
      Streams streams,
      Progress progress,
      Liveness liveness,
      Activity activity,
      int row,
      int[] lanes,
      int column,
      long firstFrom,
      Consumer<Relay> onClose) {
    this.host = host;
    this.clock = clock;
    this.streams = streams;
    this.progress = progress;
    this.liveness = liveness;
    this.activity = activity;
    this.row = row;
    this.lanes = lanes;
    this.column = column;
    this.onClose = onClose;
    backlog = new Backlog(host.tuning().get(Size.RELAY_BACKLOG_BYTES), host.random().nextLong());
    long passed = clock.passed();
    since =
        passed == Micros.BEGINNING
            ? Micros.NEVER
            : Math.max(
                firstFrom - host.layout().settings().paced(SPREAD),
                passed - host.layout().settings().paced(LOOK_BACK));
    shared = merge(PartitionSet.of(host.layout().column(column)), since, this);
  }

  OwnerFeed serve(Follow request, Outlet outlet) {
    OwnerFeed feed = new OwnerFeed(host, this, backlog, request, outlet);
    feeds.add(feed);
    if (!feed.pump()) {
      outlet.offer(Mark.NOTHING_YET);
    }
    return feed;
  }

  /** Whether every event at or after a time is in the backlog, or is still to be added to it. */
  boolean hasAllFrom(long fromMicros) {
    return !lacksSomeFrom(fromMicros) && (fromMicros >= since || shared.isPositioned());
  }

  /** Whether the backlog is known to lack such an event. At first, neither may be known. */
  boolean lacksSomeFrom(long fromMicros) {
    long missingReach = Math.max(shared.skippedReach(), backlog.droppedReach());
    return missingReach >= fromMicros && missingReach != Micros.BEGINNING;
  }

  boolean hasSeenEvents() {
    return shared.hasSeenEvents();
  }

  @Override
  public void take(Round round) {
    backlog.add(round);
    feeds.forEach(feed -> feed.roundAdded(round));
    time(round);
    if (round.madeAt() - talliedAt >= TALLY_PERIOD) {
      talliedAt = round.madeAt();
      tally();
    }
  }

  /**
   * Whether no owner is left, or all are far ahead of this relay, as they are after it was cut off
   * or paused. It then ends their feeds. They ask again, and get a new relay that starts where they
   * are.
   */
  private boolean readsForNobody() {
    long reached = shared.newest() > Micros.BEGINNING ? shared.newest() : since;
    long lookBack = host.layout().settings().paced(LOOK_BACK);
    return feeds.stream().allMatch(feed -> feed.request().from() - lookBack > reached);
  }

  private void time(Round round) {
    long windowEnd = host.layout().settings().windowOf(round.mark().frontier());
    if (windowEnd > timedEnd
        && round.mark().frontier() < Micros.NEVER
        && row < host.layout().rows()) {
      timedEnd = windowEnd;
      if (host.layout().relays(row, column)[0] == host.self()) {
        host.reached(Milestone.RELAYED, windowEnd);
      }
    }
  }

  /** Sums up what the owners say: how far the column has stored, and whether it needs relief. */
  private void tally() {
    Map<Integer, Long> stored = new HashMap<>();
    Map<Integer, Set<Integer>> strainedOwners = new HashMap<>();
    for (OwnerFeed feed : feeds) {
      PartitionSet partitions = feed.request().partitions();
      Credit credit = feed.outlet().credit();
      for (int i = 0; i < partitions.size(); i++) {
        stored.merge(partitions.get(i), credit.storedBefore(), Math::max);
        if (credit.strained()) {
          strainedOwners
              .computeIfAbsent(partitions.get(i), unused -> new HashSet<>())
              .add(feed.outlet().follower());
        }
      }
    }
    strained =
        strainedOwners.entrySet().stream()
            .anyMatch(owners -> needsRelief(owners.getKey(), owners.getValue()));
    if (stored.size() == host.layout().column(column).size()) {
      progress.columnStored(column, Collections.min(stored.values()));
    }
  }

  /**
   * Whether most of a partition's owners are strained. Nodes in their slow start are expected to
   * be, so most of the other nodes that compute the partition must be strained too.
   */
  private boolean needsRelief(int partition, Set<Integer> strainedOwners) {
    Layout layout = host.layout();
    if (strainedOwners.size() <= layout.cluster().replicas() / 2) {
      return false;
    }
    long warmAndStrained =
        strainedOwners.stream().filter(node -> !liveness.isStarting(node)).count();
    long warmAndWell =
        IntStream.of(layout.owners(partition, liveness))
            .filter(node -> !liveness.isStarting(node) && !strainedOwners.contains(node))
            .count();
    return warmAndWell == 0 || warmAndStrained > warmAndWell;
  }

  Merge merge(PartitionSet partitions, long from, Merge.Drain drain) {
    return new Merge(host, clock, streams, liveness, activity, lanes, partitions, from, drain);
  }

  void remove(OwnerFeed feed) {
    feeds.remove(feed);
    if (readsForNobody()) {
      close();
    }
  }

  private void close() {
    shared.close();
    feeds.forEach(feed -> feed.outlet().end());
    onClose.accept(this);
  }

  Writer scratch() {
    scratch.clear();
    return scratch;
  }

  boolean isStrained() {
    return strained;
  }

  @Override
  public int peers() {
    return 2;
  }

  /** The shared merge never waits for an owner. */
  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public Follower.Hedging hedging() {
    return Follower.Hedging.ALL_AT_ONCE;
  }

  @Override
  public Credit credit(long bytes) {
    return new Credit(bytes, Micros.NEVER, Micros.BEGINNING, strained);
  }
}
