package io.tidemark.read;

import io.tidemark.cluster.Layout;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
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
    long now = nowMicros.getAsLong();
    long latelyMicros = now - limitMicros;
    if (frontier >= latelyMicros) {
      return false;
    }
    int[] homes =
        IntStream.of(layout.members())
            .filter(node -> layout.countedFrom(node) != Micros.NEVER && !peers.isGone(node))
            .toArray();
    int[] silent =
        IntStream.of(homes).filter(node -> peers.silenceMicros(node) > limitMicros).toArray();
    if (2 * silent.length <= homes.length) {
      return false;
    }
    // If all their lanes have gone on here since the last of them fell silent, they can't be saving
    // events elsewhere. News of one lane may take seconds, so it need not be recent as well.
    long silenceMicros = IntStream.of(silent).mapToLong(peers::silenceMicros).min().orElseThrow();
    long sinceMicros = Math.min(latelyMicros, now - silenceMicros + limitMicros);
    return IntStream.of(silent).anyMatch(lane -> progress.quorumAtMicros(lane) < sinceMicros);
  }
}
