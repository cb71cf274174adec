package io.tidemark.connect;

import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells {@link StreamProgress} up to when the partitions have been read. It keeps asking where they
 * end. Once the consumer has passed those offsets, all that is still to come was appended after the
 * question. Polls can't show that: an idle partition's look like those of one that is paused, waits
 * for its turn, or has no broker.
 */
final class EndOffsetWatch {
  private static final Logger LOG = LoggerFactory.getLogger(EndOffsetWatch.class);
  private static final long PERIOD_MICROS = 100 * Micros.MILLI;
  private static final long OVERDUE_MICROS = Micros.SECOND;
  private static final int MAX_UNREACHED = 100;

  private record Question(long atMicros, CompletableFuture<Map<TopicPartition, Long>> ends) {}

  private final KafkaOffsets offsets;
  private final StreamProgress<TopicPartition> progress;

  /** Answered, oldest first. */
  private final Deque<Question> unreached = new ArrayDeque<>();

  private @Nullable Question open;
  private boolean failing;

  EndOffsetWatch(KafkaOffsets offsets, StreamProgress<TopicPartition> progress) {
    this.offsets = offsets;
    this.progress = progress;
  }

  /** Call it only when every record that has been polled is dealt with. */
  void advance(Set<TopicPartition> assigned, long nowMicros) {
    if (open != null) {
      long ageMicros = Math.abs(nowMicros - open.atMicros());
      if (!open.ends().isDone() && ageMicros > OVERDUE_MICROS) {
        progress.interrupted();
      }
      if (!open.ends().isDone() || ageMicros < PERIOD_MICROS) {
        return;
      }
      takeAnswer(open);
    }
    // The newest may be reached first, if a log has been cut back.
    if (!unreached.isEmpty() && reportIfReached(unreached.getLast(), assigned)) {
      unreached.clear();
    }
    while (!unreached.isEmpty() && reportIfReached(unreached.getFirst(), assigned)) {
      unreached.removeFirst();
    }
    open = assigned.isEmpty() ? null : new Question(nowMicros, ask(Set.copyOf(assigned)));
  }

  /** A leader that is cut off from its controller goes on answering after it has been replaced. */
  private CompletableFuture<Map<TopicPartition, Long>> ask(Set<TopicPartition> partitions) {
    return offsets
        .ends(partitions)
        .thenCombine(offsets.latestLeaderEpochs(partitions), EndOffsetWatch::fromLatestLeaders);
  }

  private static Map<TopicPartition, Long> fromLatestLeaders(
      Map<TopicPartition, KafkaOffsets.End> ends, Map<TopicPartition, Integer> epochs) {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          Integer latest = epochs.get(partition);
          if (latest == null || latest != end.leaderEpoch()) {
            throw new IllegalStateException(
                "The leader of %s answered for epoch %d, but its replicas know of %s. If this lasts, a broker is cut off from its controller: stop it."
                    .formatted(partition, end.leaderEpoch(), latest));
          }
          endOffsets.put(partition, end.offset());
        });
    return endOffsets;
  }

  private void takeAnswer(Question question) {
    try {
      question.ends().join();
    } catch (CompletionException e) {
      if (!failing) {
        LOG.warn(
            "The holds stay where they are, and finals wait, until Kafka says where every partition ends. {}",
            String.valueOf(e.getCause()));
      }
      failing = true;
      progress.interrupted();
      return;
    }
    failing = false;
    if (unreached.size() == MAX_UNREACHED) {
      unreached.removeLast();
    }
    unreached.add(question);
  }

  private boolean reportIfReached(Question question, Set<TopicPartition> assigned) {
    Map<TopicPartition, Long> ends = question.ends().join();
    boolean reached =
        ends.entrySet().stream()
            .filter(end -> assigned.contains(end.getKey()))
            .allMatch(
                end -> end.getValue() >= 0 && offsets.position(end.getKey()) >= end.getValue());
    if (reached) {
      ends.keySet().forEach(partition -> progress.readUntil(partition, question.atMicros()));
    }
    return reached;
  }
}
