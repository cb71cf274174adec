package io.tidemark.history;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Worker;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What all of a node's series share of the cold store.
 *
 * @param reviews runs the jobs that read manifests
 * @param uploads runs those that write to the store, which may take long
 * @param periodMicros how long history waits so that more can be stored with it
 */
record ColdContext(
    ColdStore store,
    Supplier<ColdStore.Description> cluster,
    Worker reviews,
    Worker uploads,
    long periodMicros) {

  static Optional<ColdContext> of(Host host, Supplier<ColdStore.Description> cluster) {

    int cacheBytes = host.tuning().get(SizeLimit.COLD_CACHE_BYTES);
    return host.coldStore()
        .map(
            objects ->
                new ColdContext(
                    new ColdStore(objects, host.counters(), cacheBytes),
                    cluster,
                    host.worker("cold-reviews", host.loop()),
                    host.worker("cold-uploads", host.loop()),
                    ColdStore.periodMicros(host.layout().settings())));
  }

  /** How long each node of a series waits for the one before it. */
  long turnMicros() {
    return periodMicros / 9;
  }

  ColdSeries series(SeriesId id) {
    return new ColdSeries(store, id, cluster.get().epochOf(id));
  }
}
