package io.tidemark.connect;

import static io.tidemark.connect.EventsTask.partitionOf;
import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.connect.LateRecords.Late;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Sends a sink's records as events, and decides what becomes of each one that is refused. */
final class RecordSender {
  /** Whatever the first reason was, it is looked up like a record that is just ahead. */
  private static final Receipt NOTED =
      new Receipt.Refused(
          Refusal.IN_THE_FUTURE,
          "It was refused when it was first delivered. An earlier dead letter may say more.");

  private record Parsed(SinkRecord record, Event event) {}

  private record Item(SinkRecord record, Event event, CompletableFuture<Receipt> receipt) {}

  private record DeadLetter(SinkRecord record, DataException why) {}

  /** It has no stack trace, which would tell nothing, and be printed into every dead letter. */
  private static final class RefusedException extends DataException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private final TidemarkClient client;
  private final FutureRecords future;
  private final List<String> ignored;
  private final FilingTime time;
  private final WorkerSettings workerSettings;
  private final KeyCheck keys;
  private final RefusalNotes notes;
  private final LateRecords late;
  private final BiConsumer<SinkRecord, DataException> deadLetters;
  private @Nullable MovingHold hold;

  /** Each event that this task has sent, and that is due later, has had a definite receipt. */
  private long unansweredUntilMicros = Micros.BEGINNING;

  RecordSender(
      TidemarkClient client,
      ConnectorOptions options,
      WorkerSettings workerSettings,
      KeyCheck keys,
      RefusalNotes notes,
      LateRecords late,
      BiConsumer<SinkRecord, DataException> deadLetters) {
    this.client = client;
    this.workerSettings = workerSettings;
    this.keys = keys;
    this.notes = notes;
    this.late = late;
    this.deadLetters = deadLetters;
    future = new FutureRecords(client);
    ignored = options.getList(ConnectorOptions.IGNORE);
    time = ConnectorOptions.time(options);
  }

  /** From now on, events go to the node that has this hold. */
  void sendUnder(MovingHold named) {
    hold = named;
  }

  /**
   * Returns, by partition, the times of the events that show how far it has come.
   *
   * @param whileWaiting is run now and then while events are not yet due
   * @throws RetriableException if the worker is to deliver the records again
   */
  Map<TopicPartition, List<Long>> deliver(
      Collection<SinkRecord> records, Set<TopicPartition> assigned, Runnable whileWaiting) {
    RecordReader reader = new RecordReader();
    List<Parsed> parsed = new ArrayList<>();
    List<DeadLetter> malformed = new ArrayList<>();
    for (SinkRecord record : records) {
      notes.delivered(partitionOf(record), record.originalKafkaOffset());
      try {
        Event event = reader.read(record, client, ignored, time);
        keys.requireUnchanged(record);
        parsed.add(new Parsed(record, event));
      } catch (DataException e) {
        malformed.add(new DeadLetter(record, e));
      }
    }
    if (!notes.knows(assigned)) {
      throw new RetriableException(EventsTask.NO_OFFSETS);
    }
    if (!records.isEmpty()) {
      List<Event> events = parsed.stream().map(Parsed::event).toList();
      future.prepareFor(events);
      if (hold != null) {
        future.awaitNearlyDue(events, whileWaiting);
      }
    }
    notes.raiseLimits(
        records.stream().map(EventsTask::partitionOf).collect(Collectors.toSet()),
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
    noteRefusals(items, malformed);
    malformed.forEach(this::refuseMalformed);
    Map<TopicPartition, List<Long>> reached = new HashMap<>();
    for (Item item : items) {
      if (item.receipt().join() instanceof Receipt.Refused refused) {
        refuse(item.record(), asSentByThisTask(item, refused), refused);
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
    return reached;
  }

  /**
   * Without a topic there will be no letter, and a record may count once its cause is put right.
   */
  private void noteRefusals(List<Item> items, List<DeadLetter> malformed) {
    if (!workerSettings.hasDeadLetterTopic()) {
      return;
    }
    Stream<SinkRecord> refused =
        items.stream()
            .filter(
                item -> item.receipt().join() instanceof Receipt.Refused why && !why.equals(NOTED))
            .map(Item::record);
    notes.addRefused(Stream.concat(refused, malformed.stream().map(DeadLetter::record)).toList());
  }

  private void refuseMalformed(DeadLetter letter) {
    String detail = requireNonNull(letter.why().getMessage()).split(": ", 2)[1];
    refuse(letter.record(), null, new Receipt.Refused(Refusal.MALFORMED, detail));
  }

  /** Null if no node would ever have saved what this task's settings make of the record. */
  private @Nullable Late asSentByThisTask(Item item, Receipt.Refused why) {
    if (why.equals(FutureRecords.FAR_AHEAD) || why.refusal() == Refusal.PAST_HORIZON) {
      SendLimit earlier = notes.inherited(partitionOf(item.record()));
      long untilMicros = Math.max(earlier.untilMicros(), unansweredUntilMicros);
      return new Late(
          item.record(), item.event(), future.dueMicros(item.event()) <= untilMicros, why);
    }
    return why.refusal() == Refusal.IN_THE_FUTURE || why.refusal() == Refusal.FRONTIER_PASSED
        ? new Late(item.record(), item.event(), true, why)
        : null;
  }

  /** An earlier task may have ignored more fields, or filed by arrival, and so have saved it. */
  private void refuse(SinkRecord record, @Nullable Late own, Receipt.Refused why) {
    SendLimit earlier = notes.inherited(partitionOf(record));
    Event loosest = EventRecords.underLoosestSettings(record, client.layout().settings());
    if (loosest != null && future.dueMicros(loosest) <= earlier.otherSettingsUntilMicros()) {
      late.add(new Late(record, loosest, true, why));
    } else if (own != null) {
      late.add(own);
    } else if (loosest != null && future.dueMicros(loosest) <= earlier.untilMicros()) {
      late.add(new Late(record, loosest, false, why));
    } else {
      deadLetters.accept(record, reason(why, ""));
    }
  }

  /** A record that a note covers is only looked up: it counts already, or is a dead letter. */
  private CompletableFuture<Receipt> send(SinkRecord record, Event event) {
    Receipt early = future.judge(event);
    if (early != null) {
      return CompletableFuture.completedFuture(early);
    }
    if (notes.covers(partitionOf(record), record)) {
      return CompletableFuture.completedFuture(NOTED);
    }
    return hold == null ? client.send(event) : client.send(hold.node(), event);
  }

  /** Has the worker deliver the records again. */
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

  static DataException reason(Receipt.Refused refused, String more) {
    String code = refused.equals(NOTED) ? "refused-before" : refused.refusal().code();
    return new RefusedException(code + ": " + refused.detail() + more);
  }
}
