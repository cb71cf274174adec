package io.tidemark.bench.load;

import io.tidemark.bench.check.ReceivedFinals;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.query.Position;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the producers and subscribers of some parts, from the plan's start to the end of the drain.
 */
public final class LoadRun implements AutoCloseable {
  private static final long POLL_MICROS = 50 * Micros.MILLI;
  private static final long BETWEEN_LINES_MICROS = 5 * Micros.SECOND;

  private final List<RegionClients> sites;
  private final Observations seen;
  private final RunPlan plan;
  private final List<ReceiptRecorder> books = new ArrayList<>();
  private final List<PairSampler> samplers = new ArrayList<>();
  private final List<Scorer> scorers = new ArrayList<>();
  private final List<LoadProducer> producers = new ArrayList<>();
  private final List<LoadSubscriber> subscribers = new ArrayList<>();
  private final List<AlertRecorder> alerts = new ArrayList<>();
  private final List<FutureTask<Void>> sending = new ArrayList<>();

  /**
   * Starts at once, and takes over the sites.
   *
   * @param sharesClock whether the nodes run on this machine
   * @param unknowns is told, on any thread, of the copies whose outcome no receipt gives
   */
  public LoadRun(
      List<RegionClients> sites,
      WorkloadStatements statements,
      Observations seen,
      ReceivedFinals finals,
      boolean sharesClock,
      Consumer<UnknownCopies> unknowns) {
    this.sites = sites;
    this.seen = seen;
    plan = seen.plan();
    for (RegionClients site : sites) {
      for (Stage stage : Observations.STAGES) {
        LoadSubscriber subscriber = new LoadSubscriber(site, stage, seen, finals);
        subscribers.add(subscriber);
        site.reader().subscribe(subscriber.interest(), Position.at(plan.firstWindow()), subscriber);
      }
      if (site.part().subscribes()) {
        alerts.addAll(statements.follow(site.reader(), seen));
      }
      ProvisionalSampler.start(site, seen);
      Optional<Scorer> scorer = statements.scorer(site, seen);
      scorer.ifPresent(scorers::add);
      produce(site, new ReceiptRecorder(seen, site.part().region(), sharesClock, unknowns), scorer);
    }
  }

  private void produce(RegionClients site, ReceiptRecorder recorder, Optional<Scorer> scorer) {
    PairSampler sampler = new PairSampler(site.reader(), seen);
    LoadProducer producer = new LoadProducer(site, seen, recorder, sampler, scorer);
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              producer.run();
              return null;
            });
    books.add(recorder);
    samplers.add(sampler);
    producers.add(producer);
    sending.add(task);
    Thread thread = new Thread(task, "producer-" + site.part().index());
    thread.setDaemon(true);
    thread.start();
  }

  /** Every subscription here has had all windows before this. */
  public long completeBeforeMicros() {
    return subscribers.stream().mapToLong(LoadSubscriber::completeBeforeMicros).min().orElseThrow();
  }

  /**
   * Returns when all is answered and final, and {@code alsoDone} holds, or at the deadline. That is
   * asked all along, so that it can do its work before {@code keep} removes what it needs.
   */
  public void await(BooleanSupplier alsoDone, PrintWriter log) throws InterruptedException {
    long settled = 0;
    for (long nextLine = plan.startMicros() + BETWEEN_LINES_MICROS;
        WallClock.nowMicros() < plan.deadlineMicros() && !(alsoDone.getAsBoolean() && isDone()); ) {
      WallClock.sleepUntil(Math.min(nextLine, WallClock.nowMicros() + POLL_MICROS));
      rethrowFailedProducer();
      if (WallClock.nowMicros() >= nextLine) {
        long before = settled;
        settled = books.stream().mapToLong(ReceiptRecorder::settled).sum();
        log.printf(
            Locale.ROOT,
            "%5d s %,12d answered/s %,11d waiting   %s%n",
            (nextLine - plan.startMicros()) / Micros.SECOND,
            (settled - before) * Micros.SECOND / BETWEEN_LINES_MICROS,
            unsettled(),
            newestWindow());
        nextLine += BETWEEN_LINES_MICROS;
      }
    }
  }

  private String newestWindow() {
    long end = completeBeforeMicros();
    long totals = seen.totals().of(end - plan.settings().windowMicros()).lastMicros();
    return "final up to "
        + (end - plan.startMicros()) / 1e6
        + " s"
        + (totals == 0 ? "" : ", totals after " + (totals - end) / Micros.MILLI + " ms");
  }

  private boolean isDone() {
    return producers.stream().allMatch(LoadProducer::isDone)
        && alerts.stream().allMatch(AlertRecorder::isDone)
        && openSamples() == 0
        && scorers.stream().allMatch(Scorer::isDone)
        && completeBeforeMicros() > seen.lastWindow()
        // Parts in other processes may still be sending their backlogs.
        && (sites.size() > 1 || subscribers.stream().allMatch(LoadSubscriber::hasSeenQuiet));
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
    return books.stream().mapToLong(ReceiptRecorder::unsettled).sum();
  }

  private long openSamples() {
    return samplers.stream().mapToLong(PairSampler::open).sum();
  }

  /** Hangs up, which puts the attempts that are still open in doubt, and closes the books. */
  @Override
  public void close() {
    sending.forEach(task -> task.cancel(true));
    sites.forEach(RegionClients::close);
    long timeout = WallClock.nowMicros() + 2 * Micros.SECOND;
    while (!producers.stream().allMatch(LoadProducer::isDone) && WallClock.nowMicros() < timeout) {
      LockSupport.parkNanos(POLL_MICROS * 1000);
    }
    books.forEach(ReceiptRecorder::close);
    scorers.forEach(Scorer::close);
    seen.failures()
        .add(
            FailureKind.MISSING_FINALS,
            openSamples(),
            () -> "sampled authorizations never had final pairs");
    seen.failures()
        .add(
            FailureKind.UNRESOLVED,
            producers.stream().filter(producer -> !producer.isDone()).count(),
            () -> "a producer's attempts never ended");
  }
}
