package io.tidemark.lane.fenced;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.stream.IntStream;

/**
 * The ways to another holder: the direct link, and through each of a few other nodes. Every message
 * says by which way its sender hears the receiver, who then sends by that way. So each direction
 * finds its own, and the direct link is used again as soon as it works.
 *
 * <p>A message is passed on unchanged, so to the rest of the protocol a detour is only a slow link.
 */
final class Ways {
  private static final int DIRECT = 0;

  /** Four reports long. A link that is only busy is not silent, and is left alone. */
  private static final long BROKEN_AFTER = 600 * Micros.MILLI;

  private final Host host;
  private final AwakeClock clock;

  /** The first node on each way. The other end numbers them alike. */
  private final int[] hops;

  private final long[] roundTrips;
  private final int none;
  private int outward = DIRECT;
  private int inward = DIRECT;
  private long heardAt;

  Ways(Host host, AwakeClock clock, int lane, int peer) {
    this.host = host;
    this.clock = clock;
    int self = host.self();
    IntStream between =
        IntStream.of(host.layout().goBetweens(lane)).filter(node -> node != self && node != peer);
    hops = IntStream.concat(IntStream.of(peer), between).toArray();
    none = hops.length;
    Cluster cluster = host.layout().cluster();
    roundTrips =
        IntStream.of(hops)
            .mapToLong(
                hop ->
                    cluster.roundTrip(self, hop) + (hop == peer ? 0 : cluster.roundTrip(hop, peer)))
            .toArray();
    heardAt = clock.now();
  }

  /** For entries, which are sent only once. */
  void send(byte[] message, int payloadBytes) {
    host.network().send(hops[orDirect(outward)], message, payloadBytes);
  }

  /** For reports, which also try the direct link, and every way while either end hears nothing. */
  void probe(byte[] message) {
    boolean searching = outward == none || inward() == none;
    for (int way = 0; way < hops.length; way++) {
      if (searching || way == DIRECT || way == outward) {
        host.network().send(hops[way], message, 0);
      }
    }
  }

  /** Notes that a message came from that node. One detour is kept to for as long as it works. */
  void arrivedFrom(int hop) {
    int way = 0;
    while (way < none && hops[way] != hop) {
      way++;
    }
    if (way == none) {
      throw new MalformedException("Node " + hop + " is not on a way from node " + hops[0] + ".");
    }
    if (way == DIRECT || way == inward || inward() == none) {
      inward = way;
      heardAt = clock.now();
    }
  }

  /** The way by which this node hears the other, to tell it. */
  int inward() {
    return clock.now() - heardAt > BROKEN_AFTER ? none : inward;
  }

  /** Takes the other end's {@link #inward}. */
  void setOutward(int way) {
    outward = Math.min(way, none);
  }

  /** What the ways in use should take, there and back. */
  long roundTrip() {
    return (roundTrips[orDirect(outward)] + roundTrips[inward]) / 2;
  }

  private int orDirect(int way) {
    return way == none ? DIRECT : way;
  }
}
