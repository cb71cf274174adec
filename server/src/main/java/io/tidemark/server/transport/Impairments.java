package io.tidemark.server.transport;

import java.util.BitSet;
import java.util.Set;

/** A simulated cluster's distances and network faults, as one node feels them. For any thread. */
public final class Impairments {
  private final PeerSetup setup;
  private volatile BitSet beyondCut = new BitSet();
  private volatile long slowness;

  Impairments(PeerSetup setup) {
    this.setup = setup;
  }

  /** See {@link FaultControls#cut}. */
  public void cut(Set<Integer> victims) {
    var beyond = new BitSet();
    victims.forEach(beyond::set);
    if (victims.contains(setup.self())) {
      beyond.flip(0, setup.cluster().size());
    }
    beyondCut = beyond;
  }

  public void slow(long micros) {
    slowness = micros;
  }

  boolean blocks(int peer) {
    return beyondCut.get(peer);
  }

  long delayTo(int peer) {
    return slowness + (setup.file().wan() ? setup.cluster().roundTrip(setup.self(), peer) / 2 : 0);
  }
}
