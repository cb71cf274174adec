package io.tidemark.connect;

import static io.tidemark.connect.BrokerCalls.TIMEOUT_MS;
import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The offsets of a task in a real worker. Connect shows a task neither its consumer nor that one's
 * settings, so both are taken from the worker's private fields. The ends come through a client of
 * its own, since the consumer would block the task while it asked.
 */
final class WorkerOffsets implements KafkaOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerOffsets.class);

  private static final long LOOK_AGAIN_MICROS = Micros.SECOND;

  private final Consumer<?, ?> consumer;

  /** The consumer's view of the topics. */
  private final Metadata metadata;

  /** Whether its assignment changes only within a poll, together with the worker's callbacks. */
  private final boolean isClassic;

  private final Map<String, Object> settings;
  private final LeaderEpochs epochs;
  private final PartitionEnds ends;
  private final GroupAssignment assignment;

  /** Null until it is needed, which without a hold it never is. */
  private @Nullable Admin admin;

  private long lookedAtMicros = Micros.BEGINNING;

  WorkerOffsets(Consumer<?, ?> consumer, Map<String, Object> settings, Map<String, ?> connector)
      throws ReflectiveOperationException {
    this.consumer = consumer;
    Object delegate = field(consumer, "delegate");
    this.metadata = (Metadata) field(delegate, "metadata");
    this.isClassic = delegate.getClass().getSimpleName().equals("ClassicKafkaConsumer");
    var calls = new BrokerCalls();
    this.epochs = new LeaderEpochs(calls);
    this.ends = new PartitionEnds(calls);
    this.assignment = new GroupAssignment(connector);
    this.settings = settings;
  }

  private Admin admin() {
    if (admin == null) {
      admin = Admin.create(settings);
    }
    return admin;
  }

  /** Null, with a warning, in a worker that is built differently. */
  static @Nullable KafkaOffsets of(SinkTaskContext context, AbstractConfig connector) {
    try {
      var consumer = (Consumer<?, ?>) field(context, "consumer");
      return new WorkerOffsets(
          consumer, consumerSettings(workerConfig(context), connector), connector.originals());
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      LOG.warn(
          "This worker does not show how far a task has read, so its holds keep finals a whole horizon back, and a dead letter from the future may count after a crash. Use the version of Kafka that docs/kafka.md names. {}",
          e.toString());
      return null;
    }
  }

  /** By default a consumer also reads aborted transactions, and a connector can't change that. */
  static void requireSafeConsumer(SinkTaskContext context, AbstractConfig connector) {
    Map<String, Object> settings;
    try {
      settings = consumerSettings(workerConfig(context), connector);
    } catch (ReflectiveOperationException | ClassCastException hiddenWorker) {
      settings = connector.originalsWithPrefix("consumer.override.");
    }
    if (!"read_committed".equals(String.valueOf(settings.get("isolation.level")).trim())) {
      throw new ConnectException(
          "The sink would count the records of aborted transactions. Set consumer.override.isolation.level=read_committed.");
    }
    String protocol = String.valueOf(settings.getOrDefault("group.protocol", "classic")).trim();
    if (!"classic".equalsIgnoreCase(protocol)) {
      throw new ConnectException(
          "With group.protocol=%s, Kafka's worker can fail a task in any rebalance. Set consumer.override.group.protocol=classic."
              .formatted(protocol));
    }
  }

  private static AbstractConfig workerConfig(SinkTaskContext context)
      throws ReflectiveOperationException {
    return (AbstractConfig) field(field(context, "sinkTask"), "workerConfig");
  }

  static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  /** The consumer's brokers and credentials, put together as the worker does it. */
  private static Map<String, Object> consumerSettings(
      AbstractConfig worker, AbstractConfig connector) {
    Map<String, Object> settings = new HashMap<>();
    settings.put(
        AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
        worker.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG));
    settings.putAll(worker.originalsWithPrefix("consumer."));
    settings.putAll(connector.originalsWithPrefix("consumer.override."));
    settings.remove(AdminClientConfig.CLIENT_ID_CONFIG);
    return settings;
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
  public CompletableFuture<Map<TopicPartition, Integer>> latestLeaderEpochs(
      Set<TopicPartition> partitions) {
    return epochs.latest(admin(), partitions);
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
  public Set<TopicPartition> owned(Set<TopicPartition> polled) {
    Set<TopicPartition> owned = new HashSet<>(consumer.assignment());
    if (!isClassic) {
      owned.retainAll(polled);
    }
    return owned;
  }

  @Override
  public @Nullable TopicId topicId(TopicPartition partition) {
    Uuid id = metadata.topicIds().get(partition.topic());
    String cluster = metadata.fetch().clusterResource().clusterId();
    return id == null || cluster == null ? null : new TopicId(cluster, id.toString());
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    try {
      return consumer.committed(partitions, Duration.ofMillis(TIMEOUT_MS));
    } catch (WakeupException forTheWorker) {
      consumer.wakeup();
      throw forTheWorker;
    }
  }

  @Override
  public long endOffset(TopicPartition partition) {
    try {
      return requireNonNull(
          consumer.endOffsets(Set.of(partition), Duration.ofMillis(TIMEOUT_MS)).get(partition));
    } catch (WakeupException forTheWorker) {
      consumer.wakeup();
      throw forTheWorker;
    }
  }

  @Override
  public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      consumer.commitSync(offsets, Duration.ofMillis(TIMEOUT_MS));
    } catch (WakeupException forTheWorker) {
      consumer.wakeup();
      throw forTheWorker;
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
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }
}
