package io.tidemark.gossip;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.DelayEstimator;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * How much of gossip's round trips is due to this node's own end of the network. A peer's late
 * answer may be that peer's fault, but a wait that the answers of several peers share is this
 * node's own. One peer alone can't tell whose it is.
 */
final class OwnDelay {
  /** Peers are asked voting group by voting group, so these are seldom all in one slow region. */
  private static final int LATEST_PEERS = 3;

  /** Gossip asks each of its peers within this time. */
  private static final long ROUND_MICROS = 3 * Timing.REFRESH_MICROS;

  private record Answer(long atMicros, long waitMicros, long overDeclaredMicros, boolean isNear) {}

  private final Host host;
  private final Map<Integer, DelayEstimator> paths = new HashMap<>();
  private final Map<Integer, Answer> latest = new HashMap<>();
  private long queueMicros;
  private long linkMicros;
  private long usualAtMicros = Micros.BEGINNING;
  private long answeredAtMicros = Micros.BEGINNING;

  OwnDelay(Host host) {
    this.host = host;
  }

  void answered(int peer, long askedAtMicros) {
    Cluster cluster = host.layout().cluster();
    if (peer == host.self() || peer >= cluster.size()) {
      return;
    }
    long now = host.loop().nowMicros();
    long tookMicros = now - askedAtMicros;
    long declaredMicros = cluster.roundTripMicros(host.self(), peer);
    DelayEstimator path = paths.computeIfAbsent(peer, unused -> new DelayEstimator(declaredMicros));
    boolean isNear = cluster.region(peer) == cluster.region(host.self());
    latest.put(
        peer, new Answer(now, path.waitOf(tookMicros, now), tookMicros - declaredMicros, isNear));
    answeredAtMicros = now;

    List<Answer> answers =
        latest.values().stream()
            .sorted(Comparator.comparingLong(Answer::atMicros).reversed())
            .toList();
    queueMicros = shared(answers.stream().limit(LATEST_PEERS).toList(), Answer::waitMicros);
    List<Answer> round =
        answers.stream().filter(answer -> now - answer.atMicros() < ROUND_MICROS).toList();
    // Only a neighbour can tell a slow link from distance, up to a healthy round trip.
    long overMicros = shared(round, Answer::overDeclaredMicros);
    long distanceMicros = round.stream().anyMatch(Answer::isNear) ? 0 : Timing.ROUND_TRIP_MICROS;
    // Nodes compare this figure, so none may take longer than the others to forget a rise.
    usualAtMicros = overMicros < Timing.TICK_MICROS ? now : usualAtMicros;
    boolean isNew = now - usualAtMicros < Timing.GIVE_UP_MICROS;
    linkMicros =
        Math.max(overMicros - distanceMicros, isNew ? shared(round, Answer::waitMicros) : 0);
  }

  private static long shared(List<Answer> answers, ToLongFunction<Answer> delay) {
    return answers.size() < 2 ? 0 : answers.stream().mapToLong(delay).min().orElseThrow();
  }

  /** The wait that the latest answers share. It is soon known, but may be the whole region's. */
  long queueMicros() {
    return queueMicros;
  }

  /**
   * How slow this node's own link is: the delay that all of its peers' answers share, those of its
   * neighbours too. It is 0 while no peer answers. Such a node is away, and not slow.
   */
  long linkMicros() {
    return host.loop().nowMicros() - answeredAtMicros < ROUND_MICROS ? linkMicros : 0;
  }
}
