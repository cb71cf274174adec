package io.tidemark.history;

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
public final class ColdWitness {
  private final ColdContext cold;
  private final Worker worker;

  /** It only reads, so it need not wait until this is confirmed. */
  private final IntSupplier identity;

  ColdWitness(ColdContext cold, Worker worker, IntSupplier identity) {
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
    ColdSeries series = new ColdSeries(store, id, cold.cluster().get().epochOf(id));
    worker.submit(
        () -> {
          try {
            Manifest newest = series.refresh().stored();
            if (store.hasShownUnknownLoss()) {
              cold.store().noteUnknownLoss();
            }
            return OptionalLong.of(
                newest.epoch().equals(series.epoch())
                    ? newest.coverage().end().frontierMicros()
                    : Micros.BEGINNING);
          } catch (ColdStoreException | MalformedException e) {
            return OptionalLong.empty();
          }
        },
        done);
  }

  /** Whether any read so far has shown a loss that this node has not heard of. */
  public boolean hasShownUnknownLoss() {
    return cold.store().hasShownUnknownLoss();
  }
}
