package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes dead letters, with the headers of Kafka Connect's, and offsets, in one transaction. */
final class LetterWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LetterWriter.class);

  private static final String HEADER = "__connect.errors.";
  private static final String TIMESTAMP_HEADER = "tidemark.timestamp";
  private static final long OLD_MS = TimeUnit.DAYS.toMillis(1);

  private static final int USUAL_REPLICAS = 3;
  private static final long RETENTION_PERIOD_MICROS = 60 * Micros.SECOND;

  private final KafkaAdmin admin;
  private final String name;
  private final String group;
  private final String topic;
  private final @Nullable Short replicas;
  private final Map<String, Object> settings = new HashMap<>();

  /** It has the producer, except from a transaction's last letter until that ends. */
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(
          work -> {
            var thread = new Thread(work, "tidemark-letters");
            thread.setDaemon(true);
            return thread;
          });

  /** About its own transactional id, which Kafka does not know yet, and may forbid. */
  private CompletableFuture<?> firstQuestion = new CompletableFuture<>();

  /** Null until the first letter, and after a failure. */
  private volatile @Nullable Producer<byte[], byte[]> producer;

  /** A letter with a younger timestamp stays for at least half of its topic's retention. */
  private long oldMs;

  private long askedForRetentionAtMicros = Micros.BEGINNING;

  LetterWriter(IntakeOptions options, KafkaAdmin admin) {
    this.admin = admin;
    name = options.text(IntakeOptions.NAME);
    topic = options.getString(IntakeOptions.LETTER_TOPIC);
    replicas = options.getShort(IntakeOptions.LETTER_REPLICAS);
    // If a task dies in a transaction, the next one gets no offset until that has timed out.
    settings.put("transaction.timeout.ms", 10_000);
    settings.put("max.block.ms", KafkaAdmin.TIMEOUT_MS);
    settings.put("max.request.size", 16 << 20);
    settings.put("retry.backoff.ms", 20);
    settings.putAll(options.producer());
    settings.put("acks", "all");
    settings.put("enable.idempotence", true);
    // The consumer group fences a task, so no other needs to know this.
    group = options.group();
    String id = group + "-" + UUID.randomUUID();
    settings.put("transactional.id", id);
    if (options.hasLetterTopic()) {
      // The producer may have other credentials than the consumer.
      Admin asProducer = Admin.create(options.producer());
      firstQuestion =
          KafkaAdmin.plain(asProducer.describeTransactions(List.of(id)).description(id));
      var unused =
          firstQuestion.whenCompleteAsync((found, failure) -> asProducer.close(Duration.ZERO));
      background.execute(this::makeTopicEarly);
    }
  }

  /** Its readers expect it from the start. */
  private void makeTopicEarly() {
    try {
      requireTopic();
    } catch (KafkaException e) {
      LOG.warn("{} The intake tries again with the first letter.", e.getMessage());
    }
  }

  /** Throws once Kafka has said that it takes no transaction, and not only at the first letter. */
  void requireRight() {
    Throwable failure = firstQuestion.handle((found, cause) -> cause).getNow(null);
    if (failure instanceof TransactionalIdAuthorizationException) {
      throw new ConnectException(
          "Kafka would refuse dead letters. Let the intake write transactional ids that begin with '%s-'."
              .formatted(group));
    }
  }

  /** See {@link KafkaOffsets#writeLetters}. */
  LetterTransaction write(List<DeadLetter> letters, Supplier<List<ConsumerGroupMetadata>> groups) {
    var written = CompletableFuture.runAsync(() -> send(letters), background);
    return new LetterTransaction() {
      private boolean mayHaveCommitted;

      @Override
      public CompletableFuture<Void> written() {
        return written;
      }

      @Override
      public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        Producer<byte[], byte[]> open = requireNonNull(producer);
        try {
          groups.get().forEach(each -> open.sendOffsetsToTransaction(offsets, each));
          mayHaveCommitted = true;
          open.commitTransaction();
        } catch (KafkaException | IllegalStateException e) {
          throw new KafkaException(e);
        }
      }

      @Override
      public boolean mayHaveCommitted() {
        return mayHaveCommitted;
      }

      @Override
      public void abort() {
        background.execute(LetterWriter.this::abandon);
      }
    };
  }

  private void send(List<DeadLetter> letters) {
    Producer<byte[], byte[]> open = open();
    followRetention();
    open.beginTransaction();
    var all = new CompletableFuture<Void>();
    var left = new AtomicInteger(letters.size());
    for (DeadLetter letter : letters) {
      if (all.isDone()) {
        break;
      }
      var unused =
          open.send(
              recordOf(letter, topic, name, oldMs),
              (place, failure) -> {
                if (failure != null) {
                  all.completeExceptionally(
                      isRefusal(failure)
                          ? new LetterTransaction.Refused(letter, failure)
                          : failure);
                } else if (left.decrementAndGet() == 0) {
                  all.complete(null);
                }
              });
    }
    all.orTimeout(KafkaAdmin.TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
  }

  private static boolean isRefusal(Exception failure) {
    return failure instanceof RecordTooLargeException
        || failure instanceof RecordBatchTooLargeException
        || failure instanceof InvalidRecordException
        || failure instanceof InvalidTimestampException;
  }

  private void followRetention() {
    long nowMicros = MovingHold.monotonicMicros();
    if (nowMicros < askedForRetentionAtMicros + RETENTION_PERIOD_MICROS) {
      return;
    }
    askedForRetentionAtMicros = nowMicros;
    oldMs =
        admin
            .numericSetting(topic, TopicConfig.RETENTION_MS_CONFIG)
            .thenApply(retentionMs -> retentionMs < 0 ? OLD_MS : Math.min(OLD_MS, retentionMs / 2))
            .exceptionally(unknown -> 0L)
            .join();
  }

  private Producer<byte[], byte[]> open() {
    Producer<byte[], byte[]> open = producer;
    if (open == null) {
      requireTopic();
      open = newProducer();
      producer = open;
      try {
        open.initTransactions();
      } catch (TimeoutException e) {
        throw new KafkaException(
            "No broker begins a transaction. With fewer than three, lower their transaction.state.log.replication.factor and transaction.state.log.min.isr.",
            e);
      }
    }
    return open;
  }

  private Producer<byte[], byte[]> newProducer() {
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Without the consumer's right to see or make the topic, it is left to the producer. */
  private void requireTopic() {
    try {
      if (admin.describe(List.of(topic)).join().isEmpty()) {
        int copies =
            replicas != null ? replicas : Math.min(USUAL_REPLICAS, admin.countBrokers().join());
        var made = new NewTopic(topic, 1, (short) copies);
        KafkaAdmin.plain(admin.client().createTopics(List.of(made)).all()).join();
      }
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TopicExistsException
          || e.getCause() instanceof AuthorizationException)) {
        throw new KafkaException("There is no topic '%s'. %s".formatted(topic, e.getCause()), e);
      }
    }
  }

  /** A new producer of the same id ends the transaction, sooner than its timeout would. */
  private void abandon() {
    if (producer != null) {
      closeProducer();
      try (Producer<byte[], byte[]> next = newProducer()) {
        next.initTransactions();
      } catch (KafkaException e) {
        LOG.warn("A transaction of dead letters is left to time out. {}", e.toString());
      }
    }
  }

  /**
   * A letter keeps its record's timestamp, unless Kafka's retention may delete it at once by that,
   * or the topic may refuse it.
   */
  static ProducerRecord<byte[], byte[]> recordOf(
      DeadLetter letter, String topic, String name, long oldMs) {
    ConsumerRecord<byte[], byte[]> record = letter.record();
    long ageMs = System.currentTimeMillis() - record.timestamp();
    Long timestamp = ageMs >= 0 && ageMs < oldMs ? record.timestamp() : null;
    var written =
        new ProducerRecord<>(
            topic, null, timestamp, record.key(), record.value(), record.headers());
    Map.of(
            HEADER + "topic",
            record.topic(),
            HEADER + "partition",
            record.partition(),
            HEADER + "offset",
            record.offset(),
            HEADER + "connector.name",
            name,
            HEADER + "exception.message",
            letter.reason(),
            TIMESTAMP_HEADER,
            record.timestamp())
        .forEach((key, value) -> written.headers().add(key, value.toString().getBytes(UTF_8)));
    return written;
  }

  void close() {
    background.execute(this::closeProducer);
    background.shutdown();
  }

  private void closeProducer() {
    Producer<byte[], byte[]> open = producer;
    if (open != null) {
      open.close(Duration.ZERO);
      producer = null;
    }
  }
}
