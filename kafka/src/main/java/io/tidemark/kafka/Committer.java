package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits offsets, and writes dead letters. One law keeps a record from having two letters, or from
 * counting once it has one: <b>a letter is written in the same transaction as the offset that
 * passes its record.</b> So a record that is delivered again has no letter. While letters can't be
 * written, only those offsets wait.
 */
final class Committer {
  private static final Logger LOG = LoggerFactory.getLogger(Committer.class);

  private static final long LETTER_PERIOD_MICROS = 100 * Micros.MILLI;
  private static final long TOPIC_PERIOD_MICROS = Micros.SECOND;

  private static final long RETRY_MICROS = Micros.SECOND;

  /** Only an operator can help such a letter, and each try aborts those of other partitions. */
  private static final long RETRY_REFUSED_MICROS = 10 * Micros.SECOND;

  /** Of one transaction, which must end well within its timeout. */
  static final int MAX_LETTERS = 5_000;

  private static final long MAX_LETTER_BYTES = 8 << 20;

  /** A topic was deleted and made again, and a record does not say from which one it came. */
  static final class TopicReplaced extends RetriableException {
    TopicReplaced(TopicPartition partition) {
      super("The topic of %s was made again, so it is read from its start.".formatted(partition));
    }
  }

  /**
   * Letters, and the offsets that pass just their records.
   *
   * @param hasMore whether it leaves out some that are due
   */
  private record Shipment(
      List<DeadLetter> letters,
      Map<TopicPartition, Long> offsets,
      boolean hasMore,
      LetterTransaction transaction) {}

  private final KafkaOffsets kafka;
  private final Bookmarks bookmarks;
  private final LateRecords late;
  private final boolean hasLetterTopic;
  private final Consumer<Set<TopicPartition>> startOver;

  /** When each partition may try again whose letter Kafka has refused. */
  private final Map<TopicPartition, Long> refusedUntilMicros = new HashMap<>();

  private @Nullable Shipment shipment;
  private long nextLettersAtMicros = Micros.BEGINNING;
  private long askedAtMicros = Micros.BEGINNING;

  /** The open question for the topics' ids, and the partitions that were open when it was put. */
  private @Nullable CompletableFuture<Map<String, TopicId>> question;

  private Set<TopicPartition> askedFor = Set.of();

  /** {@code startOver} drops all that the task has of some partitions. */
  Committer(
      KafkaOffsets kafka,
      Bookmarks bookmarks,
      LateRecords late,
      boolean hasLetterTopic,
      Consumer<Set<TopicPartition>> startOver) {
    this.kafka = kafka;
    this.bookmarks = bookmarks;
    this.late = late;
    this.hasLetterTopic = hasLetterTopic;
    this.startOver = startOver;
  }

  /** Every polled record is dealt with. It notices within a second that a topic is replaced. */
  void caughtUp() {
    if (question != null && question.isDone()) {
      Map<String, TopicId> ids = question.exceptionally(unanswered -> Map.of()).join();
      question = null;
      if (askedFor.stream().anyMatch(partition -> isReplaced(partition, ids))) {
        onTheirTopics(bookmarks.opened(), false);
      }
    }
    long nowMicros = MovingHold.monotonicMicros();
    if (question == null && nowMicros - askedAtMicros >= TOPIC_PERIOD_MICROS) {
      askedAtMicros = nowMicros;
      askedFor = Set.copyOf(bookmarks.opened());
      question = kafka.topicIds(Bookmarks.topicsOf(askedFor));
      // Past the markers of transactions, which no poll gives.
      askedFor.forEach(partition -> bookmarks.advance(partition, kafka.position(partition)));
    }
  }

  private boolean isReplaced(TopicPartition partition, Map<String, TopicId> ids) {
    TopicId current = ids.get(partition.topic());
    return current != null
        && bookmarks.opened().contains(partition)
        && !bookmarks.isOn(partition, current);
  }

  /** Those whose topic still has its id. All their records so far have come from that one. */
  private Set<TopicPartition> onTheirTopics(Set<TopicPartition> partitions, boolean isLast) {
    Map<String, TopicId> ids;
    try {
      ids = kafka.topicIds(Bookmarks.topicsOf(partitions)).join();
    } catch (CompletionException e) {
      throw KafkaFailures.judge("Kafka has not given the ids of the topics.", e);
    }
    Set<TopicPartition> sound = new HashSet<>();
    for (TopicPartition partition : partitions) {
      if (bookmarks.isOn(partition, ids.get(partition.topic()))) {
        sound.add(partition);
      } else if (!isLast && isReplaced(partition, ids)) {
        throw new TopicReplaced(partition);
      }
    }
    return sound;
  }

  /** Commits up to each partition's first record that is refused. */
  void commit() {
    bookmarks.askAgain();
    bookmarks.commit(beforeLetters(onTheirTopics(bookmarks.opened(), false)), null, false);
  }

  /**
   * Writes those that no undecided record comes before, some at a time. It never waits for their
   * topic.
   */
  void writeLetters() {
    long nowMicros = MovingHold.monotonicMicros();
    if (shipment == null && nowMicros >= nextLettersAtMicros) {
      nextLettersAtMicros = nowMicros + LETTER_PERIOD_MICROS;
      refusedUntilMicros.values().removeIf(untilMicros -> untilMicros <= nowMicros);
      ship(late.withLetters());
    }
    if (shipment != null && shipment.transaction().written().isDone()) {
      finish(shipment, false);
    }
  }

  private void ship(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    List<DeadLetter> letters = new ArrayList<>();
    long bytes = 0;
    boolean hasMore = false;
    Map<TopicPartition, Long> settled = settled(partitions);
    settled.keySet().removeAll(refusedUntilMicros.keySet());
    for (var end : settled.entrySet()) {
      for (DeadLetter letter : late.lettersBefore(end.getKey(), end.getValue())) {
        requireLetterTopic(letter);
        if (letters.size() >= MAX_LETTERS || bytes >= MAX_LETTER_BYTES) {
          offsets.replace(end.getKey(), letter.record().offset());
          hasMore = true;
          break;
        }
        offsets.put(end.getKey(), end.getValue());
        letters.add(letter);
        bytes += letter.sizeBytes();
      }
    }
    if (!letters.isEmpty()) {
      shipment = new Shipment(letters, offsets, hasMore, kafka.writeLetters(letters));
    }
  }

  /** Commits it once Kafka has its letters, and otherwise leaves them for another try. */
  private void finish(Shipment sent, boolean isLast) {
    Set<TopicPartition> partitions = sent.offsets().keySet();
    boolean isCommitted = false;
    try {
      sent.transaction().written().join();
      if (onTheirTopics(partitions, isLast).equals(partitions)) {
        bookmarks.commit(sent.offsets(), sent.transaction(), false);
        isCommitted = true;
        late.written(sent.letters());
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof LetterTransaction.Refused refused) {
        refusedUntilMicros.put(
            refused.partition, MovingHold.monotonicMicros() + RETRY_REFUSED_MICROS);
      }
      LOG.error(
          "Dead letters wait, and so do the offsets of {}. Records go on counting. {}",
          partitions,
          IntakeTask.describe(requireNonNull(e.getCause())));
    } finally {
      shipment = null;
      long pauseMicros = !isCommitted ? RETRY_MICROS : sent.hasMore() ? 0 : LETTER_PERIOD_MICROS;
      nextLettersAtMicros = MovingHold.monotonicMicros() + pauseMicros;
      if (!isCommitted) {
        sent.transaction().abort();
        if (sent.transaction().mayHaveCommitted()) {
          // Only the committed offsets can tell whether those letters were written.
          startOver.accept(partitions);
        }
      }
    }
  }

  /** The letters before these are being written. */
  Map<TopicPartition, Long> offsetsOnTheirWay() {
    return shipment == null ? Map.of() : shipment.offsets();
  }

  /** The task has dropped records of those partitions, so no letter on its way may pass them. */
  void forget(Set<TopicPartition> partitions) {
    if (shipment != null && !Collections.disjoint(shipment.offsets().keySet(), partitions)) {
      shipment.transaction().abort();
      shipment = null;
    }
  }

  private void requireLetterTopic(DeadLetter letter) {
    if (!hasLetterTopic) {
      throw new ConnectException(
          "Tidemark refused offset %d of %s: %s To go on past refusals, set %s."
              .formatted(
                  letter.record().offset(),
                  letter.partition(),
                  letter.reason(),
                  IntakeOptions.LETTER_TOPIC));
    }
  }

  /** For partitions of which the task sends no more. */
  void commitLast(Set<TopicPartition> partitions) {
    if (partitions.isEmpty()) {
      return;
    }
    if (hasLetterTopic && !Collections.disjoint(late.withLetters(), partitions)) {
      var deadline =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, KafkaAdmin.TIMEOUT_MS, TimeUnit.MILLISECONDS);
      if (finishBefore(deadline)) {
        ship(partitions);
        finishBefore(deadline);
      }
    }
    Set<TopicPartition> open = new HashSet<>(partitions);
    open.retainAll(bookmarks.opened());
    bookmarks.commit(beforeLetters(onTheirTopics(open, true)), null, true);
  }

  /** Returns whether no shipment is on its way any more. */
  private boolean finishBefore(CompletableFuture<Boolean> deadline) {
    if (shipment != null) {
      var answered = shipment.transaction().written().handle((done, failure) -> true);
      if (answered.applyToEither(deadline, isAnswered -> isAnswered).join()) {
        finish(shipment, true);
      }
    }
    return shipment == null;
  }

  private Map<TopicPartition, Long> beforeLetters(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> offsets = settled(partitions);
    offsets.replaceAll(
        (partition, end) -> {
          Iterator<DeadLetter> due = late.lettersBefore(partition, end).iterator();
          return due.hasNext() ? due.next().record().offset() : end;
        });
    return offsets;
  }

  /** For each partition, the offset before which every record is saved or has a letter to write. */
  private Map<TopicPartition, Long> settled(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    partitions.forEach(partition -> offsets.put(partition, bookmarks.next(partition)));
    return offsets.isEmpty() ? offsets : late.limit(offsets);
  }
}
