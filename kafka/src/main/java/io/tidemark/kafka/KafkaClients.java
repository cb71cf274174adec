package io.tidemark.kafka;

import static io.tidemark.kafka.KafkaAdmin.TIMEOUT_MS;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task's own clients of a real Kafka. */
final class KafkaClients implements KafkaOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaClients.class);

  /**
   * Added to the name of the consumer group, for the one that has the copies of its offsets. No
   * user's connector is likely to have such a name, as one may end in "-settled".
   */
  static final String COPIES_SUFFIX = ".tidemark-copy";

  private static final Duration TIMEOUT = Duration.ofMillis(TIMEOUT_MS);

  private final IntakeOptions options;
  private final KafkaAdmin admin;
  private final PartitionEnds ends;
  private final BrokerRollCall rollCall = new BrokerRollCall();
  private final LetterWriter letters;

  /** It joins no group and reads nothing. Unlike an admin client, it waits for transactions. */
  private final Consumer<byte[], byte[]> copier;

  private Consumer<byte[], byte[]> consumer;

  KafkaClients(IntakeOptions options) {
    this.options = options;
    var logEnds = new LogEnds();
    consumer = newConsumer(options.group());
    copier = newConsumer(options.group() + COPIES_SUFFIX);
    admin = new KafkaAdmin(options);
    ends = new PartitionEnds(admin, logEnds);
    letters = new LetterWriter(options, admin);
  }

  private Consumer<byte[], byte[]> newConsumer(String group) {
    Map<String, Object> settings = options.consumer();
    settings.put("group.id", group);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Consumer<byte[], byte[]> consumer() {
    return consumer;
  }

  /** Of the consumer group. */
  CompletableFuture<Integer> countMembers() {
    return admin.countMembers(options.group());
  }

  void requireRightToWriteLetters() {
    letters.requireRight();
  }

  /** The old one gives its partitions up first. */
  void replaceConsumer() {
    close(consumer, TIMEOUT);
    consumer = newConsumer(options.group());
  }

  @Override
  public @Nullable String clusterId() {
    try {
      return admin.clusterId().join();
    } catch (CompletionException e) {
      var failure = KafkaFailures.judge("The intake waits for Kafka to give its cluster's id.", e);
      if (!(failure instanceof RetriableException)) {
        throw failure;
      }
      LOG.warn(IntakeTask.describe(failure));
      return null;
    }
  }

  @Override
  public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
    return ends.find(partitions);
  }

  @Override
  public Set<TopicPartition> subscribed() {
    return ends.subscribed();
  }

  @Override
  public CompletableFuture<Set<TopicPartition>> partitionsOf(Predicate<String> topics) {
    return admin.describeMatching(topics).thenApply(all -> KafkaAdmin.partitionsOf(all).keySet());
  }

  @Override
  public CompletableFuture<Brokers> brokers() {
    return rollCall.take(admin.client());
  }

  @Override
  public Set<Integer> stoppedBrokers(Set<Integer> back, long withinMicros) {
    return rollCall.stopped(back, withinMicros);
  }

  @Override
  public Replicas replicas(TopicPartition partition) {
    return ends.replicas(partition);
  }

  @Override
  public long position(TopicPartition partition) {
    try {
      return consumer.position(partition, Duration.ZERO);
    } catch (TimeoutException beingReset) {
      return -1;
    }
  }

  @Override
  public void seek(TopicPartition partition, long offset, Optional<Integer> leaderEpoch) {
    consumer.seek(partition, new OffsetAndMetadata(offset, leaderEpoch, ""));
  }

  @Override
  public Map<TopicPartition, CompletableFuture<Long>> highWatermarks(
      Set<TopicPartition> partitions) {
    return admin.highWatermarks(partitions);
  }

  @Override
  public CompletableFuture<Map<String, TopicId>> topicIds(Set<String> topics) {
    return admin.topicIds(topics);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return consumer.committed(partitions, TIMEOUT);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> copies(Set<TopicPartition> partitions) {
    return copier.committed(partitions, TIMEOUT);
  }

  @Override
  public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    consumer.commitSync(offsets, TIMEOUT);
  }

  @Override
  public void commitCopies(Map<TopicPartition, OffsetAndMetadata> offsets) {
    copier.commitSync(offsets, TIMEOUT);
  }

  @Override
  public LetterTransaction writeLetters(List<DeadLetter> refused) {
    return letters.write(refused, () -> List.of(consumer.groupMetadata(), copier.groupMetadata()));
  }

  @Override
  public Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
    try {
      Set<TopicPartition> deleted = new HashSet<>(partitions);
      var described = admin.describe(Bookmarks.topicsOf(partitions)).join();
      deleted.removeAll(KafkaAdmin.partitionsOf(described).keySet());
      return deleted;
    } catch (CompletionException noAnswer) {
      return Set.of();
    }
  }

  /** The consumer goes first, since giving its partitions up takes all the others. */
  void close() {
    try {
      close(consumer, TIMEOUT);
    } finally {
      letters.close();
      close(copier, Duration.ZERO);
      rollCall.close();
      admin.close();
    }
  }

  @SuppressWarnings("deprecation") // Its successor came with Kafka 4.1.
  private static void close(Consumer<?, ?> closing, Duration timeout) {
    closing.close(timeout);
  }
}
