package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Asks other nodes what they know of a lane, for a decision that must rest on answers given after
 * some moment. Each poll has a nonce of its own, so no earlier answer can pass for one of its.
 */
final class MembershipPolls {
  private final Host host;
  private final AwakeClock clock;
  private final Map<Long, Poll> openByNonce = new HashMap<>();

  MembershipPolls(Host host, AwakeClock clock) {
    this.host = host;
    this.clock = clock;
  }

  /** The listener is called after each answer, until the poll is closed. */
  Poll open(int lane, Runnable onAnswer) {
    Poll poll = new Poll(lane, onAnswer);
    openByNonce.put(poll.nonce, poll);
    return poll;
  }

  void take(int lane, int sender, LaneHello reply) {
    Poll poll = openByNonce.get(reply.nonce());
    if (poll != null
        && poll.lane == lane
        && !reply.membership().namesNodeBeyond(host.layout().cluster().size())) {
      poll.answers.put(sender, reply);
      poll.merged = poll.merged.merge(reply.membership());
      poll.onAnswer.run();
    }
  }

  final class Poll {
    private final int lane;
    private final Runnable onAnswer;
    private final long nonce = host.random().nextLong() | 1;
    private final long openedAtMicros = clock.nowMicros();
    private final Map<Integer, Long> askedAtMicros = new HashMap<>();
    private final Map<Integer, LaneHello> answers = new HashMap<>();
    private LaneMembership merged = LaneMembership.NONE;

    private Poll(int lane, Runnable onAnswer) {
      this.lane = lane;
      this.onAnswer = onAnswer;
    }

    /** May be called at any rate, and asks once in a round trip. */
    void ask(int node) {
      ask(node, LaneMembership.NONE, Optional.empty());
    }

    /** As {@link #ask(int)}, and tells the node that membership and that committed entry. */
    void ask(int node, LaneMembership news, Optional<CommitPoint> seen) {
      if (node == host.self()
          || !host.layout().isMember(node)
          || clock.nowMicros() - askedAtMicros.getOrDefault(node, Micros.BEGINNING)
              < Timing.ROUND_TRIP_MICROS) {
        return;
      }
      askedAtMicros.put(node, clock.nowMicros());
      LaneMessageHeader address = new LaneMessageHeader(lane, LaneMessageHeader.Kind.HELLO);
      host.network().send(node, LaneHello.request(nonce, news, seen).toBytes(address), 0);
    }

    boolean hasAnswer(int node) {
      return answers.containsKey(node);
    }

    /** That node's latest answer. There must be one. */
    LaneHello answer(int node) {
      return Objects.requireNonNull(answers.get(node));
    }

    /** All that the answers have told. */
    LaneMembership membership() {
      return merged;
    }

    long ageMicros() {
      return clock.nowMicros() - openedAtMicros;
    }

    void close() {
      openByNonce.remove(nonce);
    }
  }
}
