package io.tidemark.loss;

import io.tidemark.history.ColdClaims;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.function.Consumer;

/** Places a restore's claim in one participant's cold store, and waits for a refusal. */
final class ColdClaimant {
  private static final long PAUSE_MICROS = Timing.REFRESH_MICROS;

  /** Each {@link ColdGuard} has three chances. */
  private static final long LOOKS = 3 * ColdGuard.PERIOD_MICROS / PAUSE_MICROS + 1;

  private final Loop loop;
  private final ColdReads reads;
  private final ColdClaims claims;
  private final long claim;
  private final Consumer<Boolean> done;

  /** {@code done} is told whether the claim was refused. */
  ColdClaimant(Loop loop, ColdReads reads, ColdClaims claims, long claim, Consumer<Boolean> done) {
    this.loop = loop;
    this.reads = reads;
    this.claims = claims;
    this.claim = claim;
    this.done = done;
  }

  void start() {
    look(LOOKS);
  }

  /**
   * A look that fails is repeated, and does not count. Each writes, since a guard can't refuse
   * either while the store takes no writes.
   */
  private void look(long left) {
    reads.read(
        () -> {
          claims.place(claim);
          return claims.isRefused(claim);
        },
        isRefused -> {
          if (isRefused || left == 1) {
            done.accept(isRefused);
          } else {
            loop.schedule(PAUSE_MICROS, () -> look(left - 1));
          }
        });
  }
}
