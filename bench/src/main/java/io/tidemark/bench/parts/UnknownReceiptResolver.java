package io.tidemark.bench.parts;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Settles doubts by asking the cluster which copy counts. The answer joins the receipts in the
 * receipt log, where the earliest wins, so it can't explain away a saved copy that was lost. What
 * is still in doubt at the end is left to the merge.
 */
final class UnknownReceiptResolver {
  /** Each may search an owner's disk, and more at once only wait there. */
  private static final int MAX_OPEN_QUESTIONS = 64;

  private static final Duration WAIT = Duration.ofSeconds(30);

  /** It is asked once windows are final beyond {@code afterMicros}. */
  private record LookUp(long afterMicros, long serial) {}

  private final TidemarkClient client;
  private final Observations seen;
  private final PriorityBlockingQueue<LookUp> waiting =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(LookUp::afterMicros));
  private final AtomicInteger openQuestions = new AtomicInteger();
  private final Set<Long> unanswered = ConcurrentHashMap.newKeySet();
  private final AtomicLong copies = new AtomicLong();
  private final AtomicLong finalBeforeMicros = new AtomicLong();

  UnknownReceiptResolver(TidemarkClient client, Observations seen) {
    this.client = client;
    this.seen = seen;
  }

  /** A node may have refused some events of a batch, so none speaks for the others. */
  void add(UnknownCopies unknown) {
    copies.addAndGet(unknown.serials().length);
    for (long serial : unknown.serials()) {
      if (unanswered.add(serial)) {
        // Look-ups during the load would delay what is being timed.
        waiting.add(new LookUp(seen.plan().endMicros(), serial));
      }
    }
  }

  /** Asks what can be answered for good by now. Returns whether no doubt is left. */
  boolean pursue(long newFinalBeforeMicros) {
    finalBeforeMicros.set(newFinalBeforeMicros);
    askWhatIsDue();
    return unanswered.isEmpty();
  }

  /** The serial numbers of the events that are still in doubt. */
  long[] unanswered() {
    return unanswered.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  long copies() {
    return copies.get();
  }

  private synchronized void askWhatIsDue() {
    while (openQuestions.get() < MAX_OPEN_QUESTIONS
        && !waiting.isEmpty()
        && waiting.peek().afterMicros < finalBeforeMicros.get()) {
      openQuestions.incrementAndGet();
      ask(waiting.remove().serial);
    }
  }

  private void ask(long serial) {
    Event event = new GeneratedEvent(seen.traffic()).at(serial).toEvent();
    int partition = client.layout().partitionOf(event.key());
    client
        .ask(
            new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent()),
            WAIT)
        .whenCompleteAsync(
            (answer, failure) -> {
              if (failure == null && settles(serial, event, answer)) {
                unanswered.remove(serial);
              } else {
                waiting.add(new LookUp(finalBeforeMicros.get(), serial));
              }
              openQuestions.decrementAndGet();
              askWhatIsDue();
            });
  }

  /**
   * An event with its own stamp can't turn up behind the frontier, nor any after a final answer.
   */
  private boolean settles(long serial, Event sent, Answer answer) {
    if (!(answer instanceof Answer.Found found) || !found.isFinal()) {
      return answer instanceof Answer.NotFound absent && (absent.isFinal() || sent.stamp() != null);
    }
    if (seen.confirms(serial, found.event())) {
      seen.receiptLog()
          .savedSingle(serial, new CopyStamp(found.event().savedStamp(), CopyStamp.NO_NODE));
    }
    return true;
  }
}
