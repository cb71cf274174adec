package io.tidemark.kafka;

import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;

/** Tells the failures that stop a task from those that it waits out. */
final class KafkaFailures {
  private KafkaFailures() {}

  /** A {@link RetriableException}, unless only an operator can help. */
  static ConnectException judge(String what, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof AuthenticationException
          || cause instanceof AuthorizationException
          || cause instanceof InvalidTopicException
          || cause instanceof OffsetMetadataTooLarge
          || cause instanceof UnsupportedVersionException) {
        return new ConnectException(
            "Kafka refuses the intake: %s Its settings and rights are in docs/reference/kafka.md."
                .formatted(cause.getMessage()),
            failure);
      }
    }
    return new RetriableException(what, failure);
  }
}
