package io.tidemark.connect;

import static io.tidemark.connect.BrokerCalls.TIMEOUT_MS;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether each partition of a sink's topics has been given to one of its tasks. Until then a
 * new partition has no hold, so those of the others must cover it.
 */
final class GroupAssignment {
  private final String topics;
  private final String regex;

  /** Those that were last seen to have a task each. While they stay, the group is not asked. */
  private volatile @Nullable Set<TopicPartition> confirmed;

  GroupAssignment(Map<String, ?> connector) {
    this.topics = Objects.toString(connector.get(SinkTask.TOPICS_CONFIG), "");
    this.regex = Objects.toString(connector.get(SinkTask.TOPICS_REGEX_CONFIG), "").trim();
  }

  /**
   * Fails while a partition has no task, and once more when it has got one, which has yet to place
   * its hold.
   */
  CompletableFuture<Void> requireComplete(Admin admin, String group) {
    return topicNames(admin)
        .thenCompose(names -> partitionsOf(admin, names))
        .thenCompose(
            all ->
                all.equals(confirmed)
                    ? CompletableFuture.<Void>completedFuture(null)
                    : assigned(admin, group).thenAccept(assigned -> confirm(all, assigned)));
  }

  Set<TopicPartition> confirmed() {
    return Objects.requireNonNullElse(confirmed, Set.of());
  }

  private void confirm(Set<TopicPartition> all, Set<TopicPartition> assigned) {
    Set<TopicPartition> added = new HashSet<>(all);
    added.removeAll(confirmed());
    if (!assigned.containsAll(added)) {
      added.removeAll(assigned);
      throw new KafkaException("No task reads " + added + " yet.");
    }
    boolean first = confirmed == null;
    confirmed = all;
    if (!first && !added.isEmpty()) {
      throw new KafkaException("A task has only just been given " + added + ".");
    }
  }

  private CompletableFuture<List<String>> topicNames(Admin admin) {
    if (regex.isEmpty()) {
      return CompletableFuture.completedFuture(
          Arrays.stream(topics.split(","))
              .map(String::trim)
              .filter(name -> !name.isEmpty())
              .toList());
    }
    return plain(admin.listTopics(new ListTopicsOptions().timeoutMs(TIMEOUT_MS)).names())
        .thenApply(all -> all.stream().filter(Pattern.compile(regex).asMatchPredicate()).toList());
  }

  static CompletableFuture<Set<TopicPartition>> partitionsOf(Admin admin, List<String> names) {
    Collection<KafkaFuture<TopicDescription>> topics =
        admin
            .describeTopics(names, new DescribeTopicsOptions().timeoutMs(TIMEOUT_MS))
            .topicNameValues()
            .values();
    List<CompletableFuture<List<TopicPartition>>> each =
        topics.stream().map(GroupAssignment::partitionsIfItExists).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> each.stream().flatMap(one -> one.join().stream()).collect(Collectors.toSet()));
  }

  private static CompletableFuture<List<TopicPartition>> partitionsIfItExists(
      KafkaFuture<TopicDescription> described) {
    return plain(described)
        .thenApply(
            topic ->
                topic.partitions().stream()
                    .map(one -> new TopicPartition(topic.name(), one.partition()))
                    .toList())
        .exceptionally(
            failure -> {
              if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
                return List.of();
              }
              throw new CompletionException(failure.getCause());
            });
  }

  private static CompletableFuture<Set<TopicPartition>> assigned(Admin admin, String group) {
    var options = new DescribeConsumerGroupsOptions().timeoutMs(TIMEOUT_MS);
    return plain(admin.describeConsumerGroups(List.of(group), options).all())
        .thenApply(
            groups ->
                requireNonNull(groups.get(group)).members().stream()
                    .flatMap(member -> member.assignment().topicPartitions().stream())
                    .collect(Collectors.toSet()));
  }

  private static <T> CompletableFuture<T> plain(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }
}
