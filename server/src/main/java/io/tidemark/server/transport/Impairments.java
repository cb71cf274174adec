package io.tidemark.server.transport;

import java.util.Set;

/** A simulated cluster's distances and network faults, as one node feels them. For any thread. */
public final class Impairments {
  private final PeerSetup setup;
  private volatile Set<Integer> victims = Set.of();
  private volatile long slownessMicros;

  Impairments(PeerSetup setup) {
    this.setup = setup;
  }

  /** See {@link FaultControls#cut}. */
  public void cut(Set<Integer> victims) {
    this.victims = Set.copyOf(victims);
  }

  public void slow(long micros) {
    slownessMicros = micros;
  }

  boolean blocks(int peer) {
    Set<Integer> cutOff = victims;
    return !cutOff.isEmpty() && cutOff.contains(peer) != cutOff.contains(setup.self());
  }

  long delayTo(int peer) {
    return slownessMicros
        + (setup.file().wan() ? setup.cluster().roundTripMicros(setup.self(), peer) / 2 : 0);
  }
}
