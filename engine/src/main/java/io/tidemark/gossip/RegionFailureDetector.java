package io.tidemark.gossip;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.EventActivity;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Notices when all nodes of another region fall silent at once, and reports each of them as a lost
 * connection would.
 *
 * <p>A peer that has lately been late is given more time by its own {@link SilenceLimit}. In a
 * large region one such peer is nearly always found, and a cut would wait for it. But a pause or a
 * lost packet does not silence several peers together, so that needs no such benefit of the doubt.
 */
public final class RegionFailureDetector {

  /** At least so many peers must have been speaking until the silence began. */
  private static final int MIN_PEERS = 2;

  private final Host host;
  private final EventActivity activity;
  private final IntConsumer suspect;
  private final List<Region> regions;
  private final Alarm alarm;
  private long reviewedAtMicros;

  public RegionFailureDetector(Host host, EventActivity activity, IntConsumer suspect) {
    this.host = host;
    this.activity = activity;
    this.suspect = suspect;
    regions = host.layout().cluster().regions().names().stream().map(name -> new Region()).toList();
    alarm = new Alarm(host.loop(), this::review);
    alarm.ringBy(host.loop().nowMicros());
  }

  /** Notes a message of any topic. */
  public void heardFrom(int node) {
    var cluster = host.layout().cluster();
    if (node < cluster.size() && cluster.region(node) != cluster.region(host.self())) {
      regions.get(cluster.region(node)).heard(node, host.loop().nowMicros());
    }
  }

  private void review() {
    long now = host.loop().nowMicros();
    // In an idle cluster, streams rest for longer than the limit.
    boolean excused = stoodStill(now) || activity.isIdle();
    reviewedAtMicros = now;
    alarm.ringBy(now + Timing.TICK_MICROS);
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
