package io.tidemark.kafka;

import static io.tidemark.kafka.IntakeTask.partitionOf;
import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.kafka.ConverterFailures.Failed;
import io.tidemark.kafka.LateRecords.Late;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Sends a task's records as events, and decides what becomes of each one that is refused. */
final class RecordSender {
  /** Whatever the first reason was, it is looked up like a record that is just ahead. */
  private static final Receipt NOTED =
      new Receipt.Refused(
          Refusal.IN_THE_FUTURE,
          "It was refused when it was first delivered. An earlier dead letter may say more.");

  /**
   * A converter may ask its registry about each record. A task that converted a whole poll at once
   * could be thrown out of its group meanwhile, and would get the same poll again.
   */
  private static final long CONVERT_MICROS = Micros.SECOND;

  /**
   * @param count so many of the batch's first records are dealt with
   * @param reached by partition, the times of the events that show how far it has come
   */
  record Delivered(int count, Map<TopicPartition, List<Long>> reached) {}

  private record Parsed(ConsumerRecord<byte[], byte[]> record, Event event) {}

  private record Item(
      ConsumerRecord<byte[], byte[]> record, Event event, CompletableFuture<Receipt> receipt) {}

  private record Malformed(
      ConsumerRecord<byte[], byte[]> record, Receipt.Refused why, @Nullable Event loosest) {}

  private final TidemarkClient client;
  private final FutureRecords future;
  private final EventRecords events;
  private final Bookmarks bookmarks;
  private final LateRecords late;
  private final ConverterFailures failures;
  private @Nullable MovingHold hold;

  /** Each event that this task has sent, and that is due later, has had a definite receipt. */
  private long unansweredUntilMicros = Micros.BEGINNING;

  /** How many records it has tried for a sign that the converter works. */
  private long triedForASign;

  RecordSender(
      TidemarkClient client,
      EventRecords events,
      Bookmarks bookmarks,
      LateRecords late,
      ConverterFailures failures) {
    this.failures = failures;
    this.client = client;
    this.events = events;
    this.bookmarks = bookmarks;
    this.late = late;
    future = new FutureRecords(client);
  }

  /** From now on, events go to the node that has this hold. */
  void sendUnder(MovingHold named) {
    hold = named;
  }

  /**
   * Deals with as many of the batch's first records as it can convert in a short time.
   *
   * @param whileWaiting is run now and then while events are not yet due
   * @throws RetriableException if the same records are to be delivered again
   */
  Delivered deliver(List<ConsumerRecord<byte[], byte[]>> batch, Runnable whileWaiting) {
    if (batch.isEmpty()) {
      return new Delivered(0, Map.of());
    }
    RecordReader reader = new RecordReader();
    List<Parsed> parsed = new ArrayList<>();
    List<Malformed> malformed = new ArrayList<>();
    List<Failed> failed = new ArrayList<>();
    long untilMicros = MovingHold.monotonicMicros() + CONVERT_MICROS;
    int count = 0;
    do {
      ConsumerRecord<byte[], byte[]> record = batch.get(count++);
      try {
        parsed.add(new Parsed(record, reader.read(record, client, events)));
      } catch (ConverterFormat.Failure e) {
        failed.add(new Failed(record, e));
      } catch (DataException e) {
        var why = new Receipt.Refused(Refusal.MALFORMED, String.valueOf(e.getMessage()));
        malformed.add(new Malformed(record, why, loosest(record)));
      }
    } while (count < batch.size() && MovingHold.monotonicMicros() < untilMicros);
    if (failures.awaitsASign()) {
      tryForASign(batch.subList(count, batch.size()));
    }
    failures.requireFinal(failed, batch, savableFromMicros());
    failed.forEach(
        one -> malformed.add(new Malformed(one.record(), failures.refusalOf(one), null)));
    if (events.hasConverter()) {
      parsed.forEach(one -> bookmarks.converted(partitionOf(one.record()), one.record().offset()));
    }
    List<Event> all = parsed.stream().map(Parsed::event).toList();
    future.prepareFor(all);
    if (hold != null) {
      future.awaitNearlyDue(all, whileWaiting);
    }
    bookmarks.raiseLimits(
        batch.stream().limit(count).map(IntakeTask::partitionOf).collect(Collectors.toSet()),
        future.sendUntilMicros());
    List<Item> items = new ArrayList<>();
    try {
      for (Parsed one : parsed) {
        items.add(new Item(one.record(), one.event(), send(one.record(), one.event())));
      }
      items.forEach(this::retryIfThatMayHelp);
    } catch (RetriableException e) {
      parsed.stream()
          .mapToLong(one -> future.dueMicros(one.event()))
          .filter(dueMicros -> dueMicros <= future.sendUntilMicros())
          .forEach(dueMicros -> unansweredUntilMicros = Math.max(unansweredUntilMicros, dueMicros));
      throw e;
    }
    // A converter may yet ask for a retry, so nothing is settled before this.
    var loosest = new IdentityHashMap<ConsumerRecord<byte[], byte[]>, @Nullable Event>();
    items.stream()
        .filter(item -> item.receipt().join() instanceof Receipt.Refused)
        .forEach(item -> loosest.put(item.record(), loosest(item.record())));
    malformed.forEach(one -> refuse(one.record(), one.loosest(), null, one.why()));
    Map<TopicPartition, List<Long>> reached = new HashMap<>();
    for (Item item : items) {
      if (item.receipt().join() instanceof Receipt.Refused refused) {
        refuse(item.record(), loosest.get(item.record()), asSentByThisTask(item, refused), refused);
        if (refused.refusal() != Refusal.FRONTIER_PASSED) {
          continue;
        }
      }
      // Late ones too: they show that their partition is behind, and that it is not silent.
      // But no hold could save those past the horizon, so they must not make finals wait.
      reached
          .computeIfAbsent(partitionOf(item.record()), partition -> new ArrayList<>())
          .add(timeOf(item.event()));
    }
    return new Delivered(count, reached);
  }

  /** The records whose turn has not come may have the only sound one. Each call tries further. */
  private void tryForASign(List<ConsumerRecord<byte[], byte[]>> later) {
    long untilMicros = MovingHold.monotonicMicros() + CONVERT_MICROS;
    for (int left = later.size(); left > 0 && MovingHold.monotonicMicros() < untilMicros; left--) {
      events.tryToConvert(later.get(Math.floorMod(triedForASign++, later.size())));
    }
  }

  private long savableFromMicros() {
    return hold != null && hold.stands() && events.time() == FilingTime.RECORD
        ? hold.fromMicros()
        : System.currentTimeMillis() * Micros.MILLI - client.layout().settings().horizonMicros();
  }

  private @Nullable Event loosest(ConsumerRecord<byte[], byte[]> record) {
    return events.underLoosestSettings(record, client.layout().settings());
  }

  /** Null if no node would ever have saved what this task's settings make of the record. */
  private @Nullable Late asSentByThisTask(Item item, Receipt.Refused why) {
    if (why.equals(FutureRecords.FAR_AHEAD) || why.refusal() == Refusal.PAST_HORIZON) {
      SendLimit earlier = bookmarks.inherited(partitionOf(item.record()));
      long untilMicros = Math.max(earlier.untilMicros(), unansweredUntilMicros);
      return new Late(
          item.record(), item.event(), future.dueMicros(item.event()) <= untilMicros, why);
    }
    return why.refusal() == Refusal.IN_THE_FUTURE || why.refusal() == Refusal.FRONTIER_PASSED
        ? new Late(item.record(), item.event(), true, why)
        : null;
  }

  /** An earlier task may have ignored more fields, or filed by arrival, and so have saved it. */
  private void refuse(
      ConsumerRecord<byte[], byte[]> record,
      @Nullable Event loosest,
      @Nullable Late own,
      Receipt.Refused why) {
    SendLimit earlier = bookmarks.inherited(partitionOf(record));
    if (loosest != null && future.dueMicros(loosest) <= earlier.otherSettingsUntilMicros()) {
      late.add(new Late(record, loosest, true, why));
    } else if (own != null) {
      late.add(own);
    } else if (loosest != null && future.dueMicros(loosest) <= earlier.untilMicros()) {
      late.add(new Late(record, loosest, false, why));
    } else {
      late.decided(new DeadLetter(record, reason(why)));
    }
  }

  /** A record that has been judged is only looked up: it counts already, or is a dead letter. */
  private CompletableFuture<Receipt> send(ConsumerRecord<byte[], byte[]> record, Event event) {
    Receipt early = future.judge(event);
    if (early != null) {
      return CompletableFuture.completedFuture(early);
    }
    if (bookmarks.isJudged(partitionOf(record), record.offset())) {
      return CompletableFuture.completedFuture(NOTED);
    }
    bookmarks.sending(partitionOf(record), record.offset());
    return hold == null ? client.send(event) : client.send(hold.node(), event);
  }

  /** Has the records delivered again. */
  private void retryIfThatMayHelp(Item item) {
    Receipt receipt = item.receipt().join();
    if (receipt instanceof Receipt.Unknown unknown) {
      throw notTaken(item, unknown.detail());
    }
    if (receipt instanceof Receipt.Refused refused) {
      if (refused.refusal().tryAnotherNode()) {
        throw notTaken(item, refused.detail());
      }
      boolean wrongNode =
          refused.refusal() == Refusal.FRONTIER_PASSED
              && hold != null
              && (hold.covers(item.event()) || hold.turnsToSpareFor(item.event()));
      if (wrongNode || isSoonTaken(item.event(), refused)) {
        throw new RetriableException(refused.detail());
      }
    }
  }

  /** The task has waited by one node's clock, and that of the node with the hold may be slower. */
  private boolean isSoonTaken(Event event, Receipt.Refused why) {
    return hold != null
        && why.refusal() == Refusal.IN_THE_FUTURE
        && !why.equals(NOTED)
        && future.judge(event) == null
        && timeOf(event) <= hold.nodeTimeMicros() + FutureRecords.PATIENCE_MICROS
        && requireNonNull(event.sent())
            <= timeOf(event) + client.layout().settings().horizonMicros();
  }

  private RetriableException notTaken(Item item, String why) {
    if (hold != null) {
      hold.leaveAfterFailureOf(item.event());
    }
    return new RetriableException(why);
  }

  private static long timeOf(Event event) {
    return event.stamp() != null ? event.stamp().earliest() : requireNonNull(event.sent());
  }

  static String reason(Receipt.Refused refused) {
    String code = refused.equals(NOTED) ? "refused-before" : refused.refusal().code();
    return code + ": " + refused.detail();
  }
}
