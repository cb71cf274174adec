package io.tidemark.recovery.loss;

import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads of the cold store for one ballot, each tried until it succeeds. Use it on the node's loop.
 */
final class RetriedStoreReads {
  /** All nodes stand still meanwhile, so a slow store must not cost its delay for each series. */
  private static final int READS_AT_ONCE = 128;

  private final Host host;
  private final List<Worker> workers = new ArrayList<>();

  /** By their numbers, why the reads that are still tried have last failed. */
  private final NavigableMap<Integer, String> problems = new TreeMap<>();

  private int begun;
  private boolean closed;

  RetriedStoreReads(Host host) {
    this.host = host;
  }

  <T> void read(Supplier<T> reading, Consumer<T> done) {
    if (workers.size() < READS_AT_ONCE) {
      workers.add(host.worker("cold-remains", host.loop()));
    }
    attempt(begun++, reading, done);
  }

  /** Side by side. {@code done} gets the results in any order. */
  <T> void readAll(List<Supplier<T>> readings, Consumer<List<T>> done) {
    List<T> results = new ArrayList<>();
    for (Supplier<T> reading : readings) {
      read(
          reading,
          result -> {
            results.add(result);
            if (results.size() == readings.size()) {
              done.accept(results);
            }
          });
    }
    if (readings.isEmpty()) {
      done.accept(results);
    }
  }

  /** What it waits for, in words for an operator. */
  Optional<String> problem() {
    return problems.values().stream()
        .findFirst()
        .map(
            why ->
                "The cold store may have what the disks have lost, so the record waits until %s can read it. %s Only if the store is lost too, restart the nodes without the setting cold, which gives up all that it had."
                    .formatted(host.layout().cluster().name(host.self()), why));
  }

  void close() {
    closed = true;
    problems.clear();
  }

  private <T> void attempt(int number, Supplier<T> reading, Consumer<T> done) {
    Worker.Job<Runnable> job =
        () -> {
          try {
            T found = reading.get();
            return () -> {
              problems.remove(number);
              done.accept(found);
            };
          } catch (ColdStoreException | MalformedException e) {
            return () -> {
              problems.put(number, String.valueOf(e.getMessage()));
              host.loop().schedule(Timing.RETRY_MICROS, () -> attempt(number, reading, done));
            };
          }
        };
    workers
        .get(number % READS_AT_ONCE)
        .submit(
            job,
            next -> {
              if (!closed) {
                next.run();
              }
            });
  }
}
