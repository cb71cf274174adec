package io.tidemark.route;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.PartitionSections;
import io.tidemark.membership.ChangeLog;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An owner's feeds: one from each row, of which the slowest sets the frontier. They also bring the
 * proposals to change the cluster, and follow the rows as those changes give them new lanes.
 */
final class RowFeeds implements Feeds, StreamConsumer.FlowControl {

  /** Credit takes a round trip, so less of a lead than this could not keep up with the clock. */
  static final long MIN_LEAD_MICROS = 2 * Timing.REFRESH_MICROS;

  /** A feed this far behind what gossip says of its row has a bad relay. */
  private static final long BEHIND_GOSSIP_MICROS = Timing.REFRESH_MICROS;

  /** Once the network is whole, a lane that can be reached is heard from within this. */
  private static final long LANES_ANSWER_MICROS = Timing.FAILOVER_MICROS;

  /** What a row's feed has shown at some time. */
  private enum Shown {
    /** Its relay had sent all that it had. */
    CURRENT,
    /** It had, and had read each of its lanes. */
    WHOLE,
    /** It had, and was hearing from all its lanes. */
    SOUND,
    /** It had, and this node had been in touch with most of the cluster for a while. */
    IN_TOUCH
  }

  private final FeedRouting.Context context;
  private final Host host;
  private final ChangeLog changes;
  private final PartitionSet partitions;
  private final FeedPosition start;
  private final long fromMicros;
  private final FeedSink sink;
  private final OwnerQueues queues;
  private final FeedBudget.Share share;
  private final List<Row> rows = new ArrayList<>();
  private Frontier frontier = Frontier.UNKNOWN;
  private long removedBeforeMicros = Micros.BEGINNING;

  private boolean caughtUp;
  private boolean closed;
  private Layout followed;
  private Frontier followedAtFrontier = Frontier.UNKNOWN;

  RowFeeds(
      FeedRouting.Context context, PartitionSet partitions, FeedPosition start, FeedSink sink) {
    this.context = context;
    this.host = context.host();
    this.changes = context.changes();
    this.partitions = partitions;
    this.start = start;
    this.fromMicros = start.frontier().micros();
    this.sink = sink;
    queues = new OwnerQueues(host, partitions, sink);
    share = context.budget().open(sink::backlogBytes);
    followRows();
  }

  /** Follows anew each row that has gained a lane, or has a closed one that is no longer needed. */
  private void followRows() {
    followed = host.layout();
    followedAtFrontier = frontier;
    for (int number = 0; number < followed.rows(); number++) {
      List<Integer> lanes =
          Arrays.stream(followed.row(number, neededFromMicros())).boxed().toList();
      if (number == rows.size()) {
        rows.add(new Row(number, lanes, Optional.empty()));
      } else if (!rows.get(number).lanes.equals(lanes)) {
        rows.set(number, new Row(number, lanes, Optional.of(rows.get(number))));
      }
    }
  }

  /**
   * Moves the frontier as far as all rows have come. A change that is accepted on the way may count
   * another lane, so the rows are looked at again after each.
   */
  private void advance() {
    Frontier complete;
    do {
      if (followed != host.layout()
          || frontier.micros() - followedAtFrontier.micros() > Timing.REFRESH_MICROS) {
        followRows();
      }
      complete = slowestRow();
      changes.complete(Math.max(fromMicros, removedBeforeMicros), complete.micros());
    } while (followed != host.layout());
    frontier = frontier.max(complete.min(new Frontier(changes.lanesKnownBeforeMicros())));
    for (Row row : rows) {
      if (row.frontier.isClosed()) {
        // It has no feed to say so. It can gain a lane again, but none that is counted earlier.
        context.progress().rowReached(row.number, frontier.micros());
      }
    }
  }

  /**
   * Owners pass over a node in its slow start. If that one only follows the frontier, it must not
   * run their relay a second time for itself.
   */
  private Availability mayRelay() {
    FailureDetector detector = context.failureDetector();
    Availability inService = detector.inService();
    boolean spares = partitions.size() == 0 && host.layout().placement().hasHubs();
    return Availability.of(
        node ->
            inService.isAvailable(node)
                && !(spares && node == host.self() && detector.isStarting(node)),
        inService::hasRoomToStandIn);
  }

  /** How much later than usual the latest row's events come. */
  private long waitMicros() {
    return rows.stream()
        .flatMap(row -> row.consumer.stream())
        .mapToLong(StreamConsumer::waitMicros)
        .max()
        .orElse(0);
  }

  private Frontier slowestRow() {
    Frontier slowest = Frontier.CLOSED;
    for (Row row : rows) {
      slowest = slowest.min(row.reached());
    }
    return slowest;
  }

  /** The sink has all events before this time, or does not want them. */
  private long neededFromMicros() {
    return Math.max(fromMicros, frontier.micros());
  }

  /** Whether there may be changes from before these feeds' start that this node has not seen. */
  boolean startsAfterKnownChanges() {
    return Math.max(fromMicros, removedBeforeMicros) > changes.knownBeforeMicros();
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public Frontier frontier() {
    return frontier;
  }

  @Override
  public FeedPosition position() {
    long reached = neededFromMicros();
    return startsAfterKnownChanges()
        ? FeedPosition.at(reached)
        : new FeedPosition(
            new Frontier(reached), rows.stream().map(Row::position).toList(), changes.pending());
  }

  @Override
  public long passedBarrier() {
    // With a gap in the log of changes, there may be lanes that these feeds do not follow.
    // So there may once a peer has closed it, until the next mark has made them follow the changes.
    long reachedMicros = slowestRow().micros();
    return startsAfterKnownChanges()
            || changes.lanesKnownBeforeMicros() < reachedMicros
            || followed != host.layout()
            || changes.hasUndecidedBefore(reachedMicros)
        ? 0
        : rows.stream().mapToLong(row -> row.barrier).min().orElseThrow();
  }

  /**
   * Every row must have sent all that it has. A cut-off node must not take its own few lanes for
   * all, so either most rows were hearing from all their lanes, or this node was in touch with most
   * of the cluster, and the silent lanes are then stalled for everybody.
   */
  @Override
  public boolean caughtUp() {
    caughtUp =
        caughtUp
            || rowsThatHave(Shown.IN_TOUCH) == rows.size()
            || (rowsThatHave(Shown.CURRENT) == rows.size()
                && 2 * rowsThatHave(Shown.SOUND) >= rows.size());
    return caughtUp;
  }

  @Override
  public boolean hasHadEveryLane() {
    return rowsThatHave(Shown.WHOLE) == rows.size();
  }

  private long rowsThatHave(Shown sign) {
    return rows.stream().filter(row -> row.shown.contains(sign)).count();
  }

  @Override
  public int[] heldBackBy() {
    return rows.stream().flatMapToInt(Row::stragglers).sorted().toArray();
  }

  @Override
  public long inboundWaitMicros() {
    return context.streams().inboundWaitMicros();
  }

  @Override
  public long windowBytes(long onTheWayBytes) {
    share.describe(
        followed.rows(), partitions.size() > 0, readsThePast() ? neededFromMicros() : Micros.NEVER);
    return share.windowBytes(onTheWayBytes);
  }

  /** Whether it is further behind than relays keep batches, and not only held back by a lane. */
  private boolean readsThePast() {
    return rows.stream()
        .anyMatch(
            row ->
                row.hasBacklog
                    && context.progress().rowFrontier(row.number) - Feeds.BACKLOG_MICROS
                        > Math.max(fromMicros, row.frontier.micros()));
  }

  @Override
  public void promised(long moreBytes) {
    share.promised(moreBytes);
  }

  @Override
  public StreamCredit credit(long bytes) {
    long leadMicros = Math.max(host.layout().settings().paced(MIN_LEAD_MICROS), sink.leadMicros());
    return new StreamCredit(
        bytes,
        neededFromMicros() + leadMicros,
        sink.storedBeforeMicros(),
        queues.lags(frontier.micros(), this::waitMicros),
        context.raisedBarrier().getAsLong());
  }

  @Override
  public StreamConsumer.Hedging hedging() {
    return StreamConsumer.Hedging.IN_TURN;
  }

  @Override
  public void close() {
    closed = true;
    rows.forEach(Row::close);
    share.close();
  }

  /**
   * The feed of one set of lanes. When a row's lanes change, the old feed goes on beside the new
   * until that has caught up. The old one can't speak for a new lane beyond where that is counted.
   */
  private final class Row implements StreamConsumer.Listener {
    private final int number;
    private final List<Integer> lanes;

    /** The lanes that the predecessor lacks, or all if there never was one, start here. */
    private Frontier newLanesStart;

    /** Empty for a row without lanes. */
    private final Optional<StreamConsumer> consumer;

    private final Set<Shown> shown = EnumSet.noneOf(Shown.class);
    private Optional<Row> predecessor;
    private Frontier frontier;
    private int[] servers = {};
    private boolean isReplaced;
    private long nextBatch;
    private long barrier;
    private boolean hasBacklog;

    Row(int number, List<Integer> lanes, Optional<Row> predecessor) {
      this.number = number;
      this.lanes = lanes;
      this.predecessor = predecessor;
      frontier = start.row(number, lanes).frontier();
      nextBatch = start.row(number, lanes).nextBatch();
      newLanesStart =
          lanes.stream()
              .filter(lane -> predecessor.isEmpty() || !predecessor.get().lanes.contains(lane))
              .map(lane -> new Frontier(followed.countedFrom(lane)))
              .reduce(Frontier.CLOSED, Frontier::min);
      predecessor.ifPresent(row -> shown.addAll(row.shown));
      predecessor.ifPresent(row -> row.isReplaced = true);
      if (lanes.isEmpty()) {
        consumer = Optional.empty();
        finish();
      } else {
        consumer = Optional.of(context.streams().follow(this, RowFeeds.this));
      }
    }

    @Override
    public int[] servers() {
      // A feed that is being replaced is not worth a new relay.
      if (!isReplaced) {
        servers = host.layout().relays(host.self(), number, partitions, mayRelay());
      }
      return servers;
    }

    /** All events of these lanes before this have come. */
    Frontier reached() {
      return frontier.max(newLanesStart.min(predecessor.map(Row::reached).orElse(Frontier.CLOSED)));
    }

    FeedPosition.Row position() {
      return reached().isClosed()
          ? FeedPosition.Row.UNKNOWN
          : new FeedPosition.Row(lanes, reached(), nextBatch);
    }

    IntStream stragglers() {
      if (predecessor.isPresent()) {
        return predecessor.get().stragglers();
      } else if (frontier.isClosed()) {
        return IntStream.empty();
      }
      return consumer
          .flatMap(StreamConsumer::best)
          .map(best -> IntStream.of(best.stragglers()))
          .orElseGet(() -> lanes.stream().mapToInt(lane -> lane));
    }

    /** For a row whose lanes are all closed, and have nothing more to give. */
    private void finish() {
      frontier = Frontier.CLOSED;
      barrier = Long.MAX_VALUE;
      shown.addAll(EnumSet.allOf(Shown.class));
      host.loop().execute(this::close);
    }

    void close() {
      consumer.ifPresent(StreamConsumer::close);
      closePredecessor();
    }

    private void closePredecessor() {
      if (predecessor.isPresent()) {
        predecessor.get().close();
        predecessor = Optional.empty();
        newLanesStart = Frontier.UNKNOWN;
      }
    }

    @Override
    public StreamRequest request() {
      return new StreamRequest(
          StreamRequest.Source.ROW,
          number,
          lanes,
          partitions,
          Math.max(fromMicros, reached().micros()),
          nextBatch);
    }

    @Override
    public void take(StreamMark mark, PartitionSections events) {
      if (mark.removedBeforeMicros() > removedBeforeMicros) {
        removedBeforeMicros = mark.removedBeforeMicros();
        sink.removedBefore(removedBeforeMicros);
      }

      Consumer<Proposal> onProposal = changes::add;
      while (events.next(onProposal)) {
        if (partitions.contains(events.partition())) {
          context.activity().sawEvents();
          share.fed(events.length());
          SavedBatch batch = events.events();
          queues.fed(events.partition(), batch.sizeBytes());
          sink.events(events.partition(), batch);
        }
      }
      nextBatch = mark.position() > 0 ? mark.position() : nextBatch;
      barrier = Math.max(barrier, mark.barrier());
      hasBacklog = !mark.current();
      if (mark.current()) {
        noteCurrent(mark);
      }
      if (mark.frontier().isClosed()) {
        finish();
      } else if (mark.frontier().isAfter(frontier)) {
        frontier = mark.frontier();
        context.progress().rowReached(number, frontier.micros());
      }
      if (predecessor.isPresent() && !reached().isAfter(frontier)) {
        closePredecessor();
      }
      advance();
      sink.frontier(RowFeeds.this.frontier);
    }

    private void noteCurrent(StreamMark mark) {
      shown.add(Shown.CURRENT);
      if (mark.frontier().isKnown()) {
        shown.add(Shown.WHOLE);
      }
      if (!mark.stale()) {
        shown.add(Shown.SOUND);
      }
      if (context.failureDetector().inTouchMicros()
          > host.layout().settings().paced(LANES_ANSWER_MICROS)) {
        shown.add(Shown.IN_TOUCH);
      }
    }

    @Override
    public long expectedMicros() {
      return context.progress().rowFrontier(number)
          - host.layout().settings().paced(BEHIND_GOSSIP_MICROS);
    }
  }
}
