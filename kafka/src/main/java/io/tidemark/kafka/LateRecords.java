package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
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
 *
 * <p>What memory has no room for waits in the {@link Overflow}, until the records before it are
 * dealt with. Only if the disk fails too does the task stop, and its hold then gives way. That must
 * be a last resort, since the records behind them grow late meanwhile.
 */
final class LateRecords {
  private static final Logger LOG = LoggerFactory.getLogger(LateRecords.class);

  static final int MAX_ROUND = 4_000;
  static final int MAX_WAITING = 20_000;

  /** Of all kinds together, however small the heap. A small record takes about 1.5 KB. */
  static final int ALWAYS_KEPT = 100_000;

  /** The task's share of the heap, within these bounds, is what it keeps while the disk works. */
  private static final long LEAST_MEMORY_BYTES = 16 << 20;

  private static final long MOST_MEMORY_BYTES = 128 << 20;
  private static final long DISK_RETRY_MICROS = 10 * Micros.SECOND;

  /** Of the objects around a record's bytes. */
  private static final int OVERHEAD_BYTES = 1_000;

  /** {@code event} is what a task may have sent. If none is on its way, one answer settles it. */
  record Late(
      ConsumerRecord<byte[], byte[]> record,
      Event event,
      boolean mayBeOnItsWay,
      Receipt.Refused why)
      implements RefusedRecord {}

  private record Kept(Late late, TopicPartition partition, long overdueAtMicros, long sizeBytes) {}

  private record LookUp(Kept kept, CompletableFuture<Answer> answer) {}

  private final Function<Event, CompletableFuture<Answer>> find;
  private final LongSupplier monotonicMicros;
  private final LongSupplier horizonMicros;
  private final LongSupplier roomBytes;
  private final Deque<Kept> waiting = new ArrayDeque<>();

  /** Not found so far, and not ruled out. They get the places in a round that are left over. */
  private final Deque<Kept> undecided = new ArrayDeque<>();

  private final Deque<LookUp> round = new ArrayDeque<>();

  /** By offset. Each waits for the undecided records before it. */
  private final Map<TopicPartition, NavigableMap<Long, DeadLetter>> letters = new HashMap<>();

  private final Overflow overflow;
  private long storeAtMicros = Micros.BEGINNING;
  private int letterCount;
  private long letterBytes;

  LateRecords(
      Function<Event, CompletableFuture<Answer>> find,
      LongSupplier monotonicMicros,
      LongSupplier horizonMicros,
      LongSupplier roomBytes,
      Overflow overflow) {
    this.overflow = overflow;
    this.find = find;
    this.monotonicMicros = monotonicMicros;
    this.horizonMicros = horizonMicros;
    this.roomBytes = roomBytes;
  }

  void add(Late late) {
    waiting.add(keep(late));
  }

  private Kept keep(Late late) {
    long overdueAtMicros = monotonicMicros.getAsLong() + 2 * horizonMicros.getAsLong();
    long sizeBytes = OVERHEAD_BYTES + 2 * DeadLetter.sizeBytes(late.record());
    return new Kept(late, IntakeTask.partitionOf(late.record()), overdueAtMicros, sizeBytes);
  }

  boolean hasUndecided(Set<TopicPartition> partitions) {
    return all().anyMatch(kept -> partitions.contains(kept.partition()));
  }

  boolean isFull() {
    return waiting.size() >= MAX_WAITING || keepsTooMany();
  }

  boolean keepsTooMany() {
    return waiting.size() + undecided.size() + round.size() + letterCount >= ALWAYS_KEPT
        && sizeBytes() >= roomBytes.getAsLong();
  }

  private long sizeBytes() {
    return all().mapToLong(Kept::sizeBytes).sum()
        + letterBytes
        + (long) OVERHEAD_BYTES * letterCount;
  }

  /**
   * Moves records to the disk if memory is full, and brings back those whose turn has come. Returns
   * the partitions whose records the disk has lost, and which must be read from Kafka again.
   *
   * @param onTheirWay the letters before these offsets are being written, and stay
   */
  Set<TopicPartition> balance(Map<TopicPartition, Long> onTheirWay) {
    long mostBytes =
        Math.max(LEAST_MEMORY_BYTES, Math.min(MOST_MEMORY_BYTES, roomBytes.getAsLong()));
    if (monotonicMicros.getAsLong() >= storeAtMicros && sizeBytes() >= mostBytes) {
      storeAll(onTheirWay);
    }
    return overflow.partitions().isEmpty() ? Set.of() : bringBack(mostBytes / 2);
  }

  private void storeAll(Map<TopicPartition, Long> onTheirWay) {
    Map<TopicPartition, List<RefusedRecord>> resting = new HashMap<>();
    letters.forEach(
        (partition, all) ->
            resting.put(
                partition,
                new ArrayList<>(all.tailMap(onTheirWay.getOrDefault(partition, 0L)).values())));
    for (Kept kept : undecided) {
      resting.computeIfAbsent(kept.partition(), any -> new ArrayList<>()).add(kept.late());
    }
    Set<RefusedRecord> stored = Collections.newSetFromMap(new IdentityHashMap<>());
    try {
      for (var each : resting.entrySet()) {
        List<RefusedRecord> left = each.getValue();
        left.sort(Comparator.comparingLong(one -> one.record().offset()));
        for (int from = 0; from < left.size(); ) {
          int until = from + overflow.store(each.getKey(), left.subList(from, left.size()));
          stored.addAll(left.subList(from, until));
          from = until;
        }
      }
    } catch (IOException e) {
      storeAtMicros = monotonicMicros.getAsLong() + DISK_RETRY_MICROS;
      LOG.warn("Refused records stay in memory. Give java.io.tmpdir room. {}", e.toString());
    }
    undecided.removeIf(kept -> stored.contains(kept.late()));
    written(
        stored.stream().filter(DeadLetter.class::isInstance).map(DeadLetter.class::cast).toList());
  }

  /**
   * Only the records before a partition's first on disk can leave, so only those count. A partition
   * whose letters are stuck gets no more back than one transaction takes.
   */
  private Set<TopicPartition> bringBack(long mostBytes) {
    Map<TopicPartition, Integer> ahead = new HashMap<>();
    long aheadBytes = 0;
    for (TopicPartition partition : overflow.partitions()) {
      Collection<DeadLetter> due = lettersBefore(partition, overflow.firstOffset(partition));
      ahead.put(partition, due.size());
      aheadBytes += due.stream().mapToLong(LateRecords::sizeBytes).sum();
    }
    for (Kept kept : all().toList()) {
      if (ahead.containsKey(kept.partition())
          && kept.late().record().offset() < overflow.firstOffset(kept.partition())) {
        ahead.merge(kept.partition(), 1, Integer::sum);
        aheadBytes += kept.sizeBytes();
      }
    }
    Set<TopicPartition> unreadable = new HashSet<>();
    for (var each : ahead.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      if (aheadBytes >= mostBytes || each.getValue() >= Committer.MAX_LETTERS) {
        break;
      }
      try {
        aheadBytes += overflow.takeFirst(each.getKey()).stream().mapToLong(this::takeBack).sum();
      } catch (IOException e) {
        LOG.warn("{} is read again from its offset. {}", each.getKey(), e.toString());
        unreadable.add(each.getKey());
      }
    }
    return unreadable;
  }

  /** Returns the room that it takes. */
  private long takeBack(RefusedRecord record) {
    if (record instanceof DeadLetter letter) {
      decided(letter);
      return sizeBytes(letter);
    }
    Kept kept = keep((Late) record);
    undecided.add(kept);
    return kept.sizeBytes();
  }

  private static long sizeBytes(DeadLetter letter) {
    return OVERHEAD_BYTES + letter.sizeBytes();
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
    return IntakeTask.median(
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
    decided(new DeadLetter(late.record(), RecordSender.reason(late.why()) + doubt));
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

  /** A record that can't count. It stays until its letter is {@link #written}. */
  void decided(DeadLetter letter) {
    DeadLetter replaced =
        letters
            .computeIfAbsent(letter.partition(), partition -> new TreeMap<>())
            .put(letter.record().offset(), letter);
    letterCount += replaced == null ? 1 : 0;
    letterBytes += letter.sizeBytes() - (replaced == null ? 0 : replaced.sizeBytes());
  }

  Set<TopicPartition> withLetters() {
    return letters.keySet();
  }

  /** In the order of their records. */
  Collection<DeadLetter> lettersBefore(TopicPartition partition, long offset) {
    NavigableMap<Long, DeadLetter> all = letters.get(partition);
    return all == null ? List.of() : all.headMap(offset).values();
  }

  void written(List<DeadLetter> gone) {
    for (DeadLetter letter : gone) {
      NavigableMap<Long, DeadLetter> all = requireNonNull(letters.get(letter.partition()));
      all.remove(letter.record().offset());
      if (all.isEmpty()) {
        letters.remove(letter.partition());
      }
      letterCount--;
      letterBytes -= letter.sizeBytes();
    }
  }

  /** Their next task gets these records again. */
  void revoked(Set<TopicPartition> partitions) {
    drop(kept -> partitions.contains(kept.partition()));
    partitions.forEach(each -> dropLettersFrom(each, 0));
  }

  /** Kafka has lost these records, and given their offsets to others. */
  void cutBack(TopicPartition partition, long offset) {
    drop(kept -> kept.partition().equals(partition) && kept.late().record().offset() >= offset);
    dropLettersFrom(partition, offset);
  }

  private void drop(Predicate<Kept> gone) {
    waiting.removeIf(gone);
    undecided.removeIf(gone);
    round.removeIf(lookUp -> gone.test(lookUp.kept()));
  }

  private void dropLettersFrom(TopicPartition partition, long offset) {
    overflow.dropFrom(partition, offset);
    NavigableMap<Long, DeadLetter> all = letters.get(partition);
    if (all != null) {
      written(List.copyOf(all.tailMap(offset).values()));
    }
  }

  /** The same offsets, but none beyond a record that is undecided, or on disk. */
  Map<TopicPartition, Long> limit(Map<TopicPartition, Long> offsets) {
    Map<TopicPartition, Long> limited = new HashMap<>(offsets);
    limited.replaceAll((partition, next) -> Math.min(next, overflow.firstOffset(partition)));
    all()
        .forEach(
            kept ->
                limited.computeIfPresent(
                    kept.partition(),
                    (same, next) -> Math.min(next, kept.late().record().offset())));
    return limited;
  }
}
