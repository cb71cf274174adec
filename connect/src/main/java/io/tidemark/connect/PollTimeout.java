package io.tidemark.connect;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of the worker's polls a timeout, since holds move only while the task is called.
 *
 * <p>The worker clears a task's timeout as it polls. A pause or a resume ends that poll without a
 * call to the task, so on a quiet topic the next would last until the next commit, a minute later.
 * Nor can a timer help, since that poll begins at once. But just before each poll the worker looks
 * whether the task wants a seek. This takes the place of its map of seeks, and sets the timeout
 * then.
 */
final class PollTimeout extends AbstractMap<TopicPartition, Long> {
  /** How soon the worker calls again after a retry, or when the topic is idle. */
  private static final long CALL_AGAIN_MS = 100;

  private final Map<TopicPartition, Long> seeks = new HashMap<>();
  private final Runnable beforePoll;

  private PollTimeout(Runnable beforePoll) {
    this.beforePoll = beforePoll;
  }

  /** A timeout that the task has set for the next poll stays. */
  static void keepSet(SinkTaskContext context) throws ReflectiveOperationException {
    var timeout = WorkerFields.declared(context, "timeoutMs");
    Runnable setIfCleared =
        () -> {
          try {
            if (timeout.getLong(context) <= 0) {
              context.timeout(CALL_AGAIN_MS);
            }
          } catch (IllegalAccessException e) {
            throw WorkerFields.unsupported("how long it polls", e);
          }
        };
    WorkerFields.declared(context, "offsets").set(context, new PollTimeout(setIfCleared));
  }

  @Override
  public boolean isEmpty() {
    beforePoll.run();
    return seeks.isEmpty();
  }

  @Override
  public @Nullable Long put(TopicPartition partition, Long offset) {
    return seeks.put(partition, offset);
  }

  @Override
  public Set<Entry<TopicPartition, Long>> entrySet() {
    return seeks.entrySet();
  }
}
