package io.tidemark.owner.state;

import io.tidemark.host.ContainedFailure;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's work away from its loop. Each kind has its own line, so that none waits for another.
 */
public final class ShardJobs {
  public enum Line {
    /** Counts the pairs of finished windows. */
    COUNT,
    /** Counts windows that wait for a stalled frontier, and spills their finals. */
    DRAFT,
    /** Writes and syncs the archive. */
    WRITE,
    /** Moves pages out of memory. */
    SPILL_PAGES,
    /** Moves ids out of memory. */
    SPILL_IDS,
    /** Keeps the scratch file small, and the runs in it few. */
    MERGE,
    /** Reads the copies that a new one may repeat. */
    CONFIRM,
    /** Answers queries. */
    QUERY,
    /** Answers the queries that take long or need much memory. */
    LONG_QUERY,
    /** Reads the newest finals for streams, where the loop can't. */
    LIVE,
    /** Goes through long stretches of the archive, for an id. */
    SEARCH,
    /** Reads the cold store, for several jobs at once. No other line waits for that. */
    COLD,
    /** Reads the events for a snapshot, or for its digest. */
    SNAPSHOT,
    /** Reads the newest final events for views. */
    VIEWS,
    /** Reads the events that views have not stored yet, for fresh reads. */
    FRESH,
    /** Reads older ones, for views that are computed again. */
    OLD_VIEWS
  }

  public interface Reading<T> {
    @Nullable T from(Archive archive) throws IOException;
  }

  /** A change to the disk that has no result. */
  public interface Change {
    void run() throws IOException;
  }

  private record Deferred(long afterJob, Runnable task) {}

  private final ShardContext context;
  private final Consumer<DamagedException> onDamage;
  private final TreeSet<Long> running = new TreeSet<>();
  private final ArrayDeque<Deferred> deferred = new ArrayDeque<>();

  /** The claims on memory that have not ended. */
  private final Set<Cancellable> claims = new LinkedHashSet<>();

  private long started;
  private boolean closed;

  public ShardJobs(ShardContext context, Consumer<DamagedException> onDamage) {
    this.context = context;
    this.onDamage = onDamage;
  }

  public <T> void run(Line line, Worker.Job<T> job, Consumer<T> done) {
    run(context.worker(line), job, done);
  }

  private <T> void run(Worker worker, Worker.Job<T> job, Consumer<T> done) {
    long number = ++started;
    running.add(number);
    worker.submit(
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

  public void change(Line line, Change change) {
    run(
        line,
        () -> {
          change.run();
          return change;
        },
        done -> {});
  }

  /**
   * Work that the shard can't go on without. It is repeated for as long as the disk gives errors.
   * Damage is reported, and the shard is then rebuilt.
   */
  public <T> void read(Line line, Reading<T> reading, Consumer<T> done) {
    run(line, () -> readOnce(line, reading, done, onDamage), Runnable::run);
  }

  /**
   * Work that only reads. It is given up at the disk's first error, so that it holds up no other,
   * and at a {@link ContainedFailure}.
   */
  public <T> void tryToRead(
      Line line,
      Reading<T> reading,
      Consumer<T> done,
      Consumer<DamagedException> damaged,
      Consumer<Exception> failed) {
    tryToRead(line, "", reading, done, damaged, failed);
  }

  /** The same, for a query of this token. */
  public <T> void tryToRead(
      Line line,
      String token,
      Reading<T> reading,
      Consumer<T> done,
      Consumer<DamagedException> damaged,
      Consumer<Exception> failed) {
    this.<Runnable>run(
        context.worker(line, token),
        () -> {
          try {
            return readOnce(line, reading, done, damaged);
          } catch (DiskUnavailableException e) {
            return () -> failed.accept(e);
          } catch (RuntimeException | StackOverflowError bug) {
            ContainedFailure failure = ContainedFailure.report(context.host, "A read", bug);
            return () -> failed.accept(failure);
          }
        },
        Runnable::run);
  }

  /** Returns what is to be done on the loop. */
  private <T> Runnable readOnce(
      Line line, Reading<T> reading, Consumer<T> done, Consumer<DamagedException> damaged)
      throws IOException {
    try (Archive archive = line == Line.COLD ? context.openColdArchive() : context.openArchive()) {
      T value = reading.from(archive);
      return () -> done.accept(value);
    } catch (DamagedException e) {
      return () -> damaged.accept(e);
    }
  }

  /**
   * Calls {@code begin} once the node has so much room for a snapshot's job, unless this is closed
   * first. It is given what frees the room again, which any thread may run.
   */
  public void whenThereIsRoom(Line line, long bytes, Consumer<Runnable> begin) {
    whenGranted(
        granted -> context.memory.claimForSnapshot(line == Line.COLD, bytes, granted), begin);
  }

  /** The same for any claim. {@code claiming} makes it, and is given whom to tell of its grant. */
  public void whenGranted(Function<Runnable, Cancellable> claiming, Consumer<Runnable> begin) {
    Cancellable[] claim = new Cancellable[1];
    Runnable end =
        () -> {
          if (claims.remove(claim[0])) {
            claim[0].cancel();
          }
        };
    Runnable granted =
        () -> {
          if (!closed) {
            begin.accept(() -> context.loop.execute(end));
          }
        };
    claim[0] = claiming.apply(() -> context.loop.execute(granted));
    claims.add(claim[0]);
  }

  /** Runs the task once all jobs that have been started so far are over. */
  public void afterRunning(Runnable task) {
    if (running.isEmpty()) {
      task.run();
    } else {
      deferred.add(new Deferred(started, task));
    }
  }

  /** Runs the task on the loop after so long, unless this is closed first. */
  public void later(long delayMicros, Runnable task) {
    context.loop.schedule(
        delayMicros,
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  boolean isClosed() {
    return closed;
  }

  /** From now on no job reports back. */
  public void close() {
    closed = true;
    claims.forEach(Cancellable::cancel);
    claims.clear();
  }
}
