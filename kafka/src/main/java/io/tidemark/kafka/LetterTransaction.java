package io.tidemark.kafka;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Dead letters on their way into a transaction of Kafka's. That part runs in the background, since
 * their topic may be down for long. Offsets join only once the letters are there, on the task's own
 * thread, so that they keep their order among its other commits.
 */
interface LetterTransaction {
  /** Kafka takes no such letter until an operator has changed its topic. */
  final class Refused extends KafkaException {
    final TopicPartition partition;

    Refused(DeadLetter letter, Throwable cause) {
      super(
          "Kafka does not take the dead letter for offset %d of %s. Put the cause right."
              .formatted(letter.record().offset(), letter.partition()),
          cause);
      partition = letter.partition();
    }
  }

  /** Completes once Kafka has all the letters, which no reader sees yet. */
  CompletableFuture<Void> written();

  /** Only once they are {@link #written}. The offsets go to both of the intake's groups. */
  void commit(Map<TopicPartition, OffsetAndMetadata> offsets);

  /** After a commit has failed, whether Kafka may have carried it out. */
  boolean mayHaveCommitted();

  /** It does not wait. */
  void abort();
}
