package io.tidemark.connect;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Reads records under the cluster's newest fields, so that none is refused for a field that was
 * added while the task's client was out of touch.
 */
final class RecordReader {
  /** In between, the nodes that answered announce any change. */
  private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long askedNanos = System.nanoTime() - ASK_AGAIN_NANOS;

  /**
   * @throws DataException for the dead-letter topic if the record is no event
   * @throws RetriableException if only the cluster could tell, and does not answer
   */
  Event read(SinkRecord record, TidemarkClient client, List<String> ignored, FilingTime time) {
    Layout layout = client.layout();
    try {
      return EventRecords.toEvent(record, layout.settings(), layout.schema(), ignored, time);
    } catch (EventRecords.UnknownMember unknown) {
      if (System.nanoTime() - askedNanos < ASK_AGAIN_NANOS) {
        throw new DataException(unknown.getMessage());
      }
    }
    try {
      client.fetchSchema().join();
    } catch (CompletionException e) {
      throw new RetriableException(
          "A record has an unknown member, and no node says whether that field has been added.", e);
    }
    askedNanos = System.nanoTime();
    return read(record, client, ignored, time);
  }
}
