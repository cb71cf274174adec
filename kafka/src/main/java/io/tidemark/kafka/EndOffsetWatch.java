package io.tidemark.kafka;

import io.tidemark.kafka.KafkaOffsets.Brokers;
import io.tidemark.kafka.KafkaOffsets.End;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells {@link StreamProgress} up to when the partitions have been read. It keeps asking where they
 * end. Once the consumer has passed those offsets, all that is still to come was appended after the
 * question. Polls can't show that: an idle partition's look like those of one that is paused, waits
 * for its turn, or has no broker.
 *
 * <p>While Kafka is in trouble, producers keep their records, and each delivers them in its own
 * time afterwards. So a question counts only if Kafka had been seen working for a while before it.
 */
final class EndOffsetWatch {
  private static final Logger LOG = LoggerFactory.getLogger(EndOffsetWatch.class);
  static final long PERIOD_MICROS = 100 * Micros.MILLI;
  static final long OVERDUE_MICROS = Micros.SECOND;

  /** The time that producers get to deliver what they kept. */
  private static final long RECONNECT_MICROS = 4 * Micros.SECOND;

  private static final int MAX_UNREACHED = 100;

  private record Reply(Map<TopicPartition, End> ends, Brokers brokers) {}

  private record Question(long atMicros, CompletableFuture<Reply> reply) {}

  private final KafkaOffsets offsets;
  private final LostBrokers lostBrokers;
  private final StreamProgress<TopicPartition> progress;
  private final Function<Set<TopicPartition>, CompletableFuture<Void>> requireHolds;

  /** Answered, oldest first. */
  private final Deque<Question> unreached = new ArrayDeque<>();

  private @Nullable Question open;
  private boolean failing;
  private boolean hasNewAnswer;

  /** Those of the last answer. */
  private Map<TopicPartition, Integer> leaderEpochs = Map.of();

  /** Earlier questions don't count. Never, from an interruption until the next answer. */
  private long countsFromMicros = Micros.NEVER;

  /** {@code requireHolds} fails unless each of the partitions that it is given has a hold. */
  EndOffsetWatch(
      KafkaOffsets offsets,
      StreamProgress<TopicPartition> progress,
      Function<Set<TopicPartition>, CompletableFuture<Void>> requireHolds) {
    this.requireHolds = requireHolds;
    this.offsets = offsets;
    this.lostBrokers = new LostBrokers(offsets);
    this.progress = progress;
  }

  /** Call it only when every record that has been polled is dealt with. */
  void advance(Set<TopicPartition> assigned, long nowMicros) {
    keepAsking(assigned, nowMicros);
    if (!hasNewAnswer) {
      return;
    }
    hasNewAnswer = false;
    // The newest may be reached first, if a log has been cut back.
    if (!unreached.isEmpty() && reportIfReached(unreached.getLast(), assigned)) {
      unreached.clear();
    }
    while (!unreached.isEmpty() && reportIfReached(unreached.getFirst(), assigned)) {
      unreached.removeFirst();
    }
  }

  /** Watches Kafka while polled records wait, and reports no progress. */
  void keepAsking(Set<TopicPartition> assigned, long nowMicros) {
    if (open == null) {
      interrupted();
    } else {
      long ageMicros = Math.abs(nowMicros - open.atMicros());
      // An old answer means that the task was held up, and may have missed an outage.
      if (ageMicros > (open.reply().isDone() ? RECONNECT_MICROS : OVERDUE_MICROS)) {
        interrupted();
      }
      if (!open.reply().isDone() || ageMicros < PERIOD_MICROS) {
        return;
      }
      takeAnswer(open, nowMicros);
      hasNewAnswer = true;
    }
    open = new Question(nowMicros, ask(Set.copyOf(assigned)));
  }

  private CompletableFuture<Reply> ask(Set<TopicPartition> partitions) {
    return offsets
        .ends(partitions)
        .thenCombine(offsets.brokers(), Reply::new)
        .thenCompose(reply -> requireHolds.apply(offsets.subscribed()).thenApply(held -> reply));
  }

  private void takeAnswer(Question question, long nowMicros) {
    Reply reply;
    try {
      reply = question.reply().join();
    } catch (CompletionException e) {
      if (!failing) {
        LOG.warn(
            "The holds stay where they are, and finals wait, until every broker answers, every partition has a hold, and Kafka says where it ends. {}",
            String.valueOf(e.getCause()));
      }
      failing = true;
      interrupted();
      return;
    }
    failing = false;
    Map<TopicPartition, Integer> epochs = new HashMap<>();
    reply.ends().forEach((partition, end) -> epochs.put(partition, end.leaderEpoch()));
    progress.allowForResendsUntil(
        lostBrokers.resendsUntilMicros(reply.brokers(), epochs, nowMicros));
    if (!epochs.equals(leaderEpochs)) {
      // A new leader, which producers have yet to find, or a partition that was not watched.
      leaderEpochs = epochs;
      interrupted();
    }
    if (countsFromMicros == Micros.NEVER) {
      countsFromMicros = nowMicros + RECONNECT_MICROS;
    }
    if (question.atMicros() < countsFromMicros) {
      return;
    }
    if (unreached.size() == MAX_UNREACHED) {
      unreached.removeLast();
    }
    unreached.add(question);
  }

  private void interrupted() {
    countsFromMicros = Micros.NEVER;
    progress.interrupted();
  }

  private boolean reportIfReached(Question question, Set<TopicPartition> assigned) {
    Map<TopicPartition, End> ends = question.reply().join().ends();
    boolean reached =
        ends.entrySet().stream()
            .filter(end -> assigned.contains(end.getKey()))
            .allMatch(
                end ->
                    end.getValue().offset() >= 0
                        && offsets.position(end.getKey()) >= end.getValue().offset());
    if (reached) {
      ends.keySet().forEach(partition -> progress.readUntil(partition, question.atMicros()));
      progress.allAssignedAt(question.atMicros());
    }
    return reached;
  }
}
