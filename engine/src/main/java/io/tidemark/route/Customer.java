package io.tidemark.route;

import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One owner's feed from a relay. It shares the relay's rounds while it keeps up. When it can't, it
 * is cut loose with a merge of its own, at its own pace, and harms nobody.
 */
final class Customer implements Outlet.Filler, Merge.Drain {

  private final Relay relay;
  private final Follow request;
  private final Outlet outlet;
  private final long arrivedAt;
  private boolean sharing;
  private Merge own;
  private int overshoot;

  Customer(Relay relay, Follow request, Outlet outlet, long now) {
    this.relay = relay;
    this.request = request;
    this.outlet = outlet;
    this.arrivedAt = now;
  }

  /** Neither sharing nor cut loose yet: the relay is still finding out what it can replay. */
  boolean isWaiting() {
    return !sharing && own == null;
  }

  void join(List<Round> replay) {
    sharing = true;
    replay.forEach(this::take);
  }

  void cutLoose(long[] positions) {
    sharing = false;
    own = relay.merge(request.partitions(), request.from(), positions, this);
  }

  /**
   * Takes a shared round, or changes over between sharing and going alone.
   *
   * @param before the lanes' positions at the start of the round
   * @param newest the highest frontier in it
   * @param rereading see {@link Merge#isRereading}
   */
  void offer(Round round, long[] before, long newest, boolean rereading) {
    boolean withinLimit = newest < outlet.credit().limit();
    if (own != null && withinLimit && outlet.hasCredit() && !rereading && hasReached(before)) {
      own.flush();
      own.close();
      own = null;
      sharing = true;
    }
    overshoot = withinLimit ? 0 : overshoot;
    if (sharing && (!outlet.hasCredit() || overshoot > relay.overshootBytes())) {
      cutLoose(before);
    } else if (sharing) {
      overshoot += round.sendTo(outlet, request.partitions(), relay.scratch());
    } else if (isWaiting()) {
      // A row with a stalled lane may keep it waiting for long, but owes it nothing without events.
      boolean current = round.mark().current() && round.reach() == Micros.BEGINNING;
      outlet.send(
          new Mark(
              Micros.BEGINNING,
              Micros.BEGINNING,
              0,
              Micros.BEGINNING,
              Micros.BEGINNING,
              current,
              round.mark().stale(),
              round.mark().rest(),
              round.mark().laggards(),
              Mark.NOBODY));
    }
  }

  private boolean hasReached(long[] shared) {
    long[] positions = own.positions();
    return IntStream.range(0, shared.length)
        .allMatch(i -> shared[i] != Follow.NOWHERE && Tap.covers(positions[i], shared[i]));
  }

  Follow request() {
    return request;
  }

  Outlet outlet() {
    return outlet;
  }

  long arrivedAt() {
    return arrivedAt;
  }

  @Override
  public void take(Round round) {
    round.sendTo(outlet, request.partitions(), relay.scratch());
  }

  @Override
  public boolean hasRoom() {
    return outlet.hasCredit();
  }

  @Override
  public Credit credit(long bytes) {
    return new Credit(bytes, outlet.credit().limit(), Micros.BEGINNING, relay.isStrained());
  }

  /** All that its merge has asked for ends up at the owner, beside that of each other row. */
  @Override
  public int peers() {
    return relay.rows();
  }

  @Override
  public void credited() {
    if (own != null) {
      own.grant();
    }
  }

  @Override
  public void closed() {
    if (own != null) {
      own.close();
    }
    relay.remove(this);
  }
}
