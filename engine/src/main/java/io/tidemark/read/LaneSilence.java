package io.tidemark.read;

import io.tidemark.cluster.Layout;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Tells when this node hears from few lanes, so that its zeros would make a busy key look quiet. An
 * old frontier alone is no reason: under a hold, {@code grace} or one stalled lane, the other
 * lanes' events still arrive and count.
 */
public record LaneSilence(
    Host host, LongSupplier nowMicros, FailureDetector peers, ClusterProgress progress) {
  /** A recent frontier has come from every lane, so it settles the usual case at no cost. */
  public boolean isOfMost(long frontier) {
    Layout layout = host.layout();
    long limitMicros = layout.settings().paced(Timing.FAILOVER_MICROS);
    long latelyMicros = nowMicros.getAsLong() - limitMicros;
    if (frontier >= latelyMicros) {
      return false;
    }
    int[] homes =
        IntStream.of(layout.members())
            .filter(node -> layout.countedFrom(node) != Micros.NEVER && !peers.isGone(node))
            .toArray();
    // The lane of a silent node may go on under another leader, and that of a near one may stand.
    return isMost(homes, node -> peers.silenceMicros(node) > limitMicros)
        && isMost(homes, lane -> progress.quorumAtMicros(lane) < latelyMicros);
  }

  private static boolean isMost(int[] homes, IntPredicate holds) {
    return 2 * IntStream.of(homes).filter(holds).count() > homes.length;
  }
}
