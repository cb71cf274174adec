package io.tidemark.node;

import io.tidemark.cluster.MemberChange.Operation;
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
    BooleanSupplier hasAllProposals = hasAllProposalsSavedByNow();
    await(() -> hasAllProposals.getAsBoolean() && !changes.expectsChange(), done);
  }

  /** Gives true once every proposal that was saved before the call has come, judged or not. */
  void awaitAllProposals(Operation operation, Consumer<Boolean> done) {
    BooleanSupplier hasAllProposals = hasAllProposalsSavedByNow();
    await(() -> hasAllProposals.getAsBoolean() && !changes.awaitsKeys(operation), done);
  }

  /** Gives false if that does not come true within some seconds. */
  void await(BooleanSupplier condition, Consumer<Boolean> done) {
    long patienceMicros = host.layout().settings().paced(Timing.EXPIRY_MICROS);
    check(condition, host.loop().nowMicros() + patienceMicros, done);
  }

  private BooleanSupplier hasAllProposalsSavedByNow() {
    long barrier = raiseBarrier.getAsLong();
    long askedAtMicros = latestMicros.get().orElse(Micros.NEVER);
    // A node that owns nothing passes no barrier.
    return () ->
        changes.knownBeforeMicros() > askedAtMicros
            || owner.caughtUpPartitions().stream()
                .anyMatch(partition -> owner.passedBarrier(partition) >= barrier);
  }

  private void check(BooleanSupplier condition, long untilMicros, Consumer<Boolean> done) {
    if (condition.getAsBoolean()) {
      done.accept(true);
    } else if (host.loop().nowMicros() >= untilMicros) {
      done.accept(false);
    } else {
      host.loop().schedule(Timing.TICK_MICROS, () -> check(condition, untilMicros, done));
    }
  }
}
