package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the worker wait for a broker that is down in a rebalance. It begins by asking for each new
 * partition's position, and would fail the task for good if that timed out. A stop still ends the
 * wait, since that wakes the consumer.
 */
record PatientRebalance(ConsumerRebalanceListener worker) implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(PatientRebalance.class);

  /** The worker has subscribed by the time that it starts a task, but has not polled. */
  static void install(Consumer<?, ?> consumer) throws ReflectiveOperationException {
    Object subscriptions = field(field(consumer, "delegate"), "subscriptions");
    Field listener = WorkerFields.declared(subscriptions, "rebalanceListener");
    listener.set(
        subscriptions,
        ((Optional<?>) listener.get(subscriptions))
            .map(worker -> new PatientRebalance((ConsumerRebalanceListener) worker)));
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    while (true) {
      try {
        worker.onPartitionsAssigned(partitions);
        return;
      } catch (TimeoutException e) {
        LOG.warn(
            "The task reads nothing, and finals wait, until Kafka answers. {}", e.getMessage());
      }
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
