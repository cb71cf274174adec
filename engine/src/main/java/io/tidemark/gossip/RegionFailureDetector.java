package io.tidemark.gossip;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Keeps track of when this node last heard each other region, which tells it two things.
 *
 * <p><b>A region has fallen silent.</b> Each of its nodes is then reported as a lost connection
 * would be. A peer that has lately been late is given more time by its own {@link SilenceLimit}. In
 * a large region one such peer is nearly always found, and a cut would wait for it. But a pause or
 * a lost packet does not silence several peers together, so that needs no such benefit of the
 * doubt.
 *
 * <p><b>All have, so this node is itself cut off</b> or was paused. If it asked stand-ins for all
 * of its feeds, it would dial most of the cluster, and on its return each stand-in would read the
 * lanes again for it. Its relays have what it missed in their backlogs, so it waits for those.
 */
public final class RegionFailureDetector {
  /** At least so many peers must have been speaking until the silence began. */
  private static final int MIN_PEERS = 2;

  /** With fewer regions, the silence of all others may be the failure of just one. */
  private static final int MIN_REGIONS = 3;

  /** Lanes alone bring a message from another region in every heartbeat. */
  private static final long CUT_OFF_AFTER_MICROS = 3 * Timing.HEARTBEAT_MICROS / 2;

  /** Few cuts that heal by themselves last longer. */
  private static final long GONE_AFTER_MICROS = 3 * Timing.EXPIRY_MICROS;

  private final Host host;
  private final List<Region> regions = new ArrayList<>();
  private final Alarm alarm;
  private BooleanSupplier idle = () -> true;
  private IntConsumer suspect = node -> {};
  private long reviewedAtMicros;
  private long heardAnyAtMicros = Micros.NEVER;
  private long returnedAtMicros = Micros.BEGINNING;

  RegionFailureDetector(Host host) {
    this.host = host;
    alarm = new Alarm(host.loop(), this::review);
  }

  /** Nothing is reported while the cluster is idle, since streams then rest for longer. */
  public void reportSilentNodes(BooleanSupplier idle, IntConsumer suspect) {
    this.idle = idle;
    this.suspect = suspect;
    alarm.ringBy(host.loop().nowMicros());
  }

  /** Notes a message of any topic. */
  public void heardFrom(int node) {
    if (isInOtherRegion(node)) {
      long now = host.loop().nowMicros();
      returnedAtMicros = now - heardAnyAtMicros > Timing.FAILOVER_MICROS ? now : returnedAtMicros;
      heardAnyAtMicros = now;
      regionOf(node).heard(node, now);
    }
  }

  private Region regionOf(int node) {
    int region = host.layout().cluster().region(node);
    while (regions.size() <= region) {
      regions.add(new Region());
    }
    return regions.get(region);
  }

  /** Whether this node hears no other region, or its connections are only just coming back. */
  public boolean isCutOff() {
    long now = host.loop().nowMicros();
    return (now - heardAnyAtMicros > CUT_OFF_AFTER_MICROS
            || now - returnedAtMicros < Timing.FAILOVER_MICROS)
        && IntStream.range(0, host.layout().cluster().regions().names().size())
                .filter(region -> host.layout().nodesIn(region).length > 0)
                .count()
            >= MIN_REGIONS;
  }

  /**
   * Whether it is worth asking a stand-in now. If the other regions stay silent, they may really be
   * gone, so those in this node's own region are asked in the end.
   */
  public boolean mayAsk(int standIn) {
    return !isCutOff()
        || (host.loop().nowMicros() - heardAnyAtMicros > GONE_AFTER_MICROS
            && !isInOtherRegion(standIn));
  }

  public boolean isInOtherRegion(int node) {
    Cluster cluster = host.layout().cluster();
    return node < cluster.size() && cluster.region(node) != cluster.region(host.self());
  }

  private void review() {
    long now = host.loop().nowMicros();
    boolean excused = stoodStill(now) || idle.getAsBoolean();
    reviewedAtMicros = now;
    alarm.ringBy(now + host.loop().pauseMicros(Timing.TICK_MICROS));
    for (Region region : regions) {
      if (excused) {
        region.resetSilence(now);
      } else {
        region.review(now);
      }
    }
  }

  /** Whether this node itself has not run for a while, so that messages wait in its sockets. */
  private boolean stoodStill(long nowMicros) {
    return nowMicros - reviewedAtMicros > 2 * Timing.TICK_MICROS;
  }

  private final class Region {
    private final SilenceLimit limit = new SilenceLimit(Timing.HEARTBEAT_MICROS);

    /** When each peer was last heard. It is emptied when the region is reported. */
    private final Int2LongMap peersHeardAt = new Int2LongOpenHashMap();

    private long silentSinceMicros = Micros.NEVER;

    void heard(int node, long nowMicros) {
      if (silentSinceMicros != Micros.NEVER && !stoodStill(nowMicros)) {
        limit.heard(nowMicros, nowMicros - silentSinceMicros);
      }
      silentSinceMicros = nowMicros;
      peersHeardAt.put(node, nowMicros);
    }

    void resetSilence(long nowMicros) {
      silentSinceMicros = Math.max(silentSinceMicros, nowMicros);
    }

    void review(long nowMicros) {
      if (peersHeardAt.isEmpty()) {
        return;
      }
      long deadline = silentSinceMicros + limit.micros(nowMicros, Timing.REFRESH_MICROS);
      if (nowMicros < deadline) {
        alarm.ringBy(deadline);
        return;
      }
      int[] peers =
          peersHeardAt
              .keySet()
              .intStream()
              .filter(
                  node -> silentSinceMicros - peersHeardAt.get(node) < 2 * Timing.HEARTBEAT_MICROS)
              .sorted()
              .toArray();
      peersHeardAt.clear();
      if (peers.length >= MIN_PEERS) {
        IntStream.of(peers).forEach(suspect);
      } else {
        // The gaps of a lone peer say nothing about how punctual its region is.
        silentSinceMicros = Micros.NEVER;
      }
    }
  }
}
