package io.tidemark.gossip;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * How slow this node's own link is: the delay that the latest round trips to all of its gossip
 * peers share. Its neighbours are among those, so a slow path out of the whole region is not
 * counted. {@link OwnDelay} reacts sooner, and so can't tell that.
 */
final class LinkDelay {
  /** Gossip asks each of its peers within this time. */
  private static final long MEMORY_MICROS = 3 * Timing.REFRESH_MICROS;

  private static final class Peer {
    long leastMicros = Micros.NEVER;
    long latestMicros;
    long answeredAtMicros;
  }

  private final Host host;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private long delayMicros;
  private long answeredAtMicros = Micros.BEGINNING;

  LinkDelay(Host host) {
    this.host = host;
  }

  void answered(int node, long askedAtMicros) {
    Cluster cluster = host.layout().cluster();
    if (node == host.self() || node >= cluster.size()) {
      return;
    }
    answeredAtMicros = host.loop().nowMicros();
    Peer peer = peers.computeIfAbsent(node, unused -> new Peer());
    peer.latestMicros = answeredAtMicros - askedAtMicros;
    peer.leastMicros = Math.min(peer.leastMicros, peer.latestMicros);
    peer.answeredAtMicros = answeredAtMicros;

    int heard = 0;
    boolean hearsNeighbour = false;
    long overLeastMicros = Micros.NEVER;
    long overDeclaredMicros = Micros.NEVER;
    for (Map.Entry<Integer, Peer> one : peers.entrySet()) {
      Peer other = one.getValue();
      if (answeredAtMicros - other.answeredAtMicros < MEMORY_MICROS) {
        heard++;
        hearsNeighbour |= cluster.region(one.getKey()) == cluster.region(host.self());
        long declaredMicros = cluster.roundTripMicros(host.self(), one.getKey());
        overLeastMicros = Math.min(overLeastMicros, other.latestMicros - other.leastMicros);
        overDeclaredMicros = Math.min(overDeclaredMicros, other.latestMicros - declaredMicros);
      }
    }
    // A link may have been slow from the start. Only a neighbour can show that, since the cluster
    // file may understate the distances between regions.
    delayMicros =
        heard < 2 ? 0 : Math.max(overLeastMicros, hearsNeighbour ? overDeclaredMicros : 0);
  }

  /** It is 0 while no peer answers. Such a node is away, and not slow. */
  long micros() {
    return host.loop().nowMicros() - answeredAtMicros < MEMORY_MICROS ? delayMicros : 0;
  }
}
