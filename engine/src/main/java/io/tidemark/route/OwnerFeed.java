package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Follower;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;

/**
 * One owner's feed from a relay: a cursor into the relay's {@link Backlog}, which moves as the
 * owner's credit allows. An owner that needs more than the backlog has gets a merge of its own
 * until it is within the backlog again. That is costly, since the holders then read every entry of
 * the row once more.
 *
 * <p>Every change between the two starts again at the frontier that the owner has been sent. Some
 * events then come twice, which does no harm.
 */
final class OwnerFeed implements Outlet.Filler, Merge.Drain {
  /** How long an owner waits for a new relay to find out where in the lanes it has started. */
  private static final long LONGEST_WAIT_MICROS = Micros.SECOND;

  private sealed interface Source {}

  /** It is not yet known whether the backlog has what the owner needs. */
  private record Undecided(long sinceMicros) implements Source {}

  private record Cursor(long nextRound) implements Source {}

  private record OwnMerge(Merge merge) implements Source {}

  private final Host host;
  private final Relay relay;
  private final Backlog backlog;
  private final Follow request;
  private final Outlet outlet;
  private Source source;
  private long sentFrontier = Micros.BEGINNING;

  /** What has been sent since a lane of the row passed the owner's limit. */
  private long overshootBytes;

  OwnerFeed(Host host, Relay relay, Backlog backlog, Follow request, Outlet outlet) {
    this.host = host;
    this.relay = relay;
    this.backlog = backlog;
    this.request = request;
    this.outlet = outlet;
    boolean resumes =
        !relay.hasAllFrom(request.from())
            && backlog.start() <= request.after()
            && request.after() <= backlog.end();
    source = resumes ? new Cursor(request.after()) : new Undecided(host.loop().now());
  }

  /** The owner has all events before this time, or does not want them. */
  private long neededFromMicros() {
    return Math.max(request.from(), sentFrontier);
  }

  /** The relay has added a round to its backlog. The owner hears something in any case. */
  void roundAdded(Round round) {
    if (source instanceof OwnMerge own
        && round.newest() < outlet.credit().limit()
        && outlet.hasCredit()
        && relay.hasAllFrom(neededFromMicros())) {
      own.merge().close();
      source = new Undecided(host.loop().now());
    }
    if (!pump() && !(source instanceof OwnMerge)) {
      // A row with a stalled lane may keep it waiting for long, but owes it nothing without events.
      boolean current = round.mark().current() && round.reach() == Micros.BEGINNING;
      outlet.offer(round.mark().heldAt(sentFrontier, Micros.BEGINNING, current));
    }
  }

  /** Sends from the backlog all that the owner's credit allows, and says whether there was any. */
  boolean pump() {
    boolean sent = false;
    while (mayTakeMore() && findPlace() instanceof Cursor at && at.nextRound() < backlog.end()) {
      if (isTooFarApart(backlog.get(at.nextRound()))) {
        openOwnMerge();
      } else {
        sendFrom(at.nextRound());
        sent = true;
      }
    }
    return sent;
  }

  private Source findPlace() {
    long now = host.loop().now();
    if (source instanceof Cursor cursor && cursor.nextRound() < backlog.start()) {
      source = new Undecided(now);
    }
    if (source instanceof Undecided undecided) {
      if (relay.hasAllFrom(neededFromMicros())) {
        source = new Cursor(backlog.seek(neededFromMicros()));
      } else if (relay.lacksSomeFrom(neededFromMicros()) && !mayTakeSnapshot(undecided)
          || relay.hasSeenEvents() && now - undecided.sinceMicros() > LONGEST_WAIT_MICROS) {
        openOwnMerge();
      }
    }
    return source;
  }

  /** An owner that is further behind than any backlog gets a moment to turn to a snapshot. */
  private boolean mayTakeSnapshot(Undecided undecided) {
    return host.loop().now() - undecided.sinceMicros() <= LONGEST_WAIT_MICROS
        && backlog.frontier() - Feeds.BACKLOG_MICROS > neededFromMicros();
  }

  private void openOwnMerge() {
    host.counters().add(Counter.FEED_REREADS, 1);
    overshootBytes = 0;
    source = new OwnMerge(relay.merge(request.partitions(), neededFromMicros(), this));
  }

  /** Sends one round, and in the same message as many after it as are allowed. */
  private void sendFrom(long first) {
    Writer out = relay.scratch();
    long mostBytes = Math.min(outlet.creditBytes(), host.tuning().get(Size.RELAY_ROUND_BYTES));
    long next = first;
    Round round;
    do {
      round = backlog.get(next++);
      int bytes = round.writeTo(out, request.partitions());
      overshootBytes = round.newest() < outlet.credit().limit() ? 0 : overshootBytes + bytes;
    } while (next < backlog.end() && out.size() < mostBytes && !hasOvershot());
    source = new Cursor(next);
    Mark mark = round.mark();
    Mark newest = backlog.get(backlog.end() - 1).mark();
    Mark sent =
        next == backlog.end() ? mark : newest.heldAt(mark.frontier(), mark.completeAsOf(), false);
    // In calm the frontier says all that the round's number would, in fewer bytes.
    boolean heldBack = round.reach() - RowFeeds.LEAST_LEAD_MICROS > mark.frontier();
    send(heldBack ? sent.before(next) : sent, out);
  }

  private void send(Mark mark, Writer sections) {
    sentFrontier = Math.max(sentFrontier, mark.frontier());
    outlet.send(mark, sections);
  }

  private boolean mayTakeMore() {
    return outlet.hasCredit() && !(hasOvershot() && sentFrontier >= outlet.credit().limit());
  }

  /** Limits travel with a delay, so a little may be sent beyond one. */
  private boolean hasOvershot() {
    return overshootBytes > host.tuning().get(Size.RELAY_OVERSHOOT_BYTES);
  }

  /**
   * Whether the owner needs a lane that is stuck, and has no room for the lanes that have run on.
   * Rounds mix the two, so only a merge of its own can hold the others back.
   */
  private boolean isTooFarApart(Round round) {
    long leadMicros = host.layout().settings().paced(RowFeeds.LEAST_LEAD_MICROS);
    return hasOvershot()
        && round.newest() >= Math.max(outlet.credit().limit(), sentFrontier + leadMicros);
  }

  Follow request() {
    return request;
  }

  Outlet outlet() {
    return outlet;
  }

  @Override
  public void take(Round round) {
    Writer out = relay.scratch();
    round.writeTo(out, request.partitions());
    if (out.size() > 0 || outlet.maySendMessage()) {
      send(round.mark(), out);
    }
  }

  @Override
  public boolean hasRoom() {
    return outlet.hasCredit();
  }

  @Override
  public Follower.Hedging hedging() {
    return Follower.Hedging.IN_TURN;
  }

  @Override
  public Credit credit(long bytes) {
    return new Credit(bytes, outlet.credit().limit(), Micros.BEGINNING, relay.isStrained());
  }

  /** All that its merge has asked for ends up at the owner, beside that of each other row. */
  @Override
  public int peers() {
    return host.layout().rows();
  }

  @Override
  public void credited() {
    if (source instanceof OwnMerge own) {
      own.merge().grant();
    } else {
      pump();
    }
  }

  @Override
  public void closed() {
    if (source instanceof OwnMerge own) {
      own.merge().close();
    }
    relay.remove(this);
  }
}
