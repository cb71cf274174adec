package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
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

  private final KafkaAdmin admin;
  private final String name;
  private final String group;
  private final NewTopic topic;
  private final Map<String, Object> settings = new HashMap<>();

  /** About its own transactional id, which Kafka does not know yet, and may forbid. */
  private CompletableFuture<?> firstQuestion = new CompletableFuture<>();

  /** Null until the first letter, and after a failure. */
  private @Nullable Producer<byte[], byte[]> producer;

  LetterWriter(IntakeOptions options, KafkaAdmin admin) {
    this.admin = admin;
    name = options.text(IntakeOptions.NAME);
    topic =
        new NewTopic(
            options.getString(IntakeOptions.LETTER_TOPIC),
            Optional.of(1),
            Optional.ofNullable(options.getShort(IntakeOptions.LETTER_REPLICAS)));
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
      // Its readers expect it from the start. Any failure shows again with the first letter.
      admin.client().createTopics(List.of(topic));
      firstQuestion =
          KafkaAdmin.plain(admin.client().describeTransactions(List.of(id)).description(id));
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

  /**
   * @throws ConnectException if Kafka will never take one of the letters
   * @throws KafkaException if it may have taken all, or nothing
   */
  void write(
      List<DeadLetter> letters,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      List<ConsumerGroupMetadata> groups) {
    var refusal = new AtomicReference<ConnectException>();
    try {
      Producer<byte[], byte[]> open = open();
      open.beginTransaction();
      // First, so that a task that was thrown out of its group writes nothing.
      groups.forEach(group -> open.sendOffsetsToTransaction(offsets, group));
      for (DeadLetter letter : letters) {
        open.send(
            recordOf(letter, topic.name(), name),
            (place, failure) -> noteRefusal(letter, failure, refusal));
      }
      open.commitTransaction();
    } catch (KafkaException | IllegalStateException e) {
      abandon();
      ConnectException refused = refusal.get();
      throw refused != null ? refused : new KafkaException(e);
    }
  }

  private static void noteRefusal(
      DeadLetter letter, @Nullable Exception failure, AtomicReference<ConnectException> first) {
    if (failure instanceof RecordTooLargeException
        || failure instanceof RecordBatchTooLargeException
        || failure instanceof InvalidRecordException
        || failure instanceof InvalidTimestampException) {
      first.compareAndSet(
          null,
          new ConnectException(
              "Kafka does not take the dead letter for offset %d of %s. Put the cause right, and start again. %s"
                  .formatted(letter.record().offset(), letter.partition(), failure.getMessage()),
              failure));
    }
  }

  private Producer<byte[], byte[]> open() {
    if (producer == null) {
      requireTopic();
      producer = newProducer();
      try {
        producer.initTransactions();
      } catch (TimeoutException e) {
        throw new KafkaException(
            "No broker begins a transaction. With fewer than three, lower their transaction.state.log.replication.factor and transaction.state.log.min.isr.",
            e);
      }
    }
    return producer;
  }

  private Producer<byte[], byte[]> newProducer() {
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private void requireTopic() {
    try {
      if (admin.describe(List.of(topic.name())).join().isEmpty()) {
        KafkaAdmin.plain(admin.client().createTopics(List.of(topic)).all()).join();
      }
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw new KafkaException("There is no topic '%s'. %s".formatted(topic.name(), e), e);
      }
    }
  }

  /** A new producer of the same id ends the transaction, sooner than its timeout would. */
  private void abandon() {
    if (producer != null) {
      close();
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
  static ProducerRecord<byte[], byte[]> recordOf(DeadLetter letter, String topic, String name) {
    ConsumerRecord<byte[], byte[]> record = letter.record();
    long ageMs = System.currentTimeMillis() - record.timestamp();
    Long timestamp = ageMs >= 0 && ageMs < OLD_MS ? record.timestamp() : null;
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
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }
}
