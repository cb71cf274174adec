package io.tidemark.lane.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import io.tidemark.host.Host;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * What the library sends. A message that makes a promise waits until the store has synced it, and a
 * log below the floor asks for no votes. Requests to append are dropped: {@link Pipeline} sends its
 * own.
 */
final class Outbox implements Transport {
  private static final long SLOW_SYNC = 100 * Micros.MILLI;
  private static final long TURN = 250 * Micros.MILLI;

  private final Host host;
  private final LaneStore store;
  private final LaneLog log;
  private final Peers peers;
  private final Predicate<Position> electable;
  private final int rank;
  private long quietUntil;
  private int heldReplies;
  private long repliedAt;

  Outbox(Host host, LaneStore store, int lane, Peers peers, Predicate<Position> electable) {
    this.host = host;
    this.store = store;
    this.peers = peers;
    this.electable = electable;
    log = store.log(lane);
    rank = Arrays.stream(host.layout().holders(lane)).boxed().toList().indexOf(host.self());
    quietUntil = host.loop().now() + 2 * TURN * rank;
  }

  /** Holders stand for election in turn, nearest to the home first, so that votes rarely split. */
  void onLeaderKnown() {
    quietUntil = host.loop().now() + TURN * Math.max(0, rank - 1);
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    int to = ((Holder) target).node();
    int term = message.getTerm();
    if (target.equals(Holder.NOBODY)) {
      return;
    }
    if (message instanceof AppendEntriesSuccessResponse success) {
      acknowledge(to, term, success.getLastLogIndex());
    } else if (message instanceof AppendEntriesFailureResponse failure) {
      long previous = failure.getExpectedNextIndex() - 1;
      long hint = previous > log.last() ? log.last() : log.committed();
      host.network()
          .send(
              to,
              start(to, Type.REJECTED, term)
                  .varint(failure.getFlowControlSequenceNumber())
                  .varint(hint));
    } else if (message instanceof PreVoteRequest) {
      if (host.loop().now() >= quietUntil && electable.test(last())) {
        host.network().send(to, Messages.write(start(to, Type.PRE_VOTE, term), last()));
      }
    } else if (message instanceof PreVoteResponse response) {
      host.network()
          .send(to, start(to, Type.PRE_VOTED, term).bool(response.isGranted()).varint(log.term()));
    } else if (message instanceof VoteRequest request) {
      if (electable.test(last())) {
        sendOnceSynced(
            to, Messages.write(start(to, Type.VOTE, term), last()).bool(request.isSticky()));
      }
    } else if (message instanceof VoteResponse response) {
      if (response.isGranted()) {
        quietUntil = host.loop().now() + 2 * TURN;
      }
      sendOnceSynced(to, start(to, Type.VOTED, term).bool(response.isGranted()));
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  private void acknowledge(int to, int term, long last) {
    long now = host.loop().now();
    if (heldReplies++ == 0) {
      repliedAt = now;
    } else if (now - repliedAt >= SLOW_SYNC) {
      // Acknowledges nothing, but keeps a leader from giving up on followers with slow disks.
      repliedAt = now;
      host.network().send(to, start(to, Type.APPENDED, term).varint(0));
    }
    Writer reply = start(to, Type.APPENDED, term).varint(last);
    store.sync(
        () -> {
          heldReplies--;
          repliedAt = host.loop().now();
          host.network().send(to, reply);
        });
  }

  private void sendOnceSynced(int to, Writer message) {
    store.sync(() -> host.network().send(to, message));
  }

  private Writer start(int to, Type type, int term) {
    return peers.message(to, type, 32).varint(term);
  }

  private Position last() {
    return Position.of(log, log.last());
  }
}
