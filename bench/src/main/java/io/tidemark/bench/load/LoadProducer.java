package io.tidemark.bench.load;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.BatchGenerator;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.client.BatchListener;
import io.tidemark.event.Event;
import io.tidemark.event.Receipts;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends one part's batches when they are due, whatever the cluster does. */
final class LoadProducer {
  /** About eight a second in each region, and out of step with the windows. */
  private static final long BETWEEN_SAMPLES_MICROS = 127 * Micros.MILLI;

  private final RegionClients site;
  private final RunPlan plan;
  private final BatchGenerator generator;
  private final ReceiptRecorder books;
  private final PairSampler sampler;
  private final Optional<Scorer> scorer;
  private final int ticksBetweenSamples;
  private final AtomicLong open = new AtomicLong();
  private volatile boolean allSent;

  LoadProducer(
      RegionClients site,
      Observations seen,
      ReceiptRecorder books,
      PairSampler sampler,
      Optional<Scorer> scorer) {
    this.scorer = scorer;
    this.site = site;
    this.books = books;
    this.sampler = sampler;
    plan = seen.plan();
    generator = new BatchGenerator(seen.traffic(), site.part().region(), site.part()::sendsTo);
    ticksBetweenSamples =
        Math.max(1, plan.tickOf(BETWEEN_SAMPLES_MICROS * site.part().count() / 6));
  }

  /** Makes each tick's batches ahead of their time, so that only the sending has to be punctual. */
  void run() throws InterruptedException {
    for (int tick = 0; generator.reaches(tick); tick++) {
      List<GeneratedBatch> batches = generator.batches(tick);
      List<byte[]> runs = batches.stream().map(GeneratedBatch::takeBytes).toList();
      int sampled =
          tick % ticksBetweenSamples == 0 && !batches.isEmpty()
              ? tick / ticksBetweenSamples % batches.size()
              : -1;
      List<Event> payments =
          scorer.stream()
              .flatMap(one -> batches.stream().map(one::choose))
              .flatMap(List::stream)
              .toList();
      WallClock.sleepUntil(plan.dueMicros(tick));
      for (int i = 0; i < batches.size(); i++) {
        send(batches.get(i), runs.get(i), i == sampled);
      }
      scorer.ifPresent(one -> payments.forEach(one::score));
    }
    allSent = true;
  }

  /** Whether every attempt has ended, so that the books are complete. */
  boolean isDone() {
    return allSent && open.get() == 0;
  }

  /** A batch for which there is no room is never sent, and counts as shed. */
  private void send(GeneratedBatch batch, byte[] run, boolean sampled) {
    ReceiptRecorder.BatchRecord account = books.open(batch, WallClock.nowMicros());
    BatchListener listener =
        new BatchListener() {
          @Override
          public void onAttempt(int node, int @Nullable [] positions, @Nullable Receipts receipts) {
            account.attempted(site.entranceOf(node), positions, receipts, WallClock.nowMicros());
          }

          @Override
          public void onSettled(Receipts outcome) {

            account.ended(outcome);
            if (sampled) {
              sampler.sample(batch, outcome);
            }
          }

          @Override
          public void onDone() {
            open.decrementAndGet();
          }
        };
    open.incrementAndGet();
    if (!site.trySend(batch, run, listener)) {
      account.neverSent();
      open.decrementAndGet();
    }
  }
}
