package io.tidemark.connect;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Where a task's partitions end, how far its consumer has read them, and what it has committed. */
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
   * replicated, and every partition of the sink's topics has been given to a task.
   */
  CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions);

  /** All partitions of the sink's topics, as of the last answer of {@link #ends}. Any thread. */
  default Set<TopicPartition> subscribed() {
    return Set.of();
  }

  /** Asks each replica that could be elected. It fails unless all of them answer. */
  CompletableFuture<Map<TopicPartition, Integer>> latestLeaderEpochs(
      Set<TopicPartition> partitions);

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

  /** As the consumer has last heard. It does not wait. */
  default Replicas replicas(TopicPartition partition) {
    return new Replicas(Set.of(), Set.of());
  }

  /** The first offset that no poll has passed yet, or -1 if that is not known. */
  long position(TopicPartition partition);

  /** The partitions that the consumer has, whether or not the worker has opened them. */
  default Set<TopicPartition> owned() {
    return Set.of();
  }

  /** Of the topic that the consumer fetches from now, if it knows one. It does not wait. */
  default @Nullable TopicId topicId(TopicPartition partition) {
    return null;
  }

  /** The group's, where it has any. Throws a {@code KafkaException} if no answer comes in time. */
  Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions);

  /** Returns once Kafka has them, or throws in the same way. */
  void commit(Map<TopicPartition, OffsetAndMetadata> offsets);

  /** Those of them that a broker says don't exist. None if no answer comes in time. */
  default Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
    return Set.of();
  }

  /** Has the consumer notice new partitions and topics soon. It is cheap, and does not wait. */
  default void lookForNewPartitions() {}

  default void close() {}
}
