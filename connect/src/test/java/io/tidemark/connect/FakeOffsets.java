package io.tidemark.connect;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A Kafka that keeps commits, and never says where a partition ends. */
class FakeOffsets implements KafkaOffsets {
  final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();

  @Override
  public String clusterId() {
    return "kafka";
  }

  @Override
  public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Map<TopicPartition, Integer>> latestLeaderEpochs(
      Set<TopicPartition> partitions) {
    return new CompletableFuture<>();
  }

  @Override
  public long position(TopicPartition partition) {
    return -1;
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return committed;
  }

  @Override
  public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    committed.putAll(offsets);
  }
}
