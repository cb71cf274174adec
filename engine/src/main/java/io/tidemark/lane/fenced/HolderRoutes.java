package io.tidemark.lane.fenced;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.function.Supplier;

/**
 * The ways to another holder: the direct link, and through each of a few other nodes. Every message
 * says by which way its sender hears the receiver, who then sends by that way. So each direction
 * finds its own, and the direct link is used again as soon as it works.
 *
 * <p>A message is passed on unchanged, so to the rest of the protocol a detour is only a slow link.
 */
final class HolderRoutes {
  /** A way is one of these two, or the number of the node in between plus {@link #VIA}. */
  private static final int NONE = 0;

  private static final int DIRECT = 1;
  private static final int VIA = 2;

  /** Four reports long. A link that is only busy is not silent, and is left alone. */
  private static final long BROKEN_AFTER_MICROS = 600 * Micros.MILLI;

  private final Host host;
  private final AwakeClock clock;
  private final int peer;
  private final Supplier<List<Integer>> goBetweens;
  private int outward = DIRECT;
  private int inward = DIRECT;
  private long heardAtMicros;

  HolderRoutes(Host host, AwakeClock clock, int peer, Supplier<List<Integer>> goBetweens) {
    this.host = host;
    this.clock = clock;
    this.peer = peer;
    this.goBetweens = goBetweens;
    heardAtMicros = clock.nowMicros();
  }

  /** For entries, which are sent only once. */
  void send(byte[] message, int payloadBytes) {
    host.network().send(firstHop(outward), message, payloadBytes);
  }

  /** For reports, which also try the direct link, and every way while either end hears nothing. */
  void probe(byte[] message) {
    host.network().send(peer, message, 0);
    if (outward >= VIA) {
      host.network().send(firstHop(outward), message, 0);
    }
    if (outward == NONE || inward() == NONE) {
      for (int hop : goBetweens.get()) {
        if (hop != host.self() && hop != peer && hop != firstHop(outward)) {
          host.network().send(hop, message, 0);
        }
      }
    }
  }

  /** Notes that a message came from that node. One detour is kept to for as long as it works. */
  void arrivedFrom(int hop) {
    int way = hop == peer ? DIRECT : VIA + hop;
    if (way == DIRECT || way == inward || inward() == NONE) {
      inward = way;
      heardAtMicros = clock.nowMicros();
    }
  }

  /** The way by which this node hears the other, to tell it. */
  int inward() {
    return clock.nowMicros() - heardAtMicros > BROKEN_AFTER_MICROS ? NONE : inward;
  }

  /** Takes the other end's {@link #inward}. */
  void setOutward(int way) {
    outward = way - VIA < host.layout().cluster().size() ? way : NONE;
  }

  /** What the ways in use should take, there and back. */
  long roundTripMicros() {
    return (roundTripBy(outward) + roundTripBy(inward)) / 2;
  }

  private long roundTripBy(int way) {
    Cluster cluster = host.layout().cluster();
    int hop = firstHop(way);
    return cluster.roundTripMicros(host.self(), hop)
        + (hop == peer ? 0 : cluster.roundTripMicros(hop, peer));
  }

  private int firstHop(int way) {
    return way < VIA ? peer : way - VIA;
  }
}
