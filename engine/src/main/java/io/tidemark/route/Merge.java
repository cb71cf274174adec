package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.gossip.Liveness;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.lane.Activity;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Sections;
import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Follower;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Streams;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows all the lanes of a row, and turns them into rounds that carry the row's lowest frontier.
 */
final class Merge {

  private static final long FAR_BEHIND = Micros.SECOND;
  private static final long SEARCH_AFTER_MICROS = 1_500 * Micros.MILLI;

  /** How long the other holders get to offer entries that one holder has removed. */
  private static final long OTHER_HOLDERS_MICROS = Micros.SECOND;

  private static final byte[] EMPTY = {};

  /** Where the rounds go. */
  interface Drain {
    void take(Round round);

    boolean hasRoom();

    Follower.Hedging hedging();

    Credit credit(long bytes);

    /** About how many merges fill the memory that this one does, itself included. */
    int peers();
  }

  private final Host host;
  private final Clock clock;
  private final PartitionSet partitions;
  private final long from;
  private final Drain drain;
  private final Streams streams;
  private final Liveness liveness;
  private final Activity activity;
  private final List<Source> sources = new ArrayList<>();
  private final Writer[] pending;
  private final Writer pendingProposals = new Writer(0);
  private final Alarm alarm;
  private final long openedAt;
  private int pendingBytes;
  private long flushedAt;
  private long flushedFrontier = Micros.BEGINNING;
  private long reach = Micros.BEGINNING;
  private long skippedReach = Micros.BEGINNING;
  private long removedBefore = Micros.BEGINNING;

  /** Starts each lane before its first event at or after {@code from}. */
  Merge(
      Host host,
      Clock clock,
      Streams streams,
      Liveness liveness,
      Activity activity,
      int[] lanes,
      PartitionSet partitions,
      long from,
      Drain drain) {
    this.host = host;
    this.clock = clock;
    this.partitions = partitions;
    this.from = from;
    this.drain = drain;
    this.streams = streams;
    this.liveness = liveness;
    this.activity = activity;
    pending =
        IntStream.range(partitions.first(), partitions.end())
            .mapToObj(i -> new Writer())
            .toArray(Writer[]::new);
    alarm = new Alarm(host.loop(), this::flushUnlessDeaf);
    openedAt = flushedAt = host.loop().now();

    for (int lane : lanes) {
      Source source = new Source(lane);
      source.follower =
          streams.follow(
              source, source::servers, Pace.windowBytes(host, drain.peers() * lanes.length));
      sources.add(source);
    }
    alarm.ringBy(openedAt + Lane.IDLE_PERIOD);
  }

  private int[] nearestFirst(int[] nodes) {
    Cluster cluster = host.layout().cluster();
    int here = cluster.region(host.self());
    return Arrays.stream(nodes)
        .boxed()
        .sorted(
            Comparator.comparingLong(
                node -> cluster.regions().roundTrip(here, cluster.region(node))))
        .mapToInt(node -> node)
        .toArray();
  }

  boolean isPositioned() {
    return sources.stream().allMatch(source -> source.position != Follow.NOWHERE);
  }

  /** The highest {@code earliest} in the entries from before this merge began. */
  long skippedReach() {
    return skippedReach;
  }

  boolean hasSeenEvents() {
    return reach != Micros.BEGINNING;
  }

  /** The highest frontier of any lane that is not closed. */
  long newest() {
    long newest = Micros.BEGINNING;
    for (Source source : sources) {
      newest = source.isClosed() ? newest : Math.max(newest, source.frontier);
    }
    return newest;
  }

  void grant() {
    sources.forEach(source -> source.follower.grant());
  }

  void close() {
    alarm.cancel();
    sources.forEach(source -> source.follower.close());
  }

  /** A relay that hears nobody falls silent, so that its owners ask a stand-in soon. */
  private void flushUnlessDeaf() {
    if (pendingBytes == 0 && streams.isDeaf() && mark().stale()) {
      alarm.ringBy(host.loop().now() + Lane.IDLE_PERIOD);
    } else {
      flush();
    }
  }

  private void flush() {
    byte[][] events = new byte[pending.length][];
    for (int i = 0; i < pending.length; i++) {
      events[i] = pending[i].size() == 0 ? EMPTY : pending[i].toBytes();
      pending[i].clear();
    }
    byte[] proposals = pendingProposals.size() == 0 ? EMPTY : pendingProposals.toBytes();
    pendingProposals.clear();
    flushedAt = host.loop().now();
    if (pendingBytes > 0) {
      activity.sawEvents();
    }
    pendingBytes = 0;
    flushedFrontier = frontier();
    Mark mark = mark();
    alarm.cancel();
    alarm.ringBy(flushedAt + Lane.IDLE_PERIOD + mark.rest());
    drain.take(new Round(mark, proposals, partitions.first(), events, newest(), reach, flushedAt));
  }

  /** Whether the row has reached a step. An idle node sends only those that end a window. */
  private boolean isAtStep() {
    return pendingBytes > 0 || !activity.isIdle()
        ? FrontierSteps.passes(host.layout(), flushedFrontier, frontier())
        : host.layout().settings().endsWindow(flushedFrontier, frontier());
  }

  private void passOn(Proposal proposal) {
    int before = pendingProposals.size();
    Sections.write(pendingProposals, proposal);
    pendingBytes += pendingProposals.size() - before;
  }

  private long frontier() {
    long frontier = Micros.NEVER;
    for (Source source : sources) {
      frontier = Math.min(frontier, source.frontier);
    }
    return frontier;
  }

  private Mark mark() {
    long due = clock.passed() - host.layout().settings().grace();
    boolean settledIn = flushedAt - openedAt > FAR_BEHIND;
    boolean current = true;
    boolean stale = false;
    long completeAsOf = Micros.NEVER;
    long rest = Pace.rest(host.layout());
    int[] laggards = Mark.NOBODY;
    for (Source source : sources) {
      if (source.isClosed()) {
        continue;
      }
      boolean silent = !source.follower.isFed() && (settledIn || source.position != Follow.NOWHERE);
      current &= source.current || silent && source.position == Follow.NOWHERE;
      stale |= silent;
      completeAsOf = Math.min(completeAsOf, source.completeAsOf);
      rest = Math.min(rest, source.rest);
      if (source.frontier < due - host.layout().settings().paced(FAR_BEHIND + source.rest)
          && (silent || source.current)) {
        laggards = Arrays.copyOf(laggards, laggards.length + 1);
        laggards[laggards.length - 1] = source.lane;
      }
    }
    return new Mark(
        flushedFrontier,
        completeAsOf,
        0,
        Micros.BEGINNING,
        removedBefore,
        current,
        stale,
        rest,
        laggards,
        Mark.NOBODY);
  }

  /** One lane, from whichever of its holders. */
  private final class Source implements Follower.Listener {
    private final int lane;
    private Follower follower;
    private long position = Follow.NOWHERE;
    private long frontier = Micros.BEGINNING;
    private long completeAsOf = Micros.BEGINNING;
    private boolean current;
    private long rest;

    /** The lane's holders, as one that is up to date last gave them; and when that was. */
    private int[] holders;

    private long holdersAt;

    /** Since when only holders that have removed the next entries are heard; or {@code NEVER}. */
    private long onlyTrimmedSince = Micros.NEVER;

    /** The earliest position at which any of those would go on. */
    private long leastTrimmed;

    Source(int lane) {
      this.lane = lane;
      holders = host.layout().holders(lane, liveness);
      holdersAt = host.loop().now();
    }

    /** If its holders fall silent, the lane has probably moved to where the layout puts it. */
    int[] servers() {
      int[] known = nearestFirst(Layout.orderSpeakers(holders));
      if (host.loop().now() - holdersAt < SEARCH_AFTER_MICROS) {
        return known;
      }
      Layout layout = host.layout();
      return Stream.of(known, layout.holders(lane, liveness), layout.holders(lane))
          .flatMapToInt(IntStream::of)
          .distinct()
          .toArray();
    }

    private void noteHolders(Mark mark) {
      if (!mark.stale() && IntStream.of(mark.holders()).allMatch(host.layout()::isMember)) {
        int[] before = holders;
        holders = mark.holders().length == 0 ? host.layout().holders(lane) : mark.holders();
        holdersAt = host.loop().now();
        if (!Arrays.equals(holders, before) && mayBeDropped(before)) {
          host.loop().execute(follower::serversChanged);
        }
      }
    }

    /**
     * Whether a change of holders may drop the one that was asked first. Until the change is done,
     * the old holders are listed beside the new. A usual holder that works is never swapped out.
     */
    private boolean mayBeDropped(int[] before) {
      int first = nearestFirst(Layout.orderSpeakers(before))[0];
      return IntStream.of(holders).noneMatch(node -> node == first)
          || IntStream.of(host.layout().holders(lane)).noneMatch(node -> node == first);
    }

    /** Whether the lane has promised never to save anything again, and all of it has come. */
    boolean isClosed() {
      return frontier == Micros.NEVER;
    }

    @Override
    public Follow request() {
      return new Follow(Follow.Source.LANE, lane, List.of(lane), partitions, from, position);
    }

    @Override
    public boolean starts(Mark first) {
      if (position == Follow.NOWHERE) {
        position = first.position();
        skippedReach = Math.max(skippedReach, first.reach());
      }
      // Two holders that were asked for a time may start at different entries.
      return Tap.continues(first.position(), position) || first.removedBefore() != Micros.BEGINNING;
    }

    /**
     * Each holder has its own {@code keep}. So all are asked, and removed entries are skipped only
     * after a while, as few as possible. Should that holder fail, any will do after another while.
     *
     * <p>Nor does a node that was cut off start from a stale copy, which may end long ago.
     */
    @Override
    public boolean declines(Mark first) {
      if (position == Follow.NOWHERE && first.stale() && streams.isCutOff()) {
        return true;
      }
      long offered = first.position();
      if (first.removedBefore() == Micros.BEGINNING || offered <= position) {
        return false;
      }
      long now = host.loop().now();
      if (onlyTrimmedSince == Micros.NEVER) {
        onlyTrimmedSince = now;
        leastTrimmed = offered;
        host.loop().execute(follower::serversChanged);
      }
      leastTrimmed = Math.min(leastTrimmed, offered);
      long patience = host.layout().settings().paced(OTHER_HOLDERS_MICROS);
      return now - onlyTrimmedSince < (offered == leastTrimmed ? patience : 2 * patience);
    }

    @Override
    public void take(Mark mark, Sections events) {
      noteHolders(mark);
      if (!mark.stale()) {
        onlyTrimmedSince = Micros.NEVER;
      }
      if (mark.position() < position) {
        return;
      }
      events.onProposal(Merge.this::passOn);
      while (mark.position() > position && events.next()) {
        if (partitions.contains(events.partition())) {
          pending[events.partition() - partitions.first()].raw(
              events.array(), events.offset(), events.length());
          pendingBytes += events.length();
        }
      }
      boolean stepped = FrontierSteps.passes(host.layout(), frontier, mark.frontier());
      position = mark.position();
      frontier = Math.max(frontier, mark.frontier());
      completeAsOf = Math.max(completeAsOf, mark.completeAsOf());
      current = mark.current();
      rest = mark.rest();
      reach = Math.max(reach, mark.reach());
      removedBefore = Math.max(removedBefore, mark.removedBefore());
      if (isClosed()) {
        host.loop().execute(follower::close);
      }
      if (pendingBytes >= host.tuning().get(Size.RELAY_ROUND_BYTES) || stepped && isAtStep()) {
        flush();
      } else if (pendingBytes > 0) {
        alarm.ringBy(flushedAt + Pace.longestBatchMicros(host.layout()));
      } else {
        alarm.ringBy(flushedAt + Lane.IDLE_PERIOD + rest);
      }
    }

    @Override
    public boolean hasRoom() {
      return drain.hasRoom();
    }

    @Override
    public Follower.Hedging hedging() {
      return drain.hedging();
    }

    @Override
    public Credit credit(long bytes) {
      return drain.credit(bytes);
    }

    @Override
    public long expectedFrontier() {
      return Micros.BEGINNING;
    }
  }
}
