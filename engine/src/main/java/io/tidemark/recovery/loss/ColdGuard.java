package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdClaims;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the {@link ColdClaims} of restores while this cluster runs. The record of such a restore
 * would shut it out of its own history. Use it on the node's loop.
 */
public final class ColdGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ColdGuard.class);

  static final long PERIOD_MICROS = 2 * Timing.REFRESH_MICROS;

  /** Each look is a request that the store charges for, so not every member looks. */
  private static final int GUARDS = 3;

  private final NodeParts node;
  private final Host host;
  private final LossRecords records;
  private final IntPredicate isAway;
  private final ColdClaims claims;
  private final Worker worker;
  private boolean isLooking;

  private ColdGuard(NodeParts node, LossRecords records, IntPredicate isAway, ColdClaims claims) {
    this.node = node;
    this.records = records;
    this.isAway = isAway;
    this.claims = claims;
    host = node.host();
    worker = host.worker("cold-guard", host.loop());
  }

  /** It does nothing without a cold store, or in a cluster that the store is not for. */
  public static void start(
      NodeParts node, LossStore store, ColdTakeover takeover, IntPredicate isAway) {
    node.history()
        .coldStore()
        .map(cold -> new ColdGuard(node, store.records(), isAway, new ColdClaims(cold)))
        .ifPresent(
            guard ->
                node.host()
                    .loop()
                    .every(
                        PERIOD_MICROS,
                        () -> guard.look(store.missed().isPresent() || takeover.isRefused())));
  }

  private void look(boolean wasGivenUp) {
    if (isLooking || wasGivenUp || !isGuard() || !node.lanes().hasCurrentCopy()) {
      return;
    }
    isLooking = true;
    worker.attempt(
        () -> claims.refuseAllBut(records::wasClaimedAs),
        hasRefused -> {
          isLooking = false;
          if (hasRefused) {
            LOG.warn(
                "Other nodes have tried to restore this cluster with its own cold store, and are refused. A rehearsal needs a copy of the store.");
          }
        },
        failure -> isLooking = false);
  }

  private boolean isGuard() {
    return IntStream.of(host.layout().members())
        .filter(member -> member == host.self() || !isAway.test(member))
        .limit(GUARDS)
        .anyMatch(member -> member == host.self());
  }
}
