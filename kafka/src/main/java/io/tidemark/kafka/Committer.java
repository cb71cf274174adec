package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Commits offsets, and writes dead letters. One law keeps a record from having two letters, or from
 * counting once it has one: <b>a letter is written in the same transaction as the offset that
 * passes its record.</b> So a record that is delivered again has no letter.
 */
final class Committer {
  private static final long LETTER_PERIOD_MICROS = 100 * Micros.MILLI;
  private static final long TOPIC_PERIOD_MICROS = Micros.SECOND;

  /** Of one transaction, which must end well within its timeout. */
  static final int MAX_LETTERS = 5_000;

  private static final long MAX_LETTER_BYTES = 8 << 20;

  /** A topic was deleted and made again, and a record does not say from which one it came. */
  static final class TopicReplaced extends RetriableException {
    TopicReplaced(TopicPartition partition) {
      super("The topic of %s was made again, so it is read from its start.".formatted(partition));
    }
  }

  private final KafkaOffsets kafka;
  private final Bookmarks bookmarks;
  private final LateRecords late;
  private final boolean hasLetterTopic;
  private final Consumer<Set<TopicPartition>> startOver;
  private long lettersAtMicros = Micros.BEGINNING;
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
    commit(onTheirTopics(bookmarks.opened(), false), false, false);
  }

  /** Writes those that no undecided record comes before, some at a time. */
  void writeLetters() {
    if (MovingHold.monotonicMicros() - lettersAtMicros < LETTER_PERIOD_MICROS) {
      return;
    }
    lettersAtMicros = MovingHold.monotonicMicros();
    Set<TopicPartition> due = new HashSet<>();
    settled(late.withLetters())
        .forEach(
            (partition, offset) -> {
              for (DeadLetter first : late.lettersBefore(partition, offset)) {
                requireLetterTopic(first);
                due.add(partition);
                break;
              }
            });
    if (!due.isEmpty()) {
      boolean hasMore = commit(onTheirTopics(due, false), true, false);
      lettersAtMicros = hasMore ? Micros.BEGINNING : MovingHold.monotonicMicros();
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
    if (!partitions.isEmpty()) {
      commit(onTheirTopics(partitions, true), hasLetterTopic, true);
    }
  }

  /** Returns whether it has left out letters that it could have written. */
  private boolean commit(Set<TopicPartition> partitions, boolean withLetters, boolean isLast) {
    Map<TopicPartition, Long> offsets = settled(partitions);
    List<DeadLetter> letters = new ArrayList<>();
    long bytes = 0;
    boolean hasMore = false;
    for (var offset : offsets.entrySet()) {
      for (DeadLetter letter : late.lettersBefore(offset.getKey(), offset.getValue())) {
        if (!withLetters || letters.size() >= MAX_LETTERS || bytes >= MAX_LETTER_BYTES) {
          offset.setValue(letter.record().offset());
          hasMore = true;
          break;
        }
        letters.add(letter);
        bytes += letter.sizeBytes();
      }
    }
    try {
      bookmarks.commit(offsets, letters, isLast);
    } catch (ConnectException e) {
      if (!letters.isEmpty()) {
        // Only the committed offsets can tell whether those letters were written.
        startOver.accept(partitions);
      }
      throw e;
    }
    late.written(letters);
    return hasMore;
  }

  /** For each partition, the offset before which every record is saved or has a letter to write. */
  private Map<TopicPartition, Long> settled(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    partitions.forEach(partition -> offsets.put(partition, bookmarks.next(partition)));
    return offsets.isEmpty() ? offsets : late.limit(offsets);
  }
}
