package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task: it takes polled records until each is saved or among the {@link LateRecords}, moves the
 * holds after them, and has the {@link Committer} commit what is settled. It is for one thread.
 */
final class IntakeTask {
  private static final Logger LOG = LoggerFactory.getLogger(IntakeTask.class);

  private static final long CONNECT_AGAIN_MICROS = 500 * Micros.MILLI;

  /** By default, a worker gives its tasks 5 s to stop. */
  private static final long SETTLE_MICROS = 2 * Micros.SECOND;

  /** So many records are polled for one that shows the converter to work. */
  private static final int MAX_FOR_A_SIGN = 4_000;

  /** The process's tasks. Their late records share half of its heap. */
  private static final Set<IntakeTask> RUNNING = ConcurrentHashMap.newKeySet();

  private final IntakeOptions options;
  private final KafkaOffsets kafka;
  private final EventRecords events;
  private final long slackMicros;
  private final StreamProgress<TopicPartition> progress;
  private final EndOffsetWatch ends;
  private final Bookmarks bookmarks;
  private final ConverterFailures failures;
  private final LateRecords late;
  private final Committer committer;
  private final Set<TopicPartition> assigned = new HashSet<>();

  /** Polled, and not dealt with yet. */
  private final List<ConsumerRecord<byte[], byte[]>> batch = new ArrayList<>();

  /** The partitions that were taken away, and whose holds this task lifts if they are deleted. */
  private final Set<TopicPartition> departed = new HashSet<>();

  private long reviewedAtMicros = Micros.BEGINNING;
  private long connectAtMicros = Micros.BEGINNING;
  private long stuckSinceMicros = Micros.NEVER;

  /** Null until a node has answered. */
  private @Nullable TidemarkClient client;

  private @Nullable RecordSender sender;

  /** Null until Kafka and a node have answered, and for good in an intake without a hold. */
  private @Nullable MovingHold hold;

  IntakeTask(IntakeOptions options, KafkaOffsets kafka, long heapBytes, Path scratch) {
    this.options = options;
    this.kafka = kafka;
    events = new EventRecords(options);
    slackMicros = options.holdMs() * Micros.MILLI;
    progress = new StreamProgress<>(slackMicros);
    ends = new EndOffsetWatch(kafka, progress, all -> requireNonNull(hold).requireFor(all, kafka));
    long settingsHash = SendLimit.hash(options.getList(IntakeOptions.IGNORE), options.time());
    bookmarks = new Bookmarks(kafka, settingsHash, events.mapping(), events.hasConverter());
    failures = new ConverterFailures(options, bookmarks);
    late =
        new LateRecords(
            this::lookUp,
            MovingHold::monotonicMicros,
            () -> client().layout().settings().horizonMicros(),
            () -> heapBytes / 2 / Math.max(1, RUNNING.size()),
            new Overflow(scratch));
    committer = new Committer(kafka, bookmarks, late, options.hasLetterTopic(), this::forget);
  }

  /** Places the first hold if the cluster answers, so that records count from now on. */
  void start() {
    RUNNING.add(this);
    obstacle();
  }

  boolean isReady() {
    return sender != null && (slackMicros == 0 || (hold != null && hold.stands()));
  }

  void assigned(Collection<TopicPartition> partitions) {
    assigned.addAll(partitions);
    partitions.forEach(departed::remove);
    partitions.forEach(progress::assigned);
    if (hold != null) {
      partitions.forEach(hold::assigned);
    }
  }

  /** Commits all that it can, so that their next task gets no record that is saved. */
  void handOver(Collection<TopicPartition> partitions) {
    Set<TopicPartition> open = new HashSet<>(partitions);
    open.retainAll(bookmarks.opened());
    long untilMicros = MovingHold.monotonicMicros() + SETTLE_MICROS;
    try {
      while (late.hasUndecided(open) && MovingHold.monotonicMicros() < untilMicros) {
        late.advance();
        Thread.sleep(5);
      }
      committer.commitLast(open);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (KafkaException e) {
      LOG.warn("The next task gets some records again. {}", describe(e));
    }
  }

  void revoked(Collection<TopicPartition> partitions) {
    Set<TopicPartition> gone = Set.copyOf(partitions);
    assigned.removeAll(gone);
    forget(gone);
    gone.forEach(progress::revoked);
    if (hold != null && !gone.isEmpty()) {
      gone.forEach(hold::revoked);
      departed.addAll(gone);
      liftIfDeleted(gone);
    }
  }

  /** Those that are still assigned are opened again, and go on where Kafka says. */
  private void forget(Set<TopicPartition> partitions) {
    batch.removeIf(record -> partitions.contains(partitionOf(record)));
    if (batch.isEmpty()) {
      failures.endBatch();
    }
    committer.forget(partitions);
    late.revoked(partitions);
    bookmarks.forget(partitions);
    partitions.stream().filter(assigned::contains).forEach(progress::assigned);
  }

  /** The partitions of which it takes records now. */
  Set<TopicPartition> wanted() {
    boolean hasRoom = batch.isEmpty() || (failures.awaitsASign() && batch.size() < MAX_FOR_A_SIGN);
    return hasRoom ? Set.copyOf(bookmarks.opened()) : Set.of();
  }

  /** Only for partitions that are {@link #wanted}. */
  void add(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> polled) {
    long first = polled.get(0).offset();
    if (bookmarks.polled(partition, polled)) {
      batch.removeIf(record -> record.offset() >= first && partitionOf(record).equals(partition));
      committer.forget(Set.of(partition));
      late.cutBack(partition, first);
    }
    batch.addAll(polled);
  }

  /**
   * Does what can be done now. If a converter is slow, it {@linkplain #hasRecordsLeft leaves
   * records} for the next call.
   *
   * @throws RetriableException if records wait. The next call tries them again
   * @throws Committer.TopicReplaced if the consumer's fetches can't be trusted any more
   */
  void work() {
    reviewDeparted();
    stuckSinceMicros = Math.min(stuckSinceMicros, MovingHold.monotonicMicros());
    try {
      String obstacle = obstacle();
      if (obstacle == null) {
        deliver();
        stuckSinceMicros = Micros.NEVER;
      } else if (!batch.isEmpty()) {
        throw new RetriableException(obstacle);
      }
    } finally {
      // These waits end by themselves, and another task would begin them anew.
      if (isReady() && (late.isFull() || failures.awaitsASign())) {
        stuckSinceMicros = Micros.NEVER;
      }
      moveHold();
    }
  }

  /** Since when it has been without a hold, or has failed to deal with its records. Or never. */
  long stuckSinceMicros() {
    return stuckSinceMicros;
  }

  void commit() {
    committer.commit();
  }

  /** Until then, no record of them may be fetched. */
  void openAssigned() {
    if (bookmarks.opened().size() < assigned.size()) {
      Set<TopicPartition> closed = new HashSet<>(assigned);
      closed.removeAll(bookmarks.opened());
      bookmarks.open(closed);
    }
  }

  /** Returns why no record can be sent now, or null. */
  private @Nullable String obstacle() {
    if (client == null && !tryToConnect()) {
      return "No Tidemark node has answered yet.";
    }
    if (slackMicros > 0 && hold == null && !tryToNameHolds()) {
      return "No Kafka broker has given its cluster's id yet.";
    }
    Set<TopicPartition> unreadable = late.balance(committer.offsetsOnTheirWay());
    if (!unreadable.isEmpty()) {
      forget(unreadable);
    }
    if (late.isFull()) {
      late.awaitRound();
      moveHold();
    }
    late.advance();
    committer.writeLetters();
    if (hold != null && !hold.stands()) {
      // Before any record: once finals come, users take the hold to be as far back as they asked.
      moveHold();
      if (!hold.stands()) {
        return "The hold is not in place yet. " + hold.trouble();
      }
    }
    if (late.keepsTooMany()) {
      return "Late records fill the task's share of the heap, and its temporary folder takes no more.";
    }
    return late.isFull() ? "Too many late records are waiting to be looked up." : null;
  }

  private boolean tryToConnect() {
    TidemarkClient connected =
        MovingHold.monotonicMicros() < connectAtMicros ? null : options.tryToConnect();
    if (connected == null) {
      if (MovingHold.monotonicMicros() >= connectAtMicros) {
        connectAtMicros = MovingHold.monotonicMicros() + CONNECT_AGAIN_MICROS;
      }
      return false;
    }
    client = connected;
    if (!connected.maySend() || !connected.mayRead() || (slackMicros > 0 && !connected.mayHold())) {
      throw new ConnectException(
          "The intake needs a token with the rights to send, to read and, unless %s is 0, to hold, such as tokens/hold.token."
              .formatted(IntakeOptions.HOLD_MS));
    }
    options.requireOutagesWithin(connected.layout().settings().horizonMicros());
    sender = new RecordSender(connected, events, bookmarks, late, failures);
    return true;
  }

  /**
   * Holds are named as the consumer's offsets are: by Kafka cluster and name. One of the same name
   * in another region must not move them, and no other setting may lose them.
   */
  private boolean tryToNameHolds() {
    String cluster = kafka.clusterId();
    if (cluster == null) {
      return false;
    }
    var named = new MovingHold(client(), cluster + "/" + options.text(IntakeOptions.NAME));
    named.coverTopics(
        Set.copyOf(options.getList(IntakeOptions.TOPICS)), options.topics().pattern());
    hold = named;
    assigned.forEach(named::assigned);
    requireNonNull(sender).sendUnder(named);
    return true;
  }

  private void deliver() {
    RecordSender.Delivered delivered = requireNonNull(sender).deliver(batch, this::watch);
    List<ConsumerRecord<byte[], byte[]>> done = batch.subList(0, delivered.count());
    done.forEach(record -> bookmarks.advance(partitionOf(record), record.offset() + 1));
    done.clear();
    if (hold != null) {
      long nowMicros = hold.nodeTimeMicros();
      // By medians, so that a few wrong clocks move nothing.
      delivered
          .reached()
          .forEach((partition, all) -> progress.settled(partition, median(all), nowMicros));
      // The consumer's position means nothing while records are left, or a partition is not open.
      if (hasRecordsLeft()) {
        watch();
      } else if (bookmarks.opened().size() == assigned.size()) {
        ends.advance(assigned, nowMicros);
      }
    }
    if (!hasRecordsLeft()) {
      failures.endBatch();
      committer.caughtUp();
    }
  }

  /** Whether some that were polled are not dealt with yet. */
  boolean hasRecordsLeft() {
    return !batch.isEmpty();
  }

  private void watch() {
    ends.keepAsking(assigned, requireNonNull(hold).nodeTimeMicros());
  }

  /** Kafka removes a deleted topic's offsets after its partitions, so one look may be too early. */
  private void reviewDeparted() {
    if (!departed.isEmpty() && MovingHold.monotonicMicros() - reviewedAtMicros >= Micros.SECOND) {
      Set<TopicPartition> unlisted = new HashSet<>(departed);
      unlisted.removeAll(kafka.subscribed());
      if (!unlisted.isEmpty()) {
        liftIfDeleted(unlisted);
      }
      reviewedAtMicros = MovingHold.monotonicMicros();
    }
  }

  /** A broker may only be behind. A topic that was deleted has also lost its committed offsets. */
  private void liftIfDeleted(Set<TopicPartition> partitions) {
    Set<TopicPartition> deleted = new HashSet<>(kafka.deletedAmong(partitions));
    try {
      if (!deleted.isEmpty()) {
        var committed = kafka.committed(deleted);
        deleted.removeIf(partition -> committed.get(partition) != null);
      }
    } catch (KafkaException noAnswer) {
      return;
    }
    departed.removeAll(deleted);
    requireNonNull(hold).lift(deleted);
  }

  private CompletableFuture<Answer> lookUp(Event event) {
    int partition = client().layout().partitionOf(event.key());
    return client()
        .ask(
            new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent()),
            Duration.ZERO);
  }

  private void moveHold() {
    if (hold != null) {
      long nowMicros = hold.nodeTimeMicros();
      long neededMicros = Math.min(late.neededFrontierMicros(), nowMicros - slackMicros);
      hold.moveTo(
          Math.max(progress.lowWaterMicros(nowMicros), neededMicros), MovingHold.monotonicMicros());
    }
  }

  private TidemarkClient client() {
    return requireNonNull(client);
  }

  void close() {
    RUNNING.remove(this);
    late.revoked(assigned);
    if (hold != null) {
      hold.close();
    }
    if (client != null) {
      client.close();
    }
    events.close();
  }

  static long median(List<Long> times) {
    return times.stream().sorted().toList().get((times.size() - 1) / 2);
  }

  static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  static String describe(Throwable failure) {
    return failure.getMessage() + (failure.getCause() == null ? "" : " " + failure.getCause());
  }
}
