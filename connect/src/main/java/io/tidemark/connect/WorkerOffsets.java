package io.tidemark.connect;

import static io.tidemark.connect.BrokerCalls.TIMEOUT_MS;
import static io.tidemark.connect.WorkerFields.field;

import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The offsets of a task in a real worker. The ends come through a client of its own, since the
 * consumer would block the task while it asked.
 */
final class WorkerOffsets implements KafkaOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerOffsets.class);

  private static final long LOOK_AGAIN_MICROS = Micros.SECOND;

  private final Consumer<?, ?> consumer;

  /** The consumer's view of the topics. */
  private final Metadata metadata;

  private final Map<String, Object> settings;
  private final LeaderEpochs epochs;
  private final PartitionEnds ends;
  private final BrokerRollCall rollCall;
  private final GroupAssignment assignment;

  /** Null until it is needed, which without a hold it never is. */
  private @Nullable Admin admin;

  private long lookedAtMicros = Micros.BEGINNING;

  WorkerOffsets(Consumer<?, ?> consumer, Map<String, Object> settings, Map<String, ?> connector)
      throws ReflectiveOperationException {
    this.consumer = consumer;
    this.metadata = (Metadata) field(field(consumer, "delegate"), "metadata");
    var calls = new BrokerCalls();
    this.epochs = new LeaderEpochs(calls);
    this.rollCall = new BrokerRollCall(calls);
    this.ends = new PartitionEnds(calls);
    this.assignment = new GroupAssignment(connector);
    this.settings = new HashMap<>(settings);
    // Unlike a consumer, an admin client refuses one below request.timeout.ms. Each call has its
    // own.
    this.settings.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    // It gives a call to the least busy broker that it knows, and a frozen one always looks idle.
    this.settings.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, LOOK_AGAIN_MICROS / Micros.MILLI);
    this.settings.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, TIMEOUT_MS);
  }

  private Admin admin() {
    if (admin == null) {
      admin = Admin.create(settings);
    }
    return admin;
  }

  @Override
  public @Nullable String clusterId() {
    var described = admin().describeCluster(new DescribeClusterOptions().timeoutMs(TIMEOUT_MS));
    try {
      return described.clusterId().toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      LOG.warn(
          "The task waits for Kafka to give its cluster's id. {}", String.valueOf(e.getCause()));
      return null;
    }
  }

  @Override
  public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
    Admin asked = admin();
    return assignment
        .requireComplete(asked, consumer.groupMetadata().groupId())
        .thenCompose(complete -> ends.find(asked, partitions));
  }

  @Override
  public Set<TopicPartition> subscribed() {
    return assignment.confirmed();
  }

  @Override
  public CompletableFuture<Map<TopicPartition, Integer>> latestLeaderEpochs(
      Set<TopicPartition> partitions) {
    return epochs.latest(admin(), partitions);
  }

  @Override
  public CompletableFuture<Brokers> brokers() {
    return rollCall.take(admin());
  }

  @Override
  public Set<Integer> stoppedBrokers(Set<Integer> back, long withinMicros) {
    return rollCall.stopped(back, withinMicros);
  }

  @Override
  public Replicas replicas(TopicPartition partition) {
    PartitionInfo info = metadata.fetch().partition(partition);
    if (info == null) {
      return new Replicas(Set.of(), Set.of());
    }
    Set<Integer> all = Arrays.stream(info.replicas()).map(Node::id).collect(Collectors.toSet());
    Set<Integer> outOfSync = new HashSet<>(all);
    Arrays.stream(info.inSyncReplicas()).map(Node::id).forEach(outOfSync::remove);
    return new Replicas(all, outOfSync);
  }

  /** Only for the thread that calls {@code put}, which is the consumer's. */
  @Override
  public long position(TopicPartition partition) {
    try {
      return consumer.position(partition, Duration.ZERO);
    } catch (WakeupException forTheWorker) {
      consumer.wakeup();
      return -1;
    } catch (TimeoutException | IllegalStateException beingResetOrRevoked) {
      return -1;
    }
  }

  @Override
  public Set<TopicPartition> owned() {
    return consumer.assignment();
  }

  @Override
  public @Nullable TopicId topicId(TopicPartition partition) {
    Uuid id = metadata.topicIds().get(partition.topic());
    String cluster = metadata.fetch().clusterResource().clusterId();
    return id == null || cluster == null ? null : new TopicId(cluster, id.toString());
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return despiteWakeups(() -> consumer.committed(partitions, Duration.ofMillis(TIMEOUT_MS)));
  }

  @Override
  public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    despiteWakeups(
        () -> {
          consumer.commitSync(offsets, Duration.ofMillis(TIMEOUT_MS));
          return offsets;
        });
  }

  /** The worker wakes its consumer to pause or stop the task, whose last commit must still go. */
  private <T> T despiteWakeups(Supplier<T> call) {
    try {
      return call.get();
    } catch (WakeupException forTheWorker) {
      try {
        return despiteWakeups(call);
      } finally {
        consumer.wakeup();
      }
    }
  }

  @Override
  public Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
    List<String> topics = partitions.stream().map(TopicPartition::topic).distinct().toList();
    try {
      Set<TopicPartition> deleted = new HashSet<>(partitions);
      deleted.removeAll(GroupAssignment.partitionsOf(admin(), topics).join());
      return deleted;
    } catch (CompletionException noAnswer) {
      return Set.of();
    }
  }

  /** By itself the consumer looks every 5 minutes, and a connector can't change that. */
  @Override
  public void lookForNewPartitions() {
    long nowMicros = MovingHold.monotonicMicros();
    if (nowMicros - lookedAtMicros >= LOOK_AGAIN_MICROS) {
      lookedAtMicros = nowMicros;
      metadata.requestUpdate(true);
    }
  }

  @Override
  public void close() {
    rollCall.close();
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }
}
