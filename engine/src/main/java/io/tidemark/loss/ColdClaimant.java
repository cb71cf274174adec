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

  /** Its jobs run one after another. */
  private volatile long looksLeft = LOOKS;

  /** {@code done} is told whether the claim was refused. */
  ColdClaimant(Loop loop, ColdReads reads, ColdClaims claims, long claim, Consumer<Boolean> done) {
    this.loop = loop;
    this.reads = reads;
    this.claims = claims;
    this.claim = claim;
    this.done = done;
  }

  void start() {
    reads.read(
        this::look,
        isRefused -> {
          if (isRefused || looksLeft == 0) {
            done.accept(isRefused);
          } else {
            loop.schedule(PAUSE_MICROS, this::start);
          }
        });
  }

  /** It writes each time, since a guard can't refuse either while the store takes no writes. */
  private boolean look() {
    long left = looksLeft;
    // The wait begins anew if a call fails.
    looksLeft = LOOKS;
    claims.place(claim);
    boolean isRefused = claims.isRefused(claim);
    looksLeft = left - 1;
    return isRefused;
  }
}
