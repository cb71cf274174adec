package io.tidemark.bench.load;

import io.tidemark.bench.check.Finals;
import io.tidemark.bench.record.Doubt;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.workload.Plan;
import io.tidemark.query.Position;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the producers and subscribers of some parts, from the plan's start to the end of the drain.
 */
public final class Load implements AutoCloseable {
  private static final long POLL = 50 * Micros.MILLI;
  private static final long BETWEEN_LINES = 5 * Micros.SECOND;

  private final List<Site> sites;
  private final Observations seen;
  private final Plan plan;
  private final List<Bookkeeper> books = new ArrayList<>();
  private final List<Sampler> samplers = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<FutureTask<Void>> sending = new ArrayList<>();

  /**
   * Starts at once, and takes over the sites.
   *
   * @param sharesClock whether the nodes run on this machine
   * @param doubts is told, on any thread, of the copies whose fate no receipt gives
   */
  public Load(
      List<Site> sites,
      Observations seen,
      Finals finals,
      boolean sharesClock,
      Consumer<Doubt> doubts) {
    this.sites = sites;
    this.seen = seen;
    plan = seen.plan();
    for (Site site : sites) {
      for (Stage stage : Observations.STAGES) {
        Subscriber subscriber = new Subscriber(site, stage, seen, finals);
        subscribers.add(subscriber);
        site.reader().subscribe(subscriber.interest(), Position.at(plan.firstWindow()), subscriber);
      }
      Watcher.start(site, seen);
      produce(site, new Bookkeeper(seen, site.part().region(), sharesClock, doubts));
    }
  }

  private void produce(Site site, Bookkeeper bookkeeper) {
    Sampler sampler = new Sampler(site.reader(), seen);
    Producer producer = new Producer(site, seen, bookkeeper, sampler);
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              producer.run();
              return null;
            });
    books.add(bookkeeper);
    samplers.add(sampler);
    producers.add(producer);
    sending.add(task);
    Thread thread = new Thread(task, "producer-" + site.part().index());
    thread.setDaemon(true);
    thread.start();
  }

  /** Every subscription here has had all windows before this. */
  public long completeBefore() {
    return subscribers.stream().mapToLong(Subscriber::completeBefore).min().orElseThrow();
  }

  /**
   * Returns when all is answered and final, and {@code alsoDone} holds, or at the deadline. That is
   * asked all along, so that it can do its work before {@code keep} removes what it needs.
   */
  public void await(BooleanSupplier alsoDone, PrintWriter log) throws InterruptedException {
    long settled = 0;
    for (long nextLine = plan.start() + BETWEEN_LINES;
        Wall.now() < plan.deadline() && !(alsoDone.getAsBoolean() && isDone()); ) {
      Wall.sleepUntil(Math.min(nextLine, Wall.now() + POLL));
      rethrowFailedProducer();
      if (Wall.now() >= nextLine) {
        long before = settled;
        settled = books.stream().mapToLong(Bookkeeper::settled).sum();
        log.printf(
            Locale.ROOT,
            "%5d s %,12d answered/s %,11d waiting   %s%n",
            (nextLine - plan.start()) / Micros.SECOND,
            (settled - before) * Micros.SECOND / BETWEEN_LINES,
            unsettled(),
            newestWindow());
        nextLine += BETWEEN_LINES;
      }
    }
  }

  private String newestWindow() {
    long end = completeBefore();
    long totals = seen.totals().of(end - plan.settings().window()).last();
    return "final up to "
        + (end - plan.start()) / 1e6
        + " s"
        + (totals == 0 ? "" : ", totals after " + (totals - end) / Micros.MILLI + " ms");
  }

  private boolean isDone() {
    return producers.stream().allMatch(Producer::isDone)
        && openSamples() == 0
        && completeBefore() > seen.lastWindow();
  }

  private void rethrowFailedProducer() throws InterruptedException {
    for (FutureTask<Void> task : sending) {
      try {
        if (task.isDone()) {
          task.get();
        }
      } catch (ExecutionException e) {
        throw new IllegalStateException("A producer failed.", e.getCause());
      }
    }
  }

  private long unsettled() {
    return books.stream().mapToLong(Bookkeeper::unsettled).sum();
  }

  private long openSamples() {
    return samplers.stream().mapToLong(Sampler::open).sum();
  }

  /** Hangs up, which puts the attempts that are still open in doubt, and closes the books. */
  @Override
  public void close() {
    sending.forEach(task -> task.cancel(true));
    sites.forEach(Site::close);
    long patience = Wall.now() + 2 * Micros.SECOND;
    while (!producers.stream().allMatch(Producer::isDone) && Wall.now() < patience) {
      LockSupport.parkNanos(POLL * 1000);
    }
    books.forEach(Bookkeeper::close);
    seen.verdict()
        .add(
            Failure.MISSING_FINALS,
            openSamples(),
            () -> "sampled authorizations never had final pairs");
    seen.verdict()
        .add(
            Failure.UNRESOLVED,
            producers.stream().filter(producer -> !producer.isDone()).count(),
            () -> "a producer's attempts never ended");
  }
}
