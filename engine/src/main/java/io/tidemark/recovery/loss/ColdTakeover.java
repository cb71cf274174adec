package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdClaims;
import io.tidemark.history.cold.ColdDescriptions;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import io.tidemark.wire.MalformedException;
import java.util.Optional;

/**
 * Keeps a node from writing to the cold store after a restore whose claim was left undecided. That
 * ends once the claim is granted, or the store's description has that record. Nothing is saved, so
 * each start finds out anew. Use it on the node's loop.
 */
public final class ColdTakeover {
  private enum State {
    ASKING,
    REFUSED,
    DONE
  }

  private final NodeParts node;
  private final Loop loop;
  private final ColdReads reads;
  private State state = State.DONE;
  private String refusal = "";

  public ColdTakeover(NodeParts node, LossRecords records) {
    this.node = node;
    loop = node.host().loop();
    reads = new ColdReads(node.host());
    Optional<ColdStore> store = node.history().coldStore();
    Optional<LossRecord> restore =
        records.agreed().stream().filter(LossRecord::hasOpenClaim).reduce((older, newer) -> newer);
    if (store.isPresent() && restore.isPresent()) {
      state = State.ASKING;
      refusal = ColdClaims.refusalOf(restore.get().claim());
      ask(store.get(), restore.get());
    }
  }

  /** Why the node must only read the store, in words for an operator. */
  public Optional<String> problem() {
    return switch (state) {
      case DONE -> Optional.empty();
      case ASKING ->
          Optional.of(
              "This cluster was restored while its cold store took no writes. It stores nothing until it has made sure that no other cluster uses that store. If this lasts, make room there or allow writes.");
      case REFUSED ->
          Optional.of(
              "The cluster from which this one was restored still uses the cold store, so this one only reads it. Unless this is a rehearsal, turn the old machines off, and then delete the object IDENTITY/%s."
                  .formatted(refusal));
    };
  }

  boolean isRefused() {
    return state == State.REFUSED;
  }

  private void ask(ColdStore store, LossRecord restore) {
    reads.read(
        () -> isDescribed(store, restore),
        isTaken -> {
          if (isTaken) {
            state = State.DONE;
          } else {
            claim(store, restore);
          }
        });
  }

  private boolean isDescribed(ColdStore store, LossRecord restore) {
    try {
      // No manifest is read: without the description, the node only asks once more.
      return new ColdDescriptions(store)
          .newest(node.description())
          .filter(notice -> notice.records().agreed().contains(restore))
          .isPresent();
    } catch (MalformedException damaged) {
      // Only an upload replaces it.
      return false;
    }
  }

  private void claim(ColdStore store, LossRecord restore) {
    var claims = new ColdClaims(store);
    new ColdClaimant(
            loop,
            reads,
            claims,
            restore.claim(),
            outcome -> {
              state =
                  switch (outcome) {
                    case GRANTED -> State.DONE;
                    case UNDECIDED -> State.ASKING;
                    case REFUSED -> State.REFUSED;
                  };
              if (state != State.DONE) {
                loop.schedule(Timing.EXPIRY_MICROS, () -> ask(store, restore));
              }
            })
        .start();
  }
}
