package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that were refused, but may count all the same. One that is being delivered again may have
 * been saved before, or have an earlier copy on its way. So it is looked up, until no copy can be
 * saved any more, before it is a dead letter. All its copies have the same {@code sent}, so one
 * look-up finds any. Meanwhile later records go on, but no offset is committed beyond it.
 *
 * <p>They are looked up in rounds, many at once, since an owner then searches once for them all.
 *
 * <p>A record that waits only for the frontier may be waiting for this task's own hold, which moves
 * only if the task reads on. So it takes up no room, until it has waited longer than a hold lasts.
 * Only if there are too many to keep does the task stop for them, and its hold then gives way. That
 * must be a last resort, since the records behind them grow late meanwhile.
 */
final class LateRecords {
  private static final Logger LOG = LoggerFactory.getLogger(LateRecords.class);

  static final int MAX_ROUND = 4_000;
  static final int MAX_WAITING = 20_000;

  /** Of all kinds together, however small the heap. A small record takes about 1.5 KB. */
  static final int ALWAYS_KEPT = 100_000;

  /** Of a record's text. It is kept as bytes and as objects, and so is its event. */
  private static final int BYTES_PER_CHARACTER = 7;

  /** {@code event} is what a task may have sent. If none is on its way, one answer settles it. */
  record Late(SinkRecord record, Event event, boolean mayBeOnItsWay, Receipt.Refused why) {}

  private record Kept(Late late, long overdueAtMicros, long sizeBytes) {}

  private record LookUp(Kept kept, CompletableFuture<Answer> answer) {}

  private final Function<Event, CompletableFuture<Answer>> find;
  private final BiConsumer<SinkRecord, DataException> deadLetters;
  private final LongSupplier monotonicMicros;
  private final LongSupplier horizonMicros;
  private final LongSupplier roomBytes;
  private final Deque<Kept> waiting = new ArrayDeque<>();

  /** Not found so far, and not ruled out. They get the places in a round that are left over. */
  private final Deque<Kept> undecided = new ArrayDeque<>();

  private final Deque<LookUp> round = new ArrayDeque<>();

  LateRecords(
      Function<Event, CompletableFuture<Answer>> find,
      BiConsumer<SinkRecord, DataException> deadLetters,
      LongSupplier monotonicMicros,
      LongSupplier horizonMicros,
      LongSupplier roomBytes) {
    this.find = find;
    this.deadLetters = deadLetters;
    this.monotonicMicros = monotonicMicros;
    this.horizonMicros = horizonMicros;
    this.roomBytes = roomBytes;
  }

  void add(Late late) {
    long overdueAtMicros = monotonicMicros.getAsLong() + 2 * horizonMicros.getAsLong();
    long sizeBytes = (long) BYTES_PER_CHARACTER * late.record().toString().length();
    waiting.add(new Kept(late, overdueAtMicros, sizeBytes));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && undecided.isEmpty() && round.isEmpty();
  }

  boolean isFull() {
    return waiting.size() >= MAX_WAITING || keepsTooMany();
  }

  boolean keepsTooMany() {
    return waiting.size() + undecided.size() + round.size() >= ALWAYS_KEPT
        && all().mapToLong(Kept::sizeBytes).sum() >= roomBytes.getAsLong();
  }

  private Stream<Kept> all() {
    return Stream.of(waiting.stream(), undecided.stream(), round.stream().map(LookUp::kept))
        .flatMap(Function.identity());
  }

  /**
   * How far the task's hold must let the frontier go, so that the task can read on: far enough to
   * rule out half of the records that wait for it. Waiting instead would save none of the records
   * behind them, since the hold would stand until it was a horizon old.
   */
  long neededFrontierMicros() {
    if (!keepsTooMany() || undecided.isEmpty()) {
      return Micros.BEGINNING;
    }
    return EventsTask.median(
        undecided.stream().map(kept -> lastEarliestMicros(kept.late().event()) + 1).toList());
  }

  /** No copy of the event can be saved with a later {@code earliest}. */
  private long lastEarliestMicros(Event event) {
    return event.stamp() != null
        ? event.stamp().earliest()
        : requireNonNull(event.sent()) + horizonMicros.getAsLong();
  }

  /**
   * Returns once the round that is under way has its answers, which every look-up's limit ensures.
   */
  void awaitRound() {
    round.forEach(lookUp -> lookUp.answer().join());
  }

  /** Acts on the round's answers if all have come, and then begins the next. */
  void advance() {
    if (!round.stream().allMatch(lookUp -> lookUp.answer().isDone())) {
      return;
    }
    Answer unclear = null;
    // Each leaves only when it has been dealt with, since a dead letter may stop the task.
    for (; !round.isEmpty(); round.remove()) {
      Kept kept = round.element().kept();
      Late late = kept.late();
      Answer answer = round.element().answer().join();
      if (Micros.mistakenUnit(requireNonNull(late.event().sent())).isPresent()) {
        // No node saves such a copy, and its look-up is refused for the same reason.
        giveUp(late, "");
      } else if (answer instanceof Answer.NotFound absent) {
        if (absent.rulesOut(late.event()) || !late.mayBeOnItsWay()) {
          giveUp(late, "");
        } else {
          (isOverdue(kept) ? waiting : undecided).add(kept);
        }
      } else if (answer instanceof Answer.Removed) {
        giveUp(late, " It may have counted before: the cluster no longer keeps that time.");
      } else if (answer instanceof Answer.Lost) {
        giveUp(late, " It may have counted before: the cluster has lost windows of that time.");
      } else if (!(answer instanceof Answer.Found)) {
        unclear = answer;
        waiting.add(kept);
      }
    }
    if (unclear != null) {
      LOG.warn("No owner can tell yet whether some late records count already. {}", unclear);
    }
    while (!undecided.isEmpty() && isOverdue(undecided.element())) {
      waiting.add(undecided.remove());
    }
    fillRoundFrom(waiting);
    fillRoundFrom(undecided);
  }

  private void giveUp(Late late, String doubt) {
    deadLetters.accept(late.record(), RecordSender.reason(late.why(), doubt));
  }

  private boolean isOverdue(Kept kept) {
    return monotonicMicros.getAsLong() >= kept.overdueAtMicros();
  }

  private void fillRoundFrom(Deque<Kept> queue) {
    while (!queue.isEmpty() && round.size() < MAX_ROUND) {
      round.add(new LookUp(queue.element(), find.apply(queue.element().late().event())));
      queue.remove();
    }
  }

  /** Their next task gets these records again. */
  void revoked(Collection<TopicPartition> partitions) {
    Predicate<Kept> gone =
        kept -> partitions.contains(EventsTask.partitionOf(kept.late().record()));
    waiting.removeIf(gone);
    undecided.removeIf(gone);
    round.removeIf(lookUp -> gone.test(lookUp.kept()));
  }

  /** The same offsets, but none beyond a record that is still here. */
  Map<TopicPartition, OffsetAndMetadata> limit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> limited = new HashMap<>(offsets);
    all()
        .map(kept -> kept.late().record())
        .forEach(
            record ->
                limited.computeIfPresent(
                    EventsTask.partitionOf(record),
                    (partition, next) ->
                        next.offset() > record.originalKafkaOffset()
                            ? new OffsetAndMetadata(record.originalKafkaOffset())
                            : next));
    return limited;
  }
}
