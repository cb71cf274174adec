package io.tidemark.gossip;

import io.tidemark.clock.ClockVoters;
import io.tidemark.host.Host;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The few random peers that a node gossips with: two for each voting group, whatever the cluster's
 * size.
 */
final class GossipPeers {
  private static final int PEERS_PER_VOTING_GROUP = 2;
  private static final int MISSES_TO_REPLACE = 3;

  private final Host host;
  private final ClockVoters voters;
  private final int[] peers;
  private final int[] misses;

  private int turn;

  GossipPeers(Host host, ClockVoters voters) {
    this.host = host;
    this.voters = voters;

    peers = new int[voters.count() * PEERS_PER_VOTING_GROUP];
    misses = new int[peers.length];
    Arrays.fill(peers, host.self());
    // All of a region's nodes draw the same steps, each from its own rank. Free draws would leave
    // some nodes known to twice as many as others, at a connection each.
    int region = host.layout().cluster().region(host.self());
    int rank = Math.abs(Arrays.binarySearch(host.layout().nodesIn(region), host.self()));
    SplittableRandom steps = new SplittableRandom(region);
    for (int place = 0; place < peers.length; place++) {
      draw(place, rank + steps.nextInt(1 << 30));
    }
  }

  boolean areFrom(ClockVoters groups) {
    return voters == groups;
  }

  /**
   * The next peer, voting group by voting group. This node itself, where a voting group has nobody
   * else.
   */
  int next() {
    turn = (turn + 1) % peers.length;
    if (misses[turn]++ >= MISSES_TO_REPLACE) {
      draw(turn, host.random().nextInt(1 << 30));
    }
    return peers[turn];
  }

  void redraw() {
    for (int place = 0; place < peers.length; place++) {
      draw(place, host.random().nextInt(1 << 30));
    }
  }

  void answered(int peer) {
    for (int place = 0; place < peers.length; place++) {
      if (peers[place] == peer) {
        misses[place] = 0;
      }
    }
  }

  private void draw(int place, int first) {
    int[] nodes = voters.nodes(place % voters.count());

    misses[place] = 0;
    for (int i = 0; i < nodes.length; i++) {
      int node = nodes[(first + i) % nodes.length];
      if (node != host.self() && Arrays.stream(peers).noneMatch(peer -> peer == node)) {
        peers[place] = node;
        return;
      }
    }
    if (peers[place] == host.self() && place >= voters.count()) {
      peers[place] = peers[place - voters.count()];
    }
  }
}
