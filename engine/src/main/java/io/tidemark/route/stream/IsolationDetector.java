package io.tidemark.route.stream;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.stream.IntStream;

/**
 * Tells a node that is itself cut off or paused from one whose servers have failed. To the first,
 * every stream looks late. If it asked stand-ins for all of them, it would dial most of the
 * cluster, and on its return each stand-in would read the lanes again for it. The relays that it
 * had before have what it missed in their backlogs, so it waits for those.
 */
final class IsolationDetector {
  /** Lanes alone bring a message from another region in every {@link Timing#HEARTBEAT_MICROS}. */
  private static final long LOST_AFTER_MICROS = 3 * Timing.HEARTBEAT_MICROS / 2;

  /** After a break of more than this, connections and streams take about as long to come back. */
  private static final long RECONNECT_MICROS = Timing.FAILOVER_MICROS;

  /** Few cuts that heal by themselves last longer. */
  private static final long GONE_AFTER_MICROS = 3 * Timing.EXPIRY_MICROS;

  /** With fewer regions, the silence of all others may be the failure of just one. */
  private static final int MIN_REGIONS = 3;

  private final Host host;
  private long heardOtherRegionAtMicros = Micros.NEVER;
  private long returnedAtMicros = Micros.BEGINNING;

  IsolationDetector(Host host) {
    this.host = host;
  }

  /** Notes a message of any topic. */
  void heard(int node) {
    if (isInOtherRegion(node)) {
      long now = host.loop().nowMicros();
      returnedAtMicros = now - heardOtherRegionAtMicros > RECONNECT_MICROS ? now : returnedAtMicros;
      heardOtherRegionAtMicros = now;
    }
  }

  /**
   * Whether it is worth asking a stand-in now. If the other regions stay silent, they may really be
   * gone, so those in this node's own region are asked in the end.
   */
  boolean mayAsk(int standIn) {
    return !isCutOff()
        || host.loop().nowMicros() - heardOtherRegionAtMicros > GONE_AFTER_MICROS
            && !isInOtherRegion(standIn);
  }

  boolean isCutOff() {
    long now = host.loop().nowMicros();
    return (now - heardOtherRegionAtMicros > LOST_AFTER_MICROS
            || now - returnedAtMicros < RECONNECT_MICROS)
        && regions() >= MIN_REGIONS;
  }

  boolean isInOtherRegion(int node) {
    Layout layout = host.layout();
    return node < layout.cluster().size()
        && layout.cluster().region(node) != layout.cluster().region(host.self());
  }

  private long regions() {
    Layout layout = host.layout();
    return IntStream.range(0, layout.cluster().regions().names().size())
        .filter(region -> layout.nodesIn(region).length > 0)
        .count();
  }
}
