package io.tidemark.connect;

import java.lang.management.ManagementFactory;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * When the task's consumer last had a reply to a fetch. A worker also hands a task empty polls
 * while its connector is paused or no broker answers, and only the consumer's metrics tell those
 * from an idle topic.
 */
final class ConsumerFetches {
  private static final String BEAN =
      "kafka.consumer:type=consumer-fetch-manager-metrics,client-id=";

  private final String clientId;
  private @Nullable Object lastTotal;
  private long readAtMicros;
  private long fetchedAfterMicros;

  ConsumerFetches(String clientId) {
    this.clientId = clientId;
  }

  /** Call it at every poll. Without the metric, every poll is taken to have fetched. */
  long fetchedAfterMicros(long nowMicros) {
    Object total = total();
    if (total == null) {
      fetchedAfterMicros = nowMicros;
    } else if (!total.equals(lastTotal)) {
      fetchedAfterMicros = readAtMicros;
    }
    lastTotal = total;
    readAtMicros = nowMicros;
    return fetchedAfterMicros;
  }

  private @Nullable Object total() {
    for (String spelling : List.of(clientId, ObjectName.quote(clientId))) {
      try {
        return ManagementFactory.getPlatformMBeanServer()
            .getAttribute(new ObjectName(BEAN + spelling), "fetch-total");
      } catch (JMException notSo) {
        // Kafka quotes only the ids that have unusual characters.
      }
    }
    return null;
  }
}
