package io.tidemark.node;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;
import io.tidemark.time.Micros;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells whether a request that changes nothing in this node's layout may be called done. A change
 * that is saved, and waits for the frontier, would otherwise take effect after the request that was
 * meant to take it back. Use it on the node's loop.
 *
 * @param raiseBarrier as for {@link LinearizableLookUps}, so that a hold does not delay the answer
 * @param latestMicros the present is no later than this
 */
record PendingChanges(
    Host host,
    ChangeLog changes,
    Owner owner,
    LongSupplier raiseBarrier,
    Supplier<OptionalLong> latestMicros) {

  /** See {@link NodeService#confirmNonePending}. */
  void confirmNone(Consumer<Boolean> done) {
    long barrier = raiseBarrier.getAsLong();
    long askedAtMicros = latestMicros.get().orElse(Micros.NEVER);
    // A node that owns nothing passes no barrier.
    BooleanSupplier hasAllProposals =
        () ->
            changes.knownBeforeMicros() > askedAtMicros
                || owner.caughtUpPartitions().stream()
                    .anyMatch(partition -> owner.passedBarrier(partition) >= barrier);
    long patienceMicros = host.layout().settings().paced(Timing.EXPIRY_MICROS);
    check(hasAllProposals, host.loop().nowMicros() + patienceMicros, done);
  }

  private void check(BooleanSupplier hasAllProposals, long untilMicros, Consumer<Boolean> done) {
    if (hasAllProposals.getAsBoolean() && !changes.expectsChange()) {
      done.accept(true);
    } else if (host.loop().nowMicros() >= untilMicros) {
      done.accept(false);
    } else {
      host.loop().schedule(Timing.TICK_MICROS, () -> check(hasAllProposals, untilMicros, done));
    }
  }
}
