package io.tidemark.history.cold;

import io.tidemark.history.Epoch;
import io.tidemark.history.SeriesId;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the cold store knows that a node's disk may not. It does not go back when machines are
 * reverted, and may be in reach when members are not. Use it on the node's loop.
 */
public final class StoredFrontiers {
  private static final Logger LOG = LoggerFactory.getLogger(StoredFrontiers.class);

  private final ColdContext cold;
  private final Worker worker;

  /** It only reads, so it need not wait until this is confirmed. */
  private final IntSupplier identity;

  private final Heirs heirs;
  private Optional<Heir> heir = Optional.empty();

  /** A cluster that has gone on from this one, from that time, under that identity. */
  public record Heir(int identity, long leftAtMicros) {}

  /**
   * The clusters that have gone on from this one under other identities.
   *
   * @param lastToLeave blocks, and takes the identity that they left
   * @param isOutlived whether this cluster has committed anything from that time on, and so has run
   *     beside its heir
   */
  public record Heirs(IntFunction<Optional<Heir>> lastToLeave, LongPredicate isOutlived) {}

  public StoredFrontiers(ColdContext cold, Worker worker, IntSupplier identity, Heirs heirs) {
    this.identity = identity;
    this.cold = cold;
    this.worker = worker;
    this.heirs = heirs;
  }

  /**
   * Asks how far a lane has come.
   *
   * @param onFrontier takes each frontier that the lane has reached since its last accepted loss
   * @param onHeir takes the time at which an heir has gone on without this cluster
   * @param done is told last whether the store has answered
   */
  public void askFrontier(
      int lane, LongConsumer onFrontier, LongConsumer onHeir, Consumer<Boolean> done) {
    SeriesId id = SeriesId.lane(lane);
    int own = identity.getAsInt();
    ColdStore store = cold.store().afresh().enter(own);
    ColdSeries series = ColdSeries.withoutAncestors(store, id, cold.cluster().get().epochOf(id));
    ask(
        () -> frontierIn(series.epoch(), series.refresh()),
        stored -> {
          stored.ifPresent(onFrontier::accept);
          ask(
              () -> heirs.lastToLeave.apply(own),
              left -> {
                Optional<Heir> found =
                    left.orElse(Optional.empty())
                        .filter(one -> !heirs.isOutlived.test(one.leftAtMicros));
                if (found.isPresent()) {
                  heir = found;
                  warnOfHeir(found.get().leftAtMicros);
                  onHeir.accept(found.get().leftAtMicros);
                }
                done.accept(stored.isPresent() && left.isPresent());
              });
        });
  }

  /** The one that {@link #askFrontier} has last found to have gone on without this cluster. */
  public Optional<Heir> heir() {
    return heir;
  }

  private static void warnOfHeir(long leftAtMicros) {
    LOG.warn(
        "The cold store shows that the cluster has gone on without this folder at {}, under a new identity. Start a node of that one. If these disks were reverted, stop all nodes and run 'tidemark recover reverted'.",
        Instant.EPOCH.plus(leftAtMicros, ChronoUnit.MICROS));
  }

  private <T> void ask(Supplier<T> reading, Consumer<Optional<T>> done) {
    worker.submit(
        () -> {
          try {
            return Optional.of(reading.get());
          } catch (ColdStoreException | MalformedException e) {
            return Optional.<T>empty();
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
