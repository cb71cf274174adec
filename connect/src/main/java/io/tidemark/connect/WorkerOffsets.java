package io.tidemark.connect;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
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
  private static final int TIMEOUT_MS = 5_000;

  private final Consumer<?, ?> consumer;
  private final Map<String, Object> settings;
  private final LeaderEpochs epochs;

  /** Null until it is needed, which without a hold it never is. */
  private @Nullable Admin admin;

  private WorkerOffsets(Consumer<?, ?> consumer, Map<String, Object> settings)
      throws NoSuchMethodException {
    this.consumer = consumer;
    this.epochs = new LeaderEpochs(TIMEOUT_MS);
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
      var worker = (AbstractConfig) field(field(context, "sinkTask"), "workerConfig");
      return new WorkerOffsets(consumer, consumerSettings(worker, connector));
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      LOG.warn(
          "This worker does not show how far a task has read, so its holds keep finals a whole horizon back, and a dead letter from the future may count after a crash. Use the version of Kafka that docs/kafka.md names. {}",
          e.toString());
      return null;
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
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

  /** Beyond open transactions too: their records are still to be read. */
  @Override
  public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
    return admin()
        .listOffsets(
            partitions.stream().collect(Collectors.toMap(each -> each, any -> OffsetSpec.latest())),
            new ListOffsetsOptions().timeoutMs(TIMEOUT_MS))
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
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    try {
      return consumer.committed(partitions, Duration.ofMillis(TIMEOUT_MS));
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

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }
}
