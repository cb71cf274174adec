package io.tidemark.gossip;

import io.tidemark.host.Host;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long this node's messages queue at its own end of the network. A peer's late answer may be
 * that peer's fault, but a delay that the answers of several peers share is this node's own.
 */
final class OwnDelay {
  /** Peers are asked voting group by voting group, so these are seldom all in one slow region. */
  private static final int PEERS = 3;

  private record Answer(int peer, long delayMicros) {}

  private final Host host;

  /** The latest answers, oldest first, and at most one from each peer. */
  private final Deque<Answer> answers = new ArrayDeque<>();

  private long leastMicros;

  OwnDelay(Host host) {
    this.host = host;
  }

  void answered(int peer, long askedAtMicros) {
    if (peer == host.self() || peer >= host.layout().cluster().size()) {
      return;
    }
    long now = host.loop().nowMicros();
    long usualMicros = host.layout().cluster().roundTripMicros(host.self(), peer);
    answers.removeIf(answer -> answer.peer() == peer);
    answers.add(new Answer(peer, Math.max(0, now - askedAtMicros - usualMicros)));
    if (answers.size() > PEERS) {
      answers.poll();
    }
    leastMicros = answers.stream().mapToLong(Answer::delayMicros).min().orElseThrow();
  }

  /** One peer alone can't tell whose delay it is. */
  long micros() {
    return answers.size() < 2 ? 0 : leastMicros;
  }
}
