package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.query.Answer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Follows a few saved authorizations until their own pairs are final. */
final class PairSampler {
  private static final Duration WAIT = Duration.ofSeconds(5);
  private static final Executor SOON = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  /** While finals are stalled, samples would pile up and become a load of their own. */
  private static final int MAX_OPEN = 200;

  private final TidemarkClient client;
  private final Observations seen;
  private final AtomicLong open = new AtomicLong();

  PairSampler(TidemarkClient client, Observations seen) {
    this.client = client;
    this.seen = seen;
  }

  /** Takes the first plain authorization from the middle of the batch on, if it was saved. */
  void sample(GeneratedBatch batch, Receipts outcome) {
    GeneratedEvent event = new GeneratedEvent(seen.traffic());
    for (int i = 0; i < batch.size() && open.get() < MAX_OPEN; i++) {
      int position = (i + batch.size() / 2) % batch.size();
      if (batch.sharesStamp(position)
          && !event.at(batch.serial(position)).isSignal()
          && outcome.get(position) instanceof Receipt.Saved) {
        open.incrementAndGet();
        ask(event.serial(), event.toEvent());
        return;
      }
    }
  }

  long open() {
    return open.get();
  }

  private void ask(long serial, Event event) {
    client
        .findEvent(event.key(), event.kind(), event.id(), event.sent(), WAIT)
        .exceptionally(unavailable -> Optional.empty())
        .thenAccept(
            found ->
                found
                    .filter(Answer.Found::isFinal)
                    .ifPresentOrElse(
                        answer -> record(serial, answer),
                        () -> SOON.execute(() -> askAgain(serial, event))));
  }

  private void askAgain(long serial, Event event) {
    if (WallClock.nowMicros() < seen.plan().deadlineMicros()) {
      ask(serial, event);
    }
  }

  private void record(long serial, Answer.Found found) {
    seen.confirms(serial, found.event());
    seen.samples()
        .authorizations()
        .add(
            new Samples.Authorization(
                serial,
                WallClock.nowMicros(),
                found.event().savedStamp(),
                requireNonNull(found.pairs())));
    open.decrementAndGet();
  }
}
