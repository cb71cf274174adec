package io.tidemark.connect;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.connect.KafkaOffsets.End;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds where partitions end. What Kafka calls the latest offset is the high watermark, and that
 * also stands still while records are on their way: if a replica that counts as in sync does not
 * copy them, or if so few are in sync that the leader refuses them. Then this gives no answer.
 */
final class PartitionEnds {
  private static final long ASK_AGAIN_MS = 20;

  /** The first version of the request whose answer has the leader's epoch. */
  private static final short LIST_OFFSETS_VERSION = 4;

  private final BrokerCalls calls;

  PartitionEnds(BrokerCalls calls) {
    this.calls = calls;
  }

  /** The high watermarks, once they have passed all that the leaders had when they were asked. */
  CompletableFuture<Map<TopicPartition, End>> find(Admin admin, Set<TopicPartition> partitions) {
    List<String> topics = partitions.stream().map(TopicPartition::topic).distinct().toList();
    return admin
        .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(BrokerCalls.TIMEOUT_MS))
        .allTopicNames()
        .toCompletionStage()
        .toCompletableFuture()
        .thenCompose(described -> logEnds(admin, partitions, described))
        .thenCompose(logEnds -> awaitReplicated(admin, logEnds, MovingHold.monotonicMicros()));
  }

  private CompletableFuture<Map<TopicPartition, End>> logEnds(
      Admin admin, Set<TopicPartition> partitions, Map<String, TopicDescription> topics) {
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    Map<Integer, List<TopicPartition>> byLeader = new HashMap<>();
    for (TopicPartition partition : partitions) {
      TopicPartitionInfo info =
          requireNonNull(topics.get(partition.topic())).partitions().stream()
              .filter(one -> one.partition() == partition.partition())
              .filter(one -> one.leader() != null && one.leader().id() >= 0)
              .findAny()
              .orElseThrow(() -> new KafkaException(partition + " has no leader."));
      byLeader.computeIfAbsent(info.leader().id(), any -> new ArrayList<>()).add(partition);
    }
    Map<TopicPartition, End> logEnds = new ConcurrentHashMap<>();
    byLeader.forEach(
        (leader, led) -> {
          steps.add(requireWritable(admin, leader, led));
          steps.add(askLeader(admin, leader, led).thenAccept(logEnds::putAll));
        });
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> logEnds);
  }

  /** The leader itself is asked: another broker may be cut off, and out of date. */
  private CompletableFuture<Void> requireWritable(
      Admin admin, int leader, List<TopicPartition> led) {
    List<String> topics = led.stream().map(TopicPartition::topic).distinct().toList();
    return calls
        .send(admin, leader, new MetadataRequest.Builder(topics, false))
        .thenCompose(
            response -> {
              Map<String, Integer> fewestInSync = new HashMap<>();
              for (var topic : ((MetadataResponse) response).topicMetadata()) {
                for (var one : topic.partitionMetadata()) {
                  if (!led.contains(one.topicPartition)) {
                    continue;
                  }
                  if (one.leaderId.orElse(-1) != leader) {
                    throw new KafkaException(
                        "The brokers disagree on who leads " + one.topicPartition + ".");
                  }
                  if (one.inSyncReplicaIds.size() < one.replicaIds.size()) {
                    fewestInSync.merge(topic.topic(), one.inSyncReplicaIds.size(), Math::min);
                  }
                }
              }
              return CompletableFuture.allOf(
                  fewestInSync.entrySet().stream()
                      .map(each -> requireEnough(admin, each.getKey(), each.getValue()))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }

  private CompletableFuture<Void> requireEnough(Admin admin, String topic, int inSync) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var options = new DescribeConfigsOptions().timeoutMs(BrokerCalls.TIMEOUT_MS);
    return requireNonNull(admin.describeConfigs(List.of(resource), options).values().get(resource))
        .toCompletionStage()
        .toCompletableFuture()
        .handle(
            (settings, failure) -> {
              if (failure != null) {
                throw new KafkaException(
                    "A replica of %s is out of sync. To see whether enough are left, the sink needs the right DescribeConfigs on that topic. %s"
                        .formatted(topic, failure));
              }
              String needed = settings.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG).value();
              if (inSync < Integer.parseInt(needed)) {
                throw new KafkaException(
                    "A partition of %s has %d replicas in sync, and takes records only with %s."
                        .formatted(topic, inSync, needed));
              }
              return null;
            });
  }

  /** A consumer is told the high watermark, but a debugging tool the end of the log. */
  private CompletableFuture<Map<TopicPartition, End>> askLeader(
      Admin admin, int leader, List<TopicPartition> partitions) {
    Map<TopicPartition, ListOffsetsPartition> wanted = new HashMap<>();
    for (TopicPartition each : partitions) {
      wanted.put(
          each,
          new ListOffsetsPartition()
              .setPartitionIndex(each.partition())
              .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
    }
    var request =
        ListOffsetsRequest.Builder.forReplica(
                LIST_OFFSETS_VERSION, ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(wanted));
    return calls
        .send(admin, leader, request)
        .thenApply(response -> offsetsIn((ListOffsetsResponse) response));
  }

  private static Map<TopicPartition, End> offsetsIn(ListOffsetsResponse response) {
    Map<TopicPartition, End> offsets = new HashMap<>();
    for (var topic : response.topics()) {
      for (var one : topic.partitions()) {
        Errors.forCode(one.errorCode()).maybeThrow();
        offsets.put(
            new TopicPartition(topic.name(), one.partitionIndex()),
            new End(one.offset(), one.leaderEpoch()));
      }
    }
    return offsets;
  }

  private CompletableFuture<Map<TopicPartition, End>> awaitReplicated(
      Admin admin, Map<TopicPartition, End> logEnds, long sinceMicros) {
    return highWatermarks(admin, logEnds.keySet())
        .thenCompose(
            ends -> {
              List<TopicPartition> behind =
                  logEnds.entrySet().stream()
                      .filter(
                          log -> !covers(requireNonNull(ends.get(log.getKey())), log.getValue()))
                      .map(Map.Entry::getKey)
                      .toList();
              if (behind.isEmpty()) {
                return CompletableFuture.completedFuture(ends);
              }
              if (MovingHold.monotonicMicros() - sinceMicros > EndOffsetWatch.OVERDUE_MICROS) {
                throw new KafkaException(
                    "Records of %s wait for a replica that does not copy them, or its leader has changed."
                        .formatted(behind));
              }
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, ASK_AGAIN_MS, MILLISECONDS)
                  .thenCompose(due -> awaitReplicated(admin, logEnds, sinceMicros));
            });
  }

  private static boolean covers(End highWatermark, End log) {
    return highWatermark.leaderEpoch() == log.leaderEpoch()
        && highWatermark.offset() >= log.offset();
  }

  /** Beyond open transactions too: their records are still to be read. */
  private CompletableFuture<Map<TopicPartition, End>> highWatermarks(
      Admin admin, Set<TopicPartition> partitions) {
    return admin
        .listOffsets(
            partitions.stream().collect(Collectors.toMap(each -> each, any -> OffsetSpec.latest())),
            new ListOffsetsOptions().timeoutMs(BrokerCalls.TIMEOUT_MS))
        .all()
        .toCompletionStage()
        .thenApply(
            ends ->
                ends.entrySet().stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, end -> endOf(end.getValue()))))
        .toCompletableFuture();
  }

  private static End endOf(ListOffsetsResultInfo answer) {
    return new End(answer.offset(), answer.leaderEpoch().orElse(-1));
  }
}
