package io.tidemark.history.cold;

import io.tidemark.history.SeriesId;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What all of a node's series share of the cold store.
 *
 * @param reviews runs the jobs that read manifests
 * @param uploads runs those that write to the store, which may take long
 * @param uncheckedLanes those of this node that have not been seen to fit the store. It belongs to
 *     the loop
 * @param periodMicros how long history waits so that more can be stored with it
 */
public record ColdContext(
    ColdStore store,
    Supplier<ColdStore.Description> cluster,
    Worker reviews,
    Worker uploads,
    SharingNodes users,
    Set<SeriesId> uncheckedLanes,
    long periodMicros) {

  public static Optional<ColdContext> of(Host host, Supplier<ColdStore.Description> cluster) {
    int cacheBytes = host.tuning().get(SizeLimit.COLD_CACHE_BYTES);
    long periodMicros = ColdStore.periodMicros(host.layout().settings());
    return host.coldStore()
        .map(objects -> new ColdStore(objects, host.counters(), cacheBytes))
        .map(
            store ->
                new ColdContext(
                    store,
                    cluster,
                    host.worker("cold-reviews", host.loop()),
                    host.worker("cold-uploads", host.loop()),
                    new SharingNodes(store, host.self(), periodMicros),
                    new HashSet<>(),
                    periodMicros));
  }

  /** How long each node of a series waits for the one before it. */
  long turnMicros() {
    return periodMicros / 9;
  }

  public ColdSeries series(SeriesId id) {
    return new ColdSeries(store, id, cluster.get());
  }
}
