package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds where in a lane a {@linkplain Barriers barrier} lies, on any of its holders and without a
 * clock. The holder asks the leader for its term and its last entry, and waits until the next entry
 * is committed in that term. That entry did not exist when the barrier was raised, so nothing
 * beyond it had been committed then. A deposed leader answers too, but its next entry is never
 * committed, and the question is repeated.
 */
final class ReadIndex {
  private static final int UNKNOWN = -1;

  private record Reply(long barrier, long term, long last) {}

  private final Host host;
  private final Lane lane;
  private final Alarm alarm;
  private final Deque<Reply> unconfirmed = new ArrayDeque<>();
  private Reply confirmed = new Reply(0, Lane.NO_TERM, 0);
  private long raised;

  /** The holder that replied last, or {@link #UNKNOWN}. Only it is asked while its term lasts. */
  private int leader = UNKNOWN;

  private long leadersTerm;
  private long askedAtMicros = Micros.BEGINNING;

  /** Tells replies to this run from replies to an earlier one. Drawn at the first question. */
  private long run;

  ReadIndex(Host host, Lane lane) {
    this.host = host;
    this.lane = lane;
    alarm = new Alarm(host.loop(), this::ask);
  }

  /** Returns the new barrier's number. All that are raised within a tick share one question. */
  long raise() {
    alarm.ringBy(askedAtMicros + Timing.TICK_MICROS);
    return ++raised;
  }

  void askAgainIfDue() {
    if (confirmed.barrier() < raised
        && host.loop().nowMicros() - askedAtMicros >= Timing.ROUND_TRIP_MICROS) {
      leader = UNKNOWN;
      ask();
    }
  }

  private void ask() {
    askedAtMicros = host.loop().nowMicros();
    run = run == 0 ? host.random().nextLong() | 1 : run;
    boolean knowsLeader = leader != UNKNOWN && lane.term() == leadersTerm;
    for (int holder : knowsLeader ? new int[] {leader} : lane.holders()) {
      // After a crash, the lane may name nodes that the layout does not yet have.
      if (host.layout().isMember(holder)) {
        host.network().send(holder, message(run, raised).bool(false));
      }
    }
  }

  private WireWriter message(long askersRun, long barrier) {
    return MessageTopic.READ_INDEX.message().varint(lane.id()).int64(askersRun).varint(barrier);
  }

  /** Takes a question or a reply, of which the lane's number has been read. */
  void receive(int from, WireReader in) {
    long askersRun = in.int64();
    long barrier = in.varint();
    boolean isReply = in.bool();
    if (!isReply && lane.leads()) {
      WireWriter out = message(askersRun, barrier).bool(true);
      host.network().send(from, out.varint(lane.term()).varint(lane.last()));
    } else if (isReply && askersRun == run && barrier <= raised) {
      if (unconfirmed.size() == Barriers.MAX_OPEN) {
        unconfirmed.remove();
      }
      unconfirmed.add(new Reply(barrier, in.varint(), in.varint()));
      leader = from;
      leadersTerm = unconfirmed.getLast().term();
    }
  }

  /** To be called at each commit. Returns whether a higher barrier has found its place. */
  boolean confirm() {
    long before = confirmed.barrier();
    for (Reply reply : unconfirmed) {
      if (reply.barrier() > confirmed.barrier()
          && reply.last() < lane.committed()
          && lane.termAt(reply.last() + 1) == reply.term()) {
        confirmed = reply;
      }
    }
    unconfirmed.removeIf(reply -> reply.barrier() <= confirmed.barrier());
    return confirmed.barrier() > before;
  }

  /** A barrier that whoever has the lane up to that entry has passed, or 0. */
  long passedAt(long number) {
    return number >= confirmed.last() ? confirmed.barrier() : 0;
  }
}
