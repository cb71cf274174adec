package io.tidemark.bench.load;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.Batch;
import io.tidemark.bench.traffic.Generator;
import io.tidemark.bench.workload.Plan;
import io.tidemark.client.BatchListener;
import io.tidemark.event.Receipts;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Sends one part's batches when they are due, whatever the cluster does. */
final class Producer {
  /** About eight a second in each region, and out of step with the windows. */
  private static final long BETWEEN_SAMPLES = 127 * Micros.MILLI;

  private final Site site;
  private final Plan plan;
  private final Generator generator;
  private final Bookkeeper books;
  private final Sampler sampler;
  private final int ticksBetweenSamples;
  private final AtomicLong open = new AtomicLong();
  private volatile boolean allSent;

  Producer(Site site, Observations seen, Bookkeeper books, Sampler sampler) {
    this.site = site;
    this.books = books;
    this.sampler = sampler;
    plan = seen.plan();
    generator = new Generator(seen.traffic(), site.part().region(), site.part()::sendsTo);
    ticksBetweenSamples = Math.max(1, plan.tickOf(BETWEEN_SAMPLES * site.part().count() / 6));
  }

  /** Makes each tick's batches ahead of their time, so that only the sending has to be punctual. */
  void run() throws InterruptedException {
    for (int tick = 0; generator.reaches(tick); tick++) {
      List<Batch> batches = generator.batches(tick);
      List<byte[]> runs = batches.stream().map(Batch::toBytes).toList();
      int sampled =
          tick % ticksBetweenSamples == 0 && !batches.isEmpty()
              ? tick / ticksBetweenSamples % batches.size()
              : -1;
      Wall.sleepUntil(plan.due(tick));
      for (int i = 0; i < batches.size(); i++) {
        send(batches.get(i), runs.get(i), i == sampled);
      }
    }
    allSent = true;
  }

  /** Whether every attempt has ended, so that the books are complete. */
  boolean isDone() {
    return allSent && open.get() == 0;
  }

  /** A batch for which there is no room is never sent, and counts as shed. */
  private void send(Batch batch, byte[] run, boolean sampled) {
    Bookkeeper.Account account = books.open(batch, Wall.now());
    BatchListener listener =
        new BatchListener() {
          @Override
          public void onAttempt(int node, int[] positions, Receipts receipts) {
            account.attempted(node, positions, receipts, Wall.now());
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
    if (!site.sender()
        .trySend(
            Site.Access.nodeFor(site.sender().layout(), batch.node(), batch.tick()),
            run,
            batch.size(),
            listener)) {
      account.neverSent();
      open.decrementAndGet();
    }
  }
}
