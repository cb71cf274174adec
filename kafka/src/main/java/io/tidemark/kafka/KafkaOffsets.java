package io.tidemark.kafka;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Where a task's partitions end, how far its consumer has read them, and what it has committed.
 * Calls that wait throw a {@code KafkaException} if no answer comes in time.
 */
interface KafkaOffsets {
  /** {@code leaderEpoch} is that of the leader who gave the offset. It rises with each election. */
  record End(long offset, int leaderEpoch) {}

  /** The ids of the cluster's brokers. The controller has fenced those that are {@code absent}. */
  record Brokers(Set<Integer> answering, Set<Integer> absent) {}

  /** The ids of the brokers that have a partition. */
  record Replicas(Set<Integer> all, Set<Integer> outOfSync) {}

  /** That of the Kafka cluster whose offsets these are. Null if no broker answers in time. */
  @Nullable String clusterId();

  /**
   * Asks the partitions' leaders. It fails unless all of them answer, take records, and get those
   * replicated, or if a leader has changed since the last call.
   */
  CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions);

  /** All partitions of the intake's topics, as of the last answer of {@link #ends}. Any thread. */
  default Set<TopicPartition> subscribed() {
    return Set.of();
  }

  /** Of all topics whose names match, whether the intake reads them or not. For any thread. */
  CompletableFuture<Set<TopicPartition>> partitionsOf(Predicate<String> topics);

  /** Asks each broker that is not fenced. It fails unless all of them answer. */
  default CompletableFuture<Brokers> brokers() {
    return CompletableFuture.completedFuture(new Brokers(Set.of(), Set.of()));
  }

  /**
   * Those that have {@linkplain BrokerLink stopped}, and those among the ones that are {@code back}
   * that were stopped within that last span of time. It does not wait.
   */
  default Set<Integer> stoppedBrokers(Set<Integer> back, long withinMicros) {
    return Set.of();
  }

  /** As of the last answer of {@link #ends}. It does not wait. */
  default Replicas replicas(TopicPartition partition) {
    return new Replicas(Set.of(), Set.of());
  }

  /** The first offset that no poll has passed yet, or -1 if that is not known. */
  long position(TopicPartition partition);

  /**
   * If the log has lost records of that epoch since, the consumer goes back to where it was cut.
   */
  void seek(TopicPartition partition, long offset, Optional<Integer> leaderEpoch);

  /** No consumer has been given a record from these offsets on. Each comes from its own leader. */
  Map<TopicPartition, CompletableFuture<Long>> highWatermarks(Set<TopicPartition> partitions);

  /** Of those that exist. */
  CompletableFuture<Map<String, TopicId>> topicIds(Set<String> topics);

  /** The group's, where it has any, once no transaction can change them. */
  Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions);

  /** The same for the group that has the copies. */
  Map<TopicPartition, OffsetAndMetadata> copies(Set<TopicPartition> partitions);

  /** Kafka refuses it from a task that was thrown out of its group. */
  void commit(Map<TopicPartition, OffsetAndMetadata> offsets);

  void commitCopies(Map<TopicPartition, OffsetAndMetadata> offsets);

  /** It does not wait. The last such transaction must have been committed or aborted. */
  LetterTransaction writeLetters(List<DeadLetter> letters);

  /** Those of them that a broker says don't exist. None if no answer comes in time. */
  default Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
    return Set.of();
  }
}
