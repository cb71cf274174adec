package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.ContainedFailure;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.DamagedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The few workers on which a node computes all its views, so that no number of views can crowd out
 * its other work. Used on the node's loop.
 */
final class ViewJobs {
  enum Line {
    /** Moves on the views that follow the present. */
    CURRENT(4),
    /** Moves on those that are behind, whether they are catching up or are too costly. */
    BEHIND(2),
    MERGE(1),
    /** Reads steps for another owner. */
    COPY(1),
    /** Lists raised keys for a reader. */
    LIST(1),

    MEASURE(1),
    READ_ALERTS(1),
    READ_KEYS(2),
    READ_FRESH(4);

    private final int mostWorkers;

    Line(int mostWorkers) {
      this.mostWorkers = mostWorkers;
    }
  }

  private static final class Pool {
    final Deque<Worker> idle = new ArrayDeque<>();

    /** By whom they are for. The first has the next turn. */
    final Map<String, Deque<Consumer<Worker>>> queues = new LinkedHashMap<>();

    int workers;
  }

  private final Host host;
  private final ViewScratch scratch;
  private final Map<Line, Pool> pools = new EnumMap<>(Line.class);

  ViewJobs(Host host, ViewScratch scratch) {
    this.host = host;
    this.scratch = scratch;
  }

  /**
   * Runs the job once. Jobs for different parties, such as views or tokens, take turns.
   *
   * @param failed is given a {@link DamagedException}, a {@link DiskUnavailableException} or a
   *     {@link ContainedFailure}
   */
  <T> void run(
      Line line, String party, Worker.Job<T> job, Consumer<T> done, Consumer<Exception> failed) {
    runInSteps(line, party, pace -> job, done, failed);
  }

  /**
   * The same for a long job, which runs what it is given between its steps. If it were charged only
   * at its end, all views would then sleep until their share of the cores had paid for it.
   */
  <T> void runInSteps(
      Line line,
      String party,
      Function<Runnable, Worker.Job<T>> job,
      Consumer<T> done,
      Consumer<Exception> failed) {
    Pool pool = pools.computeIfAbsent(line, unused -> new Pool());
    Worker.Job<Runnable> guarded =
        () -> {
          try {
            Runnable pace = beginPace(line);
            T value = scratch.during(job.apply(pace));
            pace.run();
            return () -> done.accept(value);
          } catch (DamagedException | DiskUnavailableException e) {
            return () -> failed.accept(e);
          } catch (RuntimeException | StackOverflowError bug) {
            ContainedFailure failure = ContainedFailure.report(host, "A view's job", bug);
            return () -> failed.accept(failure);
          }
        };
    pool.queues
        .computeIfAbsent(party, unused -> new ArrayDeque<>())
        .add(
            worker ->
                worker.submit(
                    guarded,
                    outcome -> {
                      pool.idle.push(worker);
                      beginNext(line, pool);
                      outcome.run();
                    }));
    beginNext(line, pool);
  }

  private Runnable beginPace(Line line) {
    return switch (line) {
      case CURRENT, MEASURE, READ_ALERTS -> host.beginViewWork(true);
      case BEHIND, MERGE, COPY, LIST -> host.beginViewWork(false);
      case READ_KEYS, READ_FRESH -> host.beginViewRead();
    };
  }

  private void beginNext(Line line, Pool pool) {
    if (pool.queues.isEmpty() || (pool.idle.isEmpty() && pool.workers >= mostWorkers(line))) {
      return;
    }
    if (pool.idle.isEmpty()) {
      String name = "views-" + line.name().toLowerCase(Locale.ROOT) + "-" + pool.workers++;
      pool.idle.push(host.worker(name, host.loop()));
    }
    String party = pool.queues.keySet().iterator().next();
    Deque<Consumer<Worker>> queue = requireNonNull(pool.queues.remove(party));
    queue.remove().accept(pool.idle.pop());
    if (!queue.isEmpty()) {
      pool.queues.put(party, queue);
    }
  }

  /** A node has about a core for each partition that it owns. */
  private int mostWorkers(Line line) {
    return Math.min(line.mostWorkers, 1 + host.layout().partitionsOf(host.self()).length);
  }
}
