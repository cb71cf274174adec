package io.tidemark.loss;

import io.tidemark.history.ColdClaims;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import java.util.function.Consumer;

/** Places a restore's claim in one participant's cold store, and waits for a refusal. */
final class ColdClaimant {
  private static final long PAUSE_MICROS = Timing.REFRESH_MICROS;

  /** Each {@link ColdGuard} has three chances. */
  private static final long LOOKS = 3 * ColdGuard.PERIOD_MICROS / PAUSE_MICROS + 1;

  private record Look(boolean isPlaced, boolean isRefused) {}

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
    look(false, LOOKS);
  }

  private void look(boolean wasPlaced, long left) {
    reads.read(
        () -> new Look(wasPlaced || tryToPlace(), claims.isRefused(claim)),
        look -> {
          long stillLeft = (look.isPlaced == wasPlaced ? left : LOOKS) - 1;
          if (look.isRefused || stillLeft == 0) {
            done.accept(look.isRefused);
          } else {
            loop.schedule(PAUSE_MICROS, () -> look(look.isPlaced, stillLeft));
          }
        });
  }

  /** Nodes that can only read the store do it no harm, and a full store must not stop finals. */
  private boolean tryToPlace() {
    try {
      claims.place(claim);
      return true;
    } catch (ColdStoreException e) {
      return false;
    }
  }
}
