package io.tidemark.bench.parts;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Settles doubts by asking the cluster which copy counts. The answer joins the receipts in the
 * receipt log, where the earliest wins, so it can't explain away a saved copy that was lost.
 */
final class UnknownReceiptResolver {
  private static final int MAX_OPEN_QUESTIONS = 1024;

  /** It is asked once windows are final beyond {@code afterMicros}. */
  private record LookUp(long afterMicros, long serial, boolean forBatch) {}

  private final TidemarkClient client;
  private final Observations seen;
  private final PriorityBlockingQueue<LookUp> waiting =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(LookUp::afterMicros));
  private final Semaphore room = new Semaphore(MAX_OPEN_QUESTIONS);
  private final AtomicLong unanswered = new AtomicLong();
  private final AtomicLong copies = new AtomicLong();

  UnknownReceiptResolver(TidemarkClient client, Observations seen) {
    this.client = client;
    this.seen = seen;
  }

  /** A batch is saved whole or not at all, so one event that has no other copies speaks for it. */
  void add(UnknownCopies unknown) {
    copies.addAndGet(unknown.serials().length);
    GeneratedEvent draw = new GeneratedEvent(seen.traffic());
    OptionalLong witness =
        unknown.together()
            ? Arrays.stream(unknown.serials())
                .filter(serial -> !draw.at(serial).isResent())
                .findFirst()
            : OptionalLong.empty();
    for (long serial : witness.isPresent() ? witness.stream().toArray() : unknown.serials()) {
      unanswered.incrementAndGet();
      waiting.add(
          new LookUp(
              seen.plan().dueMicros(draw.at(serial).tick()) + Micros.SECOND,
              serial,
              witness.isPresent()));
    }
  }

  /** Asks what can be answered for good by now. Returns whether no doubt is left. */
  boolean pursue(long finalBeforeMicros) {
    while (!waiting.isEmpty()
        && waiting.peek().afterMicros < finalBeforeMicros
        && room.tryAcquire()) {
      ask(waiting.remove(), finalBeforeMicros);
    }
    return unanswered() == 0;
  }

  long unanswered() {
    return unanswered.get();
  }

  long copies() {
    return copies.get();
  }

  private void ask(LookUp question, long finalBeforeMicros) {
    Event event = new GeneratedEvent(seen.traffic()).at(question.serial).toEvent();
    int partition = client.layout().partitionOf(event.key());
    client
        .ask(
            new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent()),
            Duration.ofSeconds(1))
        .whenComplete(
            (answer, failure) -> {
              room.release();
              if (failure == null && settles(question, event, answer)) {
                unanswered.decrementAndGet();
              } else {
                waiting.add(new LookUp(finalBeforeMicros, question.serial, question.forBatch));
              }
            });
  }

  /**
   * An event with its own stamp can't turn up behind the frontier. Any other is still being sent.
   */
  private boolean settles(LookUp question, Event sent, Answer answer) {
    if (!(answer instanceof Answer.Found found) || !found.isFinal()) {
      return answer instanceof Answer.NotFound && sent.stamp() != null;
    }
    if (seen.confirms(question.serial, found.event())) {
      CopyStamp copy = new CopyStamp(found.event().savedStamp(), CopyStamp.NO_NODE);
      GeneratedEvent event = new GeneratedEvent(seen.traffic()).at(question.serial);
      if (question.forBatch) {
        seen.receiptLog().savedBatch(event.node(), event.tick(), copy);
      } else {
        seen.receiptLog().savedSingle(question.serial, copy);
      }
    }
    return true;
  }
}
