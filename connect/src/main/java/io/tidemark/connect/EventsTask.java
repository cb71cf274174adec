package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * The sink's task. {@link #put} returns only when each record is saved or has been handed to the
 * dead-letter topic, so the worker can't commit an offset before its receipt.
 */
public final class EventsTask extends SinkTask {
  /** How soon the worker calls again after a retry, or when the topic is idle. */
  private static final long CALL_AGAIN_MS = 100;

  private record Item(SinkRecord record, Event event, CompletableFuture<Receipt> receipt) {}

  private record DeadLetter(SinkRecord record, DataException why) {}

  private TidemarkClient client;
  private List<String> ignored;
  private StreamProgress<TopicPartition> progress;

  /** Null unless records bring their own stamps. */
  private @Nullable MovingHold hold;

  @Override
  public void start(Map<String, String> values) {
    ConnectorOptions options = new ConnectorOptions(ConnectorOptions.SINK, values);
    long slack = options.getLong(ConnectorOptions.HOLD_MS) * Micros.MILLI;
    ignored = options.getList(ConnectorOptions.IGNORE);
    client = options.connect();
    if (slack > 0 && !client.mayHold()) {
      client.close();
      throw new ConnectException(
          ConnectorOptions.HOLD_MS
              + " needs a token with the right to hold, such as tokens/hold.token.");
    }
    progress = new StreamProgress<>(slack);
    hold =
        slack == 0
            ? null
            : new MovingHold(client, requireNonNull(values.get(ConnectorOptions.TASK)));
    context.timeout(CALL_AGAIN_MS);
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    partitions.forEach(progress::assigned);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    partitions.forEach(progress::revoked);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    context.timeout(CALL_AGAIN_MS);
    if (hold != null && !hold.stands()) {
      // Before any record: once finals come, users take the hold to be as far back as they asked.
      moveHold(Micros.BEGINNING);
      if (!hold.stands() && !records.isEmpty()) {
        throw new RetriableException("The hold is not in place yet.");
      }
    }
    List<Item> items = new ArrayList<>();
    List<DeadLetter> dead = new ArrayList<>();
    for (SinkRecord record : records) {
      try {
        Event event = EventRecords.toEvent(record, client.layout().settings(), ignored);
        items.add(new Item(record, event, send(event)));
      } catch (DataException e) {
        dead.add(new DeadLetter(record, e));
      }
    }
    try {
      items.forEach(
          item -> refusal(item).ifPresent(why -> dead.add(new DeadLetter(item.record(), why))));
    } catch (RetriableException e) {
      // Renewed where it is: the partitions only seem silent.
      moveHold(Micros.BEGINNING);
      throw e;
    }
    dead.forEach(this::sendToDeadLetterQueue);
    progress.polled(nowMicros());
    items.forEach(this::settle);
    moveHold(progress.lowWaterMicros(nowMicros()));
  }

  private void settle(Item item) {
    SinkRecord record = item.record();
    Event event = item.event();
    progress.settled(
        new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
        event.stamp() != null ? event.stamp().earliest() : requireNonNull(event.sent()));
  }

  private CompletableFuture<Receipt> send(Event event) {
    return client
        .send(hold == null ? client.homeNode() : hold.node(), event)
        .thenCompose(
            receipt ->
                isLate(receipt)
                    ? savedBefore(event, receipt)
                    : CompletableFuture.completedFuture(receipt));
  }

  private static boolean isLate(Receipt receipt) {
    return receipt instanceof Receipt.Refused refused
        && (refused.refusal() == Refusal.PAST_HORIZON
            || refused.refusal() == Refusal.FRONTIER_PASSED);
  }

  /** A record may be too late only because it is being delivered again, and already counts. */
  private CompletableFuture<Receipt> savedBefore(Event event, Receipt late) {
    var query =
        new Query.FindEvent(
            client.layout().partitionOf(event.key()),
            event.key(),
            event.kind(),
            event.id(),
            event.sent());
    return client
        .ask(query, Duration.ZERO)
        .thenApply(
            answer -> {
              if (answer instanceof Answer.Unavailable unavailable) {
                return new Receipt.Unknown(unavailable.detail());
              }
              return answer instanceof Answer.Found found
                  ? new Receipt.Saved(found.event().savedStamp())
                  : late;
            });
  }

  /** Empty if the event is saved. Has the worker deliver the records again if that may help. */
  private Optional<DataException> refusal(Item item) {
    Receipt receipt = item.receipt().join();
    if (receipt instanceof Receipt.Unknown unknown) {
      throw new RetriableException(unknown.detail());
    }
    if (!(receipt instanceof Receipt.Refused refused)) {
      return Optional.empty();
    }
    boolean wrongNode =
        refused.refusal() == Refusal.FRONTIER_PASSED && hold != null && hold.covers(item.event());
    if (wrongNode || refused.refusal().tryAnotherNode()) {
      throw new RetriableException(refused.detail());
    }
    return Optional.of(new DataException(refused.refusal().code() + ": " + refused.detail()));
  }

  private void sendToDeadLetterQueue(DeadLetter letter) {
    if (context.errantRecordReporter() == null) {
      throw new ConnectException(
          "Tidemark refused offset %d of %s-%d. To go on past refusals, set errors.tolerance=all and errors.deadletterqueue.topic.name."
              .formatted(
                  letter.record().originalKafkaOffset(),
                  letter.record().originalTopic(),
                  letter.record().originalKafkaPartition()),
          letter.why());
    }
    context.errantRecordReporter().report(letter.record(), letter.why());
  }

  private void moveHold(long wantedMicros) {
    if (hold != null && progress.hasPartitions()) {
      hold.moveTo(wantedMicros, nowMicros());
    }
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }
}
