package io.tidemark.kafka;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;

/**
 * Reads one batch of records, which Kafka has already delivered. It refuses an unknown member only
 * by a schema that the cluster has confirmed since then, which so has every field that was added
 * before any of them was written.
 */
final class RecordReader {
  private boolean isConfirmed;

  /**
   * @throws DataException for the dead-letter topic if the record is no event
   * @throws RetriableException if only the cluster could tell, and does not answer
   */
  Event read(ConsumerRecord<byte[], byte[]> record, TidemarkClient client, EventRecords events) {
    Layout layout = client.layout();
    try {
      return events.toEvent(record, layout.settings(), layout.schema());
    } catch (EventRecords.UnknownMember unknown) {
      if (isConfirmed) {
        throw unknown;
      }
    }
    try {
      client.fetchSchema().join();
    } catch (CompletionException e) {
      throw new RetriableException(
          "A record has an unknown member, and no node says whether that field has been added.", e);
    }
    isConfirmed = true;
    return read(record, client, events);
  }
}
