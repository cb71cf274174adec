package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Asks Kafka about its topics, without blocking the task. Any thread may use it. */
final class KafkaAdmin {
  /** Of each call to Kafka. */
  static final int TIMEOUT_MS = 5_000;

  private final Map<String, Object> settings;
  private final List<String> listed;
  private final Pattern topics;
  private volatile Admin client;
  private volatile @Nullable String clusterId;

  KafkaAdmin(IntakeOptions options) {
    settings = options.admin();
    settings.put("default.api.timeout.ms", TIMEOUT_MS);
    settings.put("request.timeout.ms", TIMEOUT_MS);
    // It gives a call to the least busy broker that it knows, and a frozen one always looks idle.
    settings.put("metadata.max.age.ms", 1_000);
    listed = options.getList(IntakeOptions.TOPICS);
    topics = options.topics();
    client = Admin.create(settings);
  }

  Admin client() {
    return client;
  }

  /** Goes on with a client that remembers no leader. Not for a thread that completes its calls. */
  void renew() {
    Admin old = client;
    client = Admin.create(settings);
    old.close(Duration.ZERO);
  }

  CompletableFuture<String> clusterId() {
    String known = clusterId;
    return known != null
        ? CompletableFuture.completedFuture(known)
        : plain(client.describeCluster().clusterId()).whenComplete((id, failure) -> clusterId = id);
  }

  CompletableFuture<Integer> countBrokers() {
    return plain(client.describeCluster().nodes()).thenApply(Collection::size);
  }

  CompletableFuture<Integer> countMembers(String group) {
    return plain(client.describeConsumerGroups(List.of(group)).all())
        .thenApply(groups -> requireNonNull(groups.get(group)).members().size());
  }

  /** It takes the right {@code DescribeConfigs}. */
  CompletableFuture<Long> numericSetting(String topic, String name) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return plain(client.describeConfigs(List.of(resource)).all())
        .thenApply(all -> Long.valueOf(requireNonNull(all.get(resource)).get(name).value()));
  }

  /** All that the intake is to read, and that exist. */
  CompletableFuture<Map<String, TopicDescription>> describeSubscribed() {
    return listed.isEmpty() ? describeMatching(topics.asMatchPredicate()) : describe(listed);
  }

  CompletableFuture<Map<String, TopicDescription>> describeMatching(Predicate<String> wanted) {
    return plain(client.listTopics().names())
        .thenCompose(all -> describe(all.stream().filter(wanted).toList()));
  }

  /** Leaves out those that don't exist. */
  CompletableFuture<Map<String, TopicDescription>> describe(Collection<String> names) {
    Map<String, TopicDescription> found = new ConcurrentHashMap<>();
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    CompletableFuture<?>[] calls =
        client.describeTopics(names).topicNameValues().values().stream()
            .map(
                described ->
                    plain(described)
                        .thenAccept(topic -> found.put(topic.name(), topic))
                        .exceptionally(KafkaAdmin::unlessUnknown))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).thenApply(done -> found);
  }

  private static @Nullable Void unlessUnknown(Throwable failure) {
    if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
      return null;
    }
    throw new CompletionException(requireNonNull(failure.getCause()));
  }

  CompletableFuture<Map<String, TopicId>> topicIds(Collection<String> names) {
    return describe(names)
        .thenCombine(
            clusterId(),
            (described, cluster) -> {
              Map<String, TopicId> ids = new HashMap<>();
              described.forEach(
                  (name, topic) -> ids.put(name, new TopicId(cluster, topic.topicId().toString())));
              return ids;
            });
  }

  Map<TopicPartition, CompletableFuture<Long>> highWatermarks(Set<TopicPartition> partitions) {
    Map<TopicPartition, CompletableFuture<Long>> ends = new HashMap<>();
    if (!partitions.isEmpty()) {
      var answers = listOffsets(partitions, OffsetSpec.latest());
      partitions.forEach(
          each ->
              ends.put(each, plain(answers.partitionResult(each)).thenApply(end -> end.offset())));
    }
    return ends;
  }

  ListOffsetsResult listOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
    return client.listOffsets(partitions.stream().collect(toMap(each -> each, any -> spec)));
  }

  static Map<TopicPartition, TopicPartitionInfo> partitionsOf(Map<String, TopicDescription> all) {
    Map<TopicPartition, TopicPartitionInfo> partitions = new HashMap<>();
    all.forEach(
        (name, topic) ->
            topic
                .partitions()
                .forEach(one -> partitions.put(new TopicPartition(name, one.partition()), one)));
    return partitions;
  }

  static <T> CompletableFuture<T> plain(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  void close() {
    client.close(Duration.ZERO);
  }
}
