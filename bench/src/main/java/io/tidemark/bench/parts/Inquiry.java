package io.tidemark.bench.parts;

import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Doubt;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.Draw;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Settles doubts by asking the cluster which copy counts. The answer joins the receipts in the
 * ledger, where the earliest wins, so it can't explain away a saved copy that was lost.
 */
final class Inquiry {
  private static final int MOST_OPEN_QUESTIONS = 1024;

  /** It is asked once windows are final beyond {@code after}. */
  private record Question(long after, long serial, boolean forBatch) {}

  private final TidemarkClient client;
  private final Observations seen;
  private final PriorityBlockingQueue<Question> waiting =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Question::after));
  private final Semaphore room = new Semaphore(MOST_OPEN_QUESTIONS);
  private final AtomicLong unanswered = new AtomicLong();
  private final AtomicLong copies = new AtomicLong();

  Inquiry(TidemarkClient client, Observations seen) {
    this.client = client;
    this.seen = seen;
  }

  /** A batch is saved whole or not at all, so one event that has no other copies speaks for it. */
  void add(Doubt doubt) {
    copies.addAndGet(doubt.serials().length);
    Draw draw = new Draw(seen.traffic());
    OptionalLong witness =
        doubt.together()
            ? Arrays.stream(doubt.serials())
                .filter(serial -> !draw.at(serial).isResent())
                .findFirst()
            : OptionalLong.empty();
    for (long serial : witness.isPresent() ? witness.stream().toArray() : doubt.serials()) {
      unanswered.incrementAndGet();
      waiting.add(
          new Question(
              seen.plan().due(draw.at(serial).tick()) + Micros.SECOND,
              serial,
              witness.isPresent()));
    }
  }

  /** Asks what can be answered for good by now. Returns whether no doubt is left. */
  boolean pursue(long finalBefore) {
    while (!waiting.isEmpty() && waiting.peek().after < finalBefore && room.tryAcquire()) {
      ask(waiting.remove(), finalBefore);
    }
    return unanswered() == 0;
  }

  long unanswered() {
    return unanswered.get();
  }

  long copies() {
    return copies.get();
  }

  private void ask(Question question, long finalBefore) {
    Event event = new Draw(seen.traffic()).at(question.serial).toEvent();
    client
        .findEvent(event.key(), event.kind(), event.id(), event.sent(), Duration.ofSeconds(1))
        .whenComplete(
            (found, failure) -> {
              room.release();
              if (failure == null && settles(question, event, found)) {
                unanswered.decrementAndGet();
              } else {
                waiting.add(new Question(finalBefore, question.serial, question.forBatch));
              }
            });
  }

  /**
   * An event with its own stamp can't turn up behind the frontier. Any other is still being sent.
   */
  private boolean settles(Question question, Event sent, Optional<Answer.Found> found) {
    if (found.isEmpty() || !found.get().isFinal()) {
      return found.isEmpty() && sent.stamp() != null;
    }
    if (seen.confirms(question.serial, found.get().event())) {
      Copy copy = new Copy(found.get().event().stamp(), Copy.NO_NODE);
      Draw event = new Draw(seen.traffic()).at(question.serial);
      if (question.forBatch) {
        seen.ledger().savedBatch(event.node(), event.tick(), copy);
      } else {
        seen.ledger().savedSingle(question.serial, copy);
      }
    }
    return true;
  }
}
