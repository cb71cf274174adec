package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the entries of one lane that only the cold store has. Use it on the node's loop.
 *
 * <p>A request to the store takes as long as thousands of entries do, and a node's lanes share one
 * queue. So it reads ahead, and keeps the last runs for a moment: several feeds replay the same
 * entries, and a relay that finds a read slow asks for them again.
 */
final class ColdEntryReader {
  private static final int READ_AHEAD_BYTES = 64 << 10;
  private static final int KEPT_RUNS = 16;
  private static final int KEPT_BYTES = 2 << 20;

  private final Catalog catalog;
  private final Worker worker;
  private final Loop loop;

  /** Newest first. Only the worker's jobs use it. */
  private final Deque<List<StoredEntry>> runs = new ArrayDeque<>();

  private Cancellable forgetting = Cancellable.NOTHING;

  ColdEntryReader(Catalog catalog, Worker worker, Loop loop) {
    this.catalog = catalog;
    this.worker = worker;
    this.loop = loop;
  }

  /** As {@link LaneReader#read}. */
  void read(long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done) {
    worker.attempt(
        () -> first(runAfter(after, upTo, maxBytes), upTo, maxBytes),
        done,
        error -> done.accept(List.of()));
    forgetting.cancel();
    forgetting = loop.schedule(Timing.GIVE_UP_MICROS, this::forget);
  }

  <T> void attempt(Chunks.Reading<T> reading, Consumer<T> done, Runnable failed) {
    worker.attempt(() -> reading.with(catalog.coldReader()), done, error -> failed.run());
  }

  private List<StoredEntry> runAfter(long after, long upTo, int maxBytes) throws IOException {
    for (List<StoredEntry> run : runs) {
      long index = after + 1 - run.get(0).number();
      if (0 <= index && index < run.size()) {
        return run.subList((int) index, run.size());
      }
    }
    List<StoredEntry> run =
        Chunks.read(catalog.coldReader(), after, upTo, Math.max(maxBytes, READ_AHEAD_BYTES));
    if (!run.isEmpty()) {
      runs.addFirst(run);
    }
    while (runs.size() > KEPT_RUNS || (runs.size() > 1 && keptBytes() > KEPT_BYTES)) {
      runs.removeLast();
    }
    return run;
  }

  private long keptBytes() {
    return runs.stream().flatMap(List::stream).mapToLong(StoredEntry::sizeBytes).sum();
  }

  private static List<LaneEntry> first(List<StoredEntry> run, long upTo, int maxBytes) {
    List<LaneEntry> entries = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < run.size() && run.get(i).number() <= upTo && bytes <= maxBytes; i++) {
      entries.add(run.get(i).entry());
      bytes += run.get(i).sizeBytes();
    }
    return entries;
  }

  private void forget() {
    worker.submit(
        () -> {
          runs.clear();
          return runs;
        },
        forgotten -> {});
  }
}
