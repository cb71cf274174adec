package io.tidemark.gossip;

import io.tidemark.clock.Seats;
import io.tidemark.host.Host;
import java.util.Arrays;

/**
 * The few random peers that a node gossips with: two for each seat, whatever the cluster's size.
 */
final class View {
  private static final int PEERS_PER_SEAT = 2;
  private static final int MISSES_TO_REPLACE = 3;

  private final Host host;
  private final Seats seats;
  private final int[] peers;
  private final int[] misses;
  private int turn;

  View(Host host, Seats seats) {
    this.host = host;
    this.seats = seats;
    peers = new int[seats.count() * PEERS_PER_SEAT];
    misses = new int[peers.length];
    Arrays.fill(peers, host.self());
    for (int place = 0; place < peers.length; place++) {
      redraw(place);
    }
  }

  /** The next peer, seat by seat. This node itself, where a seat has nobody else. */
  int next() {
    turn = (turn + 1) % peers.length;
    if (misses[turn]++ >= MISSES_TO_REPLACE) {
      redraw(turn);
    }
    return peers[turn];
  }

  void answered(int peer) {
    for (int place = 0; place < peers.length; place++) {
      if (peers[place] == peer) {
        misses[place] = 0;
      }
    }
  }

  private void redraw(int place) {
    int[] nodes = seats.nodes(place % seats.count());
    int first = host.random().nextInt(nodes.length);
    misses[place] = 0;
    for (int i = 0; i < nodes.length; i++) {
      int node = nodes[(first + i) % nodes.length];
      if (node != host.self() && Arrays.stream(peers).noneMatch(peer -> peer == node)) {
        peers[place] = node;
        return;
      }
    }
    if (peers[place] == host.self() && place >= seats.count()) {
      peers[place] = peers[place - seats.count()];
    }
  }
}
