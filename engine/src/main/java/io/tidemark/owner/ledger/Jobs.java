package io.tidemark.owner.ledger;

import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import java.util.ArrayDeque;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A shard's work away from its loop. Each kind has its own line, so that none waits for another.
 */
public final class Jobs {
  public enum Line {
    /** Counts the pairs of finished windows. */
    COUNT,
    /** Writes and syncs the archive. */
    WRITE,
    /** Reads the copies that a new one may repeat. */
    CONFIRM,
    /** Answers queries. */
    QUERY,
    /** Goes through long stretches of the archive, for an id or for damage. */
    SEARCH
  }

  public interface Reading<T> {
    T from(Archive archive) throws DamagedException;
  }

  private record Outcome<T>(T value, DamagedException damage) {}

  private record Deferred(long afterJob, Runnable task) {}

  private final Station station;
  private final Consumer<DamagedException> onDamage;
  private final TreeSet<Long> running = new TreeSet<>();
  private final ArrayDeque<Deferred> deferred = new ArrayDeque<>();
  private long started;
  private boolean closed;

  public Jobs(Station station, Consumer<DamagedException> onDamage) {
    this.station = station;
    this.onDamage = onDamage;
  }

  public <T> void run(Line line, Worker.Job<T> job, Consumer<T> done) {
    long number = ++started;
    running.add(number);
    station
        .worker(line)
        .submit(
            job,
            value -> {
              running.remove(number);
              while (!deferred.isEmpty() && running.floor(deferred.peek().afterJob()) == null) {
                deferred.poll().task().run();
              }
              if (!closed) {
                done.accept(value);
              }
            });
  }

  /** Work that the shard can't go on without. Damage is reported, and the shard is then rebuilt. */
  public <T> void read(Line line, Reading<T> reading, Consumer<T> done) {
    read(line, reading, done, onDamage);
  }

  public <T> void read(
      Line line, Reading<T> reading, Consumer<T> done, Consumer<DamagedException> failed) {
    run(
        line,
        () -> {
          try (Archive archive = station.openArchive()) {
            return new Outcome<>(reading.from(archive), null);
          } catch (DamagedException e) {
            return new Outcome<T>(null, e);
          }
        },
        outcome -> {
          if (outcome.damage() == null) {
            done.accept(outcome.value());
          } else {
            failed.accept(outcome.damage());
          }
        });
  }

  /** Runs the task once all jobs that have been started so far are over. */
  void afterRunning(Runnable task) {
    if (running.isEmpty()) {
      task.run();
    } else {
      deferred.add(new Deferred(started, task));
    }
  }

  public int running() {
    return running.size();
  }

  /** From now on no job reports back. */
  public void close() {
    closed = true;
  }
}
