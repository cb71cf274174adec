package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.traffic.EventRows;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.ViewLookUp;
import io.tidemark.client.ViewReader;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.Query;
import io.tidemark.result.Bounds;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import io.tidemark.views.View;
import io.tidemark.views.ViewCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Reads every view's key for some of a part's payments as they are sent, with the payment in hand.
 * It follows a few of them until reads have them without that. It has a client of its own.
 */
final class Scorer implements AutoCloseable {
  private static final long BETWEEN_PROBES_MICROS = 53 * Micros.MILLI;

  /** A payment that takes longer is recorded with this time. */
  private static final long LONGEST_PROBE_MICROS = 5 * Micros.SECOND;

  /** Further reads count as failed, so that a stall does not fill the heap. */
  private static final int MOST_OPEN = 20_000;

  private static final Executor SOON = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS);

  private record Scored(View view, ViewReader reader) {}

  private final TidemarkClient client;
  private final Observations seen;
  private final RunPlan plan;
  private final List<Scored> views = new ArrayList<>();
  private final GeneratedEvent draw;
  private final ProducerStatistics tally = new ProducerStatistics();
  private final AtomicLong open = new AtomicLong();
  private double credit;
  private long nextProbeMicros;

  Scorer(RegionClients site, Schema schema, Observations seen) {
    this.seen = seen;
    plan = seen.plan();
    draw = new GeneratedEvent(seen.traffic());
    try {
      client = TidemarkClient.connect(site.readerConfig());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    client.warmUp().join();
    for (Schema.SavedView saved : schema.views()) {
      views.add(
          new Scored(
              ViewCodec.decode(saved.newest().view()), client.view(ViewOutline.of(schema, saved))));
    }
    // Events of a view that crosses partitions have the longer way, so probes prefer those.
    views.sort(Comparator.comparing(one -> one.reader().outline().followsEvents()));
    // Those can't be read fresh.
    views.removeIf(one -> !one.view().subqueries().isEmpty());
  }

  /** The payments of a batch that are to be scored. For the producer's thread, ahead of time. */
  List<Event> choose(GeneratedBatch batch) {
    List<Event> chosen = new ArrayList<>();
    for (int position = 0; position < batch.size(); position++) {
      if (batch.sharesStamp(position) && !draw.at(batch.serial(position)).isSignal()) {
        credit += plan.workload().shares().scored();
        if (credit >= 1) {
          credit--;
          chosen.add(draw.toEvent());
        }
      }
    }
    return chosen;
  }

  /** The payment has just been sent. */
  void score(Event payment) {
    long dueMicros = requireNonNull(payment.sent());
    @Nullable Object[] row = EventRows.of(payment, dueMicros, plan.settings());
    List<ViewLookUp> keys = new ArrayList<>(views.size());
    for (Scored one : views) {
      Object[] key = one.view().keys().stream().map(part -> part.of(row)).toArray();
      if (!Arrays.asList(key).contains(null)) {
        keys.add(one.reader().key(key));
      }
    }
    long now = WallClock.nowMicros();
    if (open.get() >= MOST_OPEN) {
      record(tally.failedFreshRead, dueMicros, now);
    } else if (!keys.isEmpty()) {
      open.incrementAndGet();
      var unused =
          client
              .fresh(keys, payment)
              .whenComplete(
                  (results, failure) -> {
                    record(
                        failure == null ? tally.freshRead : tally.failedFreshRead, dueMicros, now);
                    open.decrementAndGet();
                  });
    }
    if (now >= nextProbeMicros) {
      nextProbeMicros = now + BETWEEN_PROBES_MICROS;
      views.stream()
          .filter(one -> one.view().takes(row))
          .findFirst()
          .ifPresent(one -> beginProbe(one, row, payment, now));
    }
  }

  private void beginProbe(Scored scored, @Nullable Object[] row, Event payment, long sentMicros) {
    ViewOutline view = scored.reader().outline();
    ViewKey key = ViewKey.of(scored.view().keyOf(row));
    Event twin =
        new Event(
            "never-sent",
            payment.key(),
            payment.kind(),
            payment.amount(),
            payment.device(),
            payment.sent(),
            null,
            payment.fields());
    List<FreshKey> keys =
        List.of(
            new FreshKey(view.id(), key, null),
            new FreshKey(view.id(), key, payment),
            new FreshKey(view.id(), key, twin));
    open.incrementAndGet();
    probe(
        new Query.FreshKeys(view.partitionOf(key, client.layout().partitions()), keys), sentMicros);
  }

  /**
   * The keys of one query are read at one moment. The payment has come if holding it changes
   * nothing, while holding a twin that was never sent does.
   */
  private void probe(Query.FreshKeys query, long sentMicros) {
    var unused =
        client
            .ask(query, Duration.ZERO)
            .whenComplete(
                (answer, failure) -> {
                  List<List<Bounds>> values =
                      answer instanceof Answer.FreshResults all
                          ? all.results().stream()
                              .flatMap(Optional::stream)
                              .map(one -> one.result().values())
                              .toList()
                          : List.of();
                  boolean isAnswered = values.size() == query.keys().size();
                  if (isAnswered && values.get(0).equals(values.get(2))) {
                    open.decrementAndGet();
                  } else if ((isAnswered && values.get(0).equals(values.get(1)))
                      || failure != null
                      || WallClock.nowMicros() - sentMicros > LONGEST_PROBE_MICROS) {
                    record(tally.inFreshRead, sentMicros, sentMicros);
                    open.decrementAndGet();
                  } else {
                    SOON.execute(() -> probe(query, sentMicros));
                  }
                });
  }

  private synchronized void record(Histogram times, long dueMicros, long fromMicros) {
    if (plan.measures(dueMicros)) {
      times.recordValue(Math.max(0, WallClock.nowMicros() - fromMicros));
    }
  }

  boolean isDone() {
    return open.get() == 0;
  }

  /** Hands in its tally. */
  @Override
  public void close() {
    client.close();
    synchronized (this) {
      seen.tally().add(tally);
    }
  }
}
