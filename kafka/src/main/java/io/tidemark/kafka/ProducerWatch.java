package io.tidemark.kafka;

import static io.tidemark.kafka.KafkaAdmin.plain;
import static java.util.stream.Collectors.toSet;

import io.tidemark.kafka.KafkaOffsets.End;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.common.TopicPartition;

/**
 * Notices records beyond a high watermark by their producers. A leader notes an idempotent
 * producer's sequence number as it appends, so one that is new while the high watermark stands
 * belongs to a record that is not replicated. An answer can be long, so few partitions are asked.
 */
final class ProducerWatch {
  private record Written(long producer, int epoch, int sequence) {}

  private record Seen(End end, Set<Written> written, boolean hasGrown) {}

  private final KafkaAdmin admin;
  private final Map<TopicPartition, Seen> seen = new ConcurrentHashMap<>();

  ProducerWatch(KafkaAdmin admin) {
    this.admin = admin;
  }

  /**
   * Those that have records beyond their ends.
   *
   * @param ends of all partitions that stand still
   * @param asked those among them to ask about. A leader that does not say shows no record
   */
  CompletableFuture<Set<TopicPartition>> withRecordsBeyond(
      Map<TopicPartition, End> ends, Set<TopicPartition> asked) {
    seen.entrySet().removeIf(each -> !each.getValue().end().equals(ends.get(each.getKey())));
    if (asked.isEmpty()) {
      return CompletableFuture.completedFuture(grown());
    }
    var answers = admin.client().describeProducers(asked);
    return CompletableFuture.allOf(
            ends.entrySet().stream()
                .filter(end -> asked.contains(end.getKey()))
                .map(
                    end ->
                        plain(answers.partitionResult(end.getKey()))
                            .thenAccept(state -> note(end.getKey(), end.getValue(), state)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((all, unanswered) -> grown());
  }

  private void note(TopicPartition partition, End end, PartitionProducerState state) {
    Set<Written> written =
        state.activeProducers().stream()
            .map(one -> new Written(one.producerId(), one.producerEpoch(), one.lastSequence()))
            .collect(toSet());
    Seen before = seen.get(partition);
    boolean hasGrown =
        before != null && (before.hasGrown() || !before.written().containsAll(written));
    seen.put(partition, new Seen(end, written, hasGrown));
  }

  private Set<TopicPartition> grown() {
    return seen.entrySet().stream()
        .filter(each -> each.getValue().hasGrown())
        .map(Map.Entry::getKey)
        .collect(toSet());
  }
}
