package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import io.tidemark.time.Micros;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the worker only of those new partitions whose positions are known. It would wait for each
 * of the others, and then fail the task for good. The task opens those itself once their brokers
 * answer. Meanwhile the consumer polls, and so can give up a partition that has been deleted.
 */
record PatientRebalance(Consumer<?, ?> consumer, ConsumerRebalanceListener worker)
    implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(PatientRebalance.class);

  /** The worker has subscribed by the time that it starts a task, but has not polled. */
  static void install(Consumer<?, ?> consumer) throws ReflectiveOperationException {
    Object subscriptions = field(field(consumer, "delegate"), "subscriptions");
    Field listener = WorkerFields.declared(subscriptions, "rebalanceListener");
    listener.set(
        subscriptions,
        ((Optional<?>) listener.get(subscriptions))
            .map(worker -> new PatientRebalance(consumer, (ConsumerRebalanceListener) worker)));
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    long untilMicros = MovingHold.monotonicMicros() + BrokerCalls.TIMEOUT_MS * Micros.MILLI;
    try {
      worker.onPartitionsAssigned(
          partitions.stream().filter(each -> hasPosition(each, untilMicros)).toList());
    } catch (TimeoutException leaderLostSince) {
      worker.onPartitionsAssigned(List.of());
    }
  }

  private boolean hasPosition(TopicPartition partition, long untilMicros) {
    long leftMicros = Math.max(0, untilMicros - MovingHold.monotonicMicros());
    try {
      consumer.position(partition, Duration.ofMillis(leftMicros / Micros.MILLI));
      return true;
    } catch (TimeoutException e) {
      LOG.warn("The task reads nothing, and finals wait, until Kafka answers. {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    worker.onPartitionsRevoked(partitions);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    worker.onPartitionsLost(partitions);
  }
}
