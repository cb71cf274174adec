package io.tidemark.history.cold;

import io.tidemark.history.Epoch;
import io.tidemark.history.SeriesId;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * What the cold store knows that a node's disk may not. It does not go back when machines are
 * reverted, and may be in reach when members are not. Use it on the node's loop.
 */
public final class StoredFrontiers {
  private final ColdContext cold;
  private final Worker worker;

  /** It only reads, so it need not wait until this is confirmed. */
  private final IntSupplier identity;

  public StoredFrontiers(ColdContext cold, Worker worker, IntSupplier identity) {
    this.identity = identity;
    this.cold = cold;
    this.worker = worker;
  }

  /**
   * Calls back with a frontier that the lane has committed since its last accepted loss, or with
   * nothing if the store has failed.
   */
  public void askFrontier(int lane, Consumer<OptionalLong> done) {
    SeriesId id = SeriesId.lane(lane);
    ColdStore store = cold.store().afresh().enter(identity.getAsInt());

    ColdSeries series = ColdSeries.withoutAncestors(store, id, cold.cluster().get().epochOf(id));
    worker.submit(
        () -> {
          try {
            return OptionalLong.of(frontierIn(series.epoch(), series.refresh()));
          } catch (ColdStoreException | MalformedException e) {
            return OptionalLong.empty();
          }
        },
        done);
  }

  /**
   * What follows an unknown loss may be a rehearsal's, and proves nothing. But the lane had
   * committed what that loss has kept, and what it has cut off in the store.
   */
  private static long frontierIn(Epoch own, ColdSeries.Head head) {
    Manifest stored = head.stored();
    if (own.equals(stored.epoch())) {
      return stored.coverage().end().frontierMicros();
    } else if (own.follows(stored.epoch())) {
      return Micros.BEGINNING;
    }
    long cut = own.partsFrom(stored.epoch());
    long lossMicros = stored.epoch().partsAtMicros(own);
    long keptMicros =
        cut < stored.removed().position()
            ? Micros.BEGINNING
            : head.usable().coverage().end().frontierMicros();
    return stored.superseded().stream()
        .filter(ref -> ref.range().until() > cut)
        .mapToLong(ref -> ref.span().end().frontierMicros())
        .filter(micros -> own.sinceMicros() < micros && micros < lossMicros)
        .reduce(keptMicros, Math::max);
  }
}
