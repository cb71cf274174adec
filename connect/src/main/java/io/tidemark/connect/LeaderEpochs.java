package io.tidemark.connect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * Finds partitions' latest leader epochs. Any one broker may be cut off from the controller, and
 * not know them. But a new leader knows its own, so each replica that could be elected is asked.
 */
final class LeaderEpochs {
  private final BrokerCalls calls;

  LeaderEpochs(BrokerCalls calls) {
    this.calls = calls;
  }

  /** It fails unless all of those replicas answer. */
  CompletableFuture<Map<TopicPartition, Integer>> latest(
      Admin admin, Set<TopicPartition> partitions) {
    List<String> topics = partitions.stream().map(TopicPartition::topic).distinct().toList();
    return admin
        .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(BrokerCalls.TIMEOUT_MS))
        .allTopicNames()
        .toCompletionStage()
        .toCompletableFuture()
        .thenApply(described -> electable(described, partitions))
        .thenCompose(
            brokers ->
                askAll(admin, brokers, topics).thenApply(all -> latest(partitions, brokers, all)));
  }

  /** Those in sync, and those that Kafka keeps eligible while too few are. */
  private static Set<Integer> electable(
      Map<String, TopicDescription> topics, Set<TopicPartition> partitions) {
    return topics.values().stream()
        .flatMap(
            topic ->
                topic.partitions().stream()
                    .filter(
                        one ->
                            partitions.contains(new TopicPartition(topic.name(), one.partition()))))
        .flatMap(one -> Stream.of(one.isr(), one.elr()))
        .flatMap(nodes -> nodes == null ? Stream.empty() : nodes.stream())
        .map(Node::id)
        .collect(Collectors.toSet());
  }

  private static Map<TopicPartition, Integer> latest(
      Set<TopicPartition> partitions, Set<Integer> asked, List<PartitionMetadata> answers) {
    Map<TopicPartition, Integer> epochs = new HashMap<>();
    for (PartitionMetadata answer : answers) {
      if (partitions.contains(answer.topicPartition)) {
        // The broker that said whom to ask may have been out of date too.
        if (!asked.containsAll(answer.inSyncReplicaIds)) {
          throw new KafkaException(
              "The brokers disagree on which are in sync for " + answer.topicPartition + ".");
        }
        epochs.merge(answer.topicPartition, answer.leaderEpoch.orElse(-1), Math::max);
      }
    }
    return epochs;
  }

  private CompletableFuture<List<PartitionMetadata>> askAll(
      Admin admin, Set<Integer> brokers, List<String> topics) {
    var answers = brokers.stream().map(broker -> ask(admin, broker, topics)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                answers.stream()
                    .flatMap(answer -> answer.join().topicMetadata().stream())
                    .flatMap(topic -> topic.partitionMetadata().stream())
                    .toList());
  }

  private CompletableFuture<MetadataResponse> ask(Admin admin, int broker, List<String> topics) {
    return calls
        .send(admin, broker, new MetadataRequest.Builder(topics, false))
        .thenApply(MetadataResponse.class::cast);
  }
}
