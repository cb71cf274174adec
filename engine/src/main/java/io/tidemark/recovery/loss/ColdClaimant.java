package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdClaims;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.function.Consumer;

/** Places a restore's claim in one node's cold store, and waits for a refusal. */
final class ColdClaimant {
  private static final long PAUSE_MICROS = Timing.REFRESH_MICROS;

  /** Each {@link ColdGuard} has three chances. */
  private static final long LOOKS = 3 * ColdGuard.PERIOD_MICROS / PAUSE_MICROS + 1;

  /** Of several looks or nodes, the one that comes last here counts. */
  enum Outcome {
    GRANTED,
    /** The store has refused a write, so a guard may have been unable to answer. */
    UNDECIDED,
    REFUSED;

    Outcome and(Outcome other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  private final Loop loop;
  private final ColdReads reads;
  private final ColdClaims claims;
  private final long claim;
  private final Consumer<Outcome> done;

  ColdClaimant(Loop loop, ColdReads reads, ColdClaims claims, long claim, Consumer<Outcome> done) {
    this.loop = loop;
    this.reads = reads;
    this.claims = claims;
    this.claim = claim;
    this.done = done;
  }

  void start() {
    look(LOOKS, Outcome.GRANTED);
  }

  /** A look that can't read is repeated, and does not count. */
  private void look(long left, Outcome before) {
    reads.read(
        () -> place().and(claims.isRefused(claim) ? Outcome.REFUSED : before),
        outcome -> {
          if (outcome == Outcome.REFUSED || left == 1) {
            done.accept(outcome);
          } else {
            loop.schedule(PAUSE_MICROS, () -> look(left - 1, outcome));
          }
        });
  }

  private Outcome place() {
    try {
      claims.place(claim);
      return Outcome.GRANTED;
    } catch (ColdStoreException full) {
      return Outcome.UNDECIDED;
    }
  }
}
