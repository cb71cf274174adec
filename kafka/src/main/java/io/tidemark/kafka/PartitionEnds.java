package io.tidemark.kafka;

import static io.tidemark.kafka.KafkaAdmin.plain;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import io.tidemark.kafka.KafkaOffsets.End;
import io.tidemark.kafka.KafkaOffsets.Replicas;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Finds where partitions end. What Kafka calls the latest offset is the high watermark, and that
 * also stands still while records are on their way: if a replica that counts as in sync does not
 * copy them, if so few are in sync that the leader refuses them, or if they go to a new leader.
 * Then this gives no answer. It takes one question at a time.
 */
final class PartitionEnds {
  private static final long ASK_AGAIN_MS = 20;

  private record Leader(Uuid topic, int broker) {}

  /** A high watermark, and when it was first seen. */
  private record Standing(End end, long sinceMicros) {}

  private final KafkaAdmin admin;
  private final LogEnds logEnds;
  private final Map<TopicPartition, Leader> leaders = new ConcurrentHashMap<>();
  private final Map<TopicPartition, Standing> standing = new ConcurrentHashMap<>();
  private volatile Map<TopicPartition, TopicPartitionInfo> all = Map.of();
  private volatile boolean hasNewLeader;

  PartitionEnds(KafkaAdmin admin, LogEnds logEnds) {
    this.admin = admin;
    this.logEnds = logEnds;
  }

  /** See {@link KafkaOffsets#subscribed}. */
  Set<TopicPartition> subscribed() {
    return all.keySet();
  }

  Replicas replicas(TopicPartition partition) {
    TopicPartitionInfo info = all.get(partition);
    if (info == null) {
      return new Replicas(Set.of(), Set.of());
    }
    Set<Integer> outOfSync = new HashSet<>(idsOf(info.replicas()));
    outOfSync.removeAll(idsOf(info.isr()));
    return new Replicas(idsOf(info.replicas()), outOfSync);
  }

  private static Set<Integer> idsOf(List<Node> brokers) {
    return brokers.stream().map(Node::id).collect(toSet());
  }

  CompletableFuture<Map<TopicPartition, End>> find(Set<TopicPartition> partitions) {
    if (hasNewLeader) {
      // A client keeps to a leader for as long as that answers, and one that is cut off from its
      // controller goes on answering after it has been replaced.
      hasNewLeader = false;
      admin.renew();
    }
    long askedAtMicros = MovingHold.monotonicMicros();
    return admin
        .describeSubscribed()
        .thenCompose(topics -> requireWritable(topics, partitions))
        .thenCompose(writable -> awaitReplicated(partitions, askedAtMicros));
  }

  /** Any broker may describe the topics, so one that is out of date is soon contradicted. */
  private CompletableFuture<Void> requireWritable(
      Map<String, TopicDescription> topics, Set<TopicPartition> partitions) {
    Map<TopicPartition, TopicPartitionInfo> described = KafkaAdmin.partitionsOf(topics);
    all = described;
    standing.keySet().retainAll(partitions);
    Map<String, Integer> fewestInSync = new HashMap<>();
    for (TopicPartition partition : partitions) {
      TopicPartitionInfo info = described.get(partition);
      if (info == null || info.leader() == null || info.leader().id() < 0) {
        throw new KafkaException(partition + " has no leader.");
      }
      if (info.isr().size() < info.replicas().size()) {
        fewestInSync.merge(partition.topic(), info.isr().size(), Math::min);
      }
    }
    // All of them, since the client remembers the leaders of partitions that the task gets back.
    leaders.keySet().retainAll(described.keySet());
    described.forEach(
        (partition, info) -> {
          Uuid topic = requireNonNull(topics.get(partition.topic())).topicId();
          var leader = new Leader(topic, info.leader() == null ? -1 : info.leader().id());
          Leader before = leaders.put(partition, leader);
          if (before != null && !before.equals(leader)) {
            hasNewLeader = true;
          }
        });
    if (hasNewLeader) {
      throw new KafkaException(
          "A partition has another leader. If this lasts, a broker is cut off from its controller: stop it.");
    }
    return CompletableFuture.allOf(
        fewestInSync.entrySet().stream()
            .map(each -> requireEnough(each.getKey(), each.getValue()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> requireEnough(String topic, int inSync) {
    return admin
        .numericSetting(topic, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
        .handle(
            (needed, failure) -> {
              if (failure != null) {
                throw new KafkaException(
                    "A replica of %s is out of sync. To see whether enough are left, the intake needs the right DescribeConfigs on that topic. %s"
                        .formatted(topic, failure));
              }
              if (inSync < needed) {
                throw new KafkaException(
                    "A partition of %s has %d replicas in sync, and takes records only with %s."
                        .formatted(topic, inSync, needed));
              }
              return null;
            });
  }

  /** The high watermarks, beyond open transactions too: their records are still to be read. */
  private CompletableFuture<Map<TopicPartition, End>> awaitReplicated(
      Set<TopicPartition> partitions, long askedAtMicros) {
    return list(partitions, OffsetSpec.latest())
        .thenCompose(
            latest -> {
              Map<TopicPartition, End> ends = new HashMap<>();
              latest.forEach(
                  (each, end) ->
                      ends.put(each, new End(end.offset(), end.leaderEpoch().orElse(-1))));
              return withRecordsBeyond(standingStill(ends, askedAtMicros))
                  .thenCompose(
                      behind ->
                          behind.isEmpty()
                              ? CompletableFuture.completedFuture(ends)
                              : askAgain(partitions, askedAtMicros, behind));
            });
  }

  private CompletableFuture<Map<TopicPartition, End>> askAgain(
      Set<TopicPartition> partitions, long askedAtMicros, List<TopicPartition> behind) {
    if (MovingHold.monotonicMicros() - askedAtMicros > EndOffsetWatch.OVERDUE_MICROS) {
      throw new KafkaException(
          "Records of %s wait for a replica that does not copy them.".formatted(behind));
    }
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, ASK_AGAIN_MS, MILLISECONDS)
        .thenCompose(due -> awaitReplicated(partitions, askedAtMicros));
  }

  /** Those that have not moved since the last question. */
  private Map<TopicPartition, End> standingStill(
      Map<TopicPartition, End> ends, long askedAtMicros) {
    Map<TopicPartition, End> still = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          Standing before = standing.get(partition);
          if (before == null || !before.end().equals(end)) {
            standing.put(partition, new Standing(end, askedAtMicros));
          } else if (before.sinceMicros() != askedAtMicros && end.leaderEpoch() >= 0) {
            still.put(partition, end);
          }
        });
    return still;
  }

  private CompletableFuture<List<TopicPartition>> withRecordsBeyond(Map<TopicPartition, End> ends) {
    Map<Integer, Map<TopicPartition, Integer>> byLeader = new HashMap<>();
    ends.forEach(
        (partition, end) ->
            byLeader
                .computeIfAbsent(
                    requireNonNull(leaders.get(partition)).broker(), any -> new HashMap<>())
                .put(partition, end.leaderEpoch()));
    Map<TopicPartition, Long> found = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            byLeader.entrySet().stream()
                .map(
                    led ->
                        logEnds
                            .find(admin.client(), led.getKey(), led.getValue())
                            .thenAccept(found::putAll))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            answered ->
                found.entrySet().stream()
                    .filter(end -> end.getValue() > requireNonNull(ends.get(end.getKey())).offset())
                    .map(Map.Entry::getKey)
                    .toList());
  }

  private CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> list(
      Collection<TopicPartition> partitions, OffsetSpec spec) {
    return partitions.isEmpty()
        ? CompletableFuture.completedFuture(Map.of())
        : plain(admin.listOffsets(partitions, spec).all());
  }
}
