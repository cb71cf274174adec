package io.tidemark.connect;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Where a task's partitions end, and how far its consumer has read them. */
interface KafkaOffsets {
  /** That of the Kafka cluster whose offsets these are. Null if no broker answers in time. */
  @Nullable String clusterId();

  /** Asks the partitions' leaders. It fails unless all of them answer. */
  CompletableFuture<Map<TopicPartition, Long>> ends(Set<TopicPartition> partitions);

  /** The first offset that no poll has passed yet, or -1 if that is not known. */
  long position(TopicPartition partition);

  default void close() {}
}
