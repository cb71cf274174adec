package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Keeps a record from counting beside a copy that a task with another {@code tidemark.ignore} has
 * saved by an earlier time, since an id counts again after two horizons.
 *
 * <p>A look-up by that time always tells, but is so slow that a backlog would grow late. So the
 * record is sent by the earlier time instead, if a node still takes that and stamps it all the
 * same. Copies with the same {@code sent} count once.
 */
final class EarlierCopies {
  /** {@code earlier} are the record's events that may be stamped over two horizons before it. */
  record Doubt(SinkRecord record, Event own, List<Event> earlier) {}

  private final Settings settings;
  private final ToIntFunction<String> partitionOfKey;
  private final Function<Query, CompletableFuture<Answer>> ask;
  private final BiFunction<SinkRecord, Event, CompletableFuture<Receipt>> send;

  /** {@code BEGINNING} until a node has told it. */
  private long clusterStartMicros = Micros.BEGINNING;

  EarlierCopies(
      Settings settings,
      ToIntFunction<String> partitionOfKey,
      Function<Query, CompletableFuture<Answer>> ask,
      BiFunction<SinkRecord, Event, CompletableFuture<Receipt>> send) {
    this.settings = settings;
    this.partitionOfKey = partitionOfKey;
    this.ask = ask;
    this.send = send;
  }

  /** The receipts of the records that must not be sent by their own times. */
  IdentityHashMap<SinkRecord, Receipt> settle(List<Doubt> doubts) {
    var settled = new IdentityHashMap<SinkRecord, Receipt>();
    List<Map.Entry<SinkRecord, CompletableFuture<Receipt>>> sent = new ArrayList<>();
    for (Doubt doubt : doubts) {
      if (mayGoByEarlierTime(doubt)) {
        Event event = doubt.own().withSent(sentOf(doubt.earlier().get(0)));
        sent.add(Map.entry(doubt.record(), send.apply(doubt.record(), event)));
      }
    }
    for (var each : sent) {
      Receipt receipt = each.getValue().join();
      if (!(receipt instanceof Receipt.Refused)) {
        settled.put(each.getKey(), receipt);
      }
    }
    settled.putAll(
        lookUp(doubts.stream().filter(doubt -> !settled.containsKey(doubt.record())).toList()));
    return settled;
  }

  private boolean mayGoByEarlierTime(Doubt doubt) {
    Event earlier = doubt.earlier().get(0);
    return doubt.earlier().size() == 1
        && doubt.own().stamp() == null
        && earlier.stamp() == null
        && sentOf(earlier) > sentOf(doubt.own()) - settings.horizonMicros();
  }

  private IdentityHashMap<SinkRecord, Receipt> lookUp(List<Doubt> doubts) {
    if (!doubts.isEmpty() && clusterStartMicros == Micros.BEGINNING) {
      String key = doubts.get(0).own().key();
      var first = new Query.KeyResult(partitionOfKey.applyAsInt(key), key, 0);
      if (ask.apply(first).join() instanceof Answer.BeforeStart before) {
        clusterStartMicros = before.clusterStartMicros();
      }
    }
    List<Map.Entry<SinkRecord, CompletableFuture<Answer>>> asked = new ArrayList<>();
    for (Doubt doubt : doubts) {
      for (Event event : doubt.earlier()) {
        if (!isBeforeStart(event)) {
          int partition = partitionOfKey.applyAsInt(event.key());
          var query =
              new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent());
          asked.add(Map.entry(doubt.record(), ask.apply(query)));
        }
      }
    }
    var saved = new IdentityHashMap<SinkRecord, Receipt>();
    for (var each : asked) {
      Answer answer = each.getValue().join();
      if (answer instanceof Answer.Found found) {
        saved.put(each.getKey(), new Receipt.Saved(found.event().savedStamp()));
      } else if (!(answer instanceof Answer.NotFound
          || answer instanceof Answer.Removed
          || answer instanceof Answer.Lost)) {
        throw new RetriableException("No owner can tell yet whether a record counts. " + answer);
      }
    }
    return saved;
  }

  /** Whether every copy would be filed in a window that can hold no event. */
  private boolean isBeforeStart(Event event) {
    long reachMicros =
        2 * settings.horizonMicros() + settings.maxUncertaintyMicros() + settings.windowMicros();
    return sentOf(event) < clusterStartMicros - reachMicros;
  }

  private static long sentOf(Event event) {
    return requireNonNull(event.sent());
  }
}
