package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a task is in each partition that it has opened, and what it must tell the next one. Each
 * {@link Bookmark} is committed to the task's consumer group, which refuses a task that was thrown
 * out, and then copied to a second group. Nobody resets that one, so a reset of the first can move
 * an offset on, but never back to a record that has its letter.
 */
final class Bookmarks {
  private static final Logger LOG = LoggerFactory.getLogger(Bookmarks.class);

  /** Well under the shortest session that brokers allow a consumer by default, which is 6 s. */
  private static final long MEMBER_MICROS = 2 * Micros.SECOND;

  private static final class Place {
    final TopicId topic;
    final LeaderEpochs epochs;

    /** As last committed. */
    long offset;

    /** The first record that the task has yet to deal with. */
    long next;

    /** The offset after the last record that it has polled. */
    long polledBefore;

    long judgedBefore;

    /** Earlier tasks may have sent the records before this. After a crash, Kafka must say. */
    CompletableFuture<Long> inheritedBefore = CompletableFuture.completedFuture(0L);

    /** The same for this task. */
    long sentBefore;

    /** Records that no task's converter has read. */
    final NavigableSet<Long> unconverted = new TreeSet<>();

    /** No task has noted a mapping, as after 0.3.0. One that only waits must not bind the next. */
    boolean isMappingUnknown;

    /** As Kafka has it. */
    @Nullable SendLimit limit;

    /** What earlier tasks may have sent. Null until this one is about to send. */
    @Nullable SendLimit inherited;

    /** When it last had both groups show that a task with this mapping is at work. */
    long announcedAtMicros = Micros.BEGINNING;

    Place(TopicId topic, Optional<Integer> leaderEpoch) {
      epochs = new LeaderEpochs(leaderEpoch);
      this.topic = topic;
    }

    /** The same for all tasks, or null if that is not known. */
    @Nullable Long allSentBefore() {
      Long earlier = inheritedBefore.exceptionally(unanswered -> null).getNow(null);
      return earlier == null ? null : Math.max(earlier, sentBefore);
    }
  }

  private final KafkaOffsets kafka;
  private final long settingsHash;
  private final Mapping mapping;
  private final boolean hasConverter;
  private final Map<TopicPartition, Place> places = new HashMap<>();

  /**
   * A record that a converter fails on can't be looked up. So a task that has one commits just
   * which records it has {@link #converted}, before it sends them.
   */
  Bookmarks(KafkaOffsets kafka, long settingsHash, Mapping mapping, boolean hasConverter) {
    this.hasConverter = hasConverter;
    this.kafka = kafka;
    this.settingsHash = settingsHash;
    this.mapping = mapping;
  }

  Set<TopicPartition> opened() {
    return places.keySet();
  }

  /**
   * Moves the consumer to where those partitions go on, but for any whose topic has gone. It must
   * have fetched nothing of them, so that all its records are newer than the topics' ids.
   */
  void open(Set<TopicPartition> partitions) {
    try {
      Map<String, TopicId> ids = kafka.topicIds(topicsOf(partitions)).join();
      Set<TopicPartition> present =
          partitions.stream().filter(each -> ids.containsKey(each.topic())).collect(toSet());
      Map<TopicPartition, OffsetAndMetadata> own = kafka.committed(present);
      Map<TopicPartition, OffsetAndMetadata> copies = kafka.copies(present);
      Map<TopicPartition, CompletableFuture<Long>> ends = kafka.highWatermarks(present);
      for (TopicPartition partition : present) {
        TopicId topic = requireNonNull(ids.get(partition.topic()));
        Place place =
            placeOf(
                partition,
                topic,
                Bookmark.of(own.get(partition)).on(topic),
                Bookmark.of(copies.get(partition)).on(topic),
                requireNonNull(ends.get(partition)));
        kafka.seek(partition, place.offset, place.epochs.before(place.offset));
        places.put(partition, place);
      }
    } catch (ConnectException ours) {
      throw ours;
    } catch (KafkaException | CompletionException e) {
      throw KafkaFailures.judge("Kafka has not given the committed offsets yet.", e);
    }
  }

  private Place placeOf(
      TopicPartition partition,
      TopicId topic,
      Bookmark own,
      Bookmark copy,
      CompletableFuture<Long> end) {
    boolean hasCopy = copy.mapping() != null || copy.limit() != null;
    boolean isMovedBack = hasCopy && own.offset() < copy.offset();
    if (isMovedBack) {
      LOG.warn(
          "The offset of {} was moved back to {}, but the intake goes on at {}. Each record before that counts, or has its dead letter. To read them again, give the intake another name.",
          partition,
          own.offset(),
          copy.offset());
    }
    Bookmark last = isMovedBack || (hasCopy && own.topic() == null) ? copy : own;
    long offset = isMovedBack ? copy.offset() : own.offset();
    // An operator who moves an offset on means to skip whatever comes before it.
    Place place =
        new Place(topic, offset == last.offset() ? last.leaderEpochOn(topic) : Optional.empty());
    place.offset = offset;
    place.next = place.offset;
    place.judgedBefore = last.judgedBefore();
    place.limit = last.limit();
    if (hasConverter) {
      place.unconverted.addAll(OffsetRuns.parse(last.unconverted()));
    }
    if (last.sentBefore() != null) {
      place.inheritedBefore = CompletableFuture.completedFuture(last.sentBefore());
    } else if (last.limit() != null) {
      place.inheritedBefore = end;
    }
    Mapping lastMapping = last.mapping();
    place.isMappingUnknown = lastMapping == null && last.limit() != null;
    if (lastMapping != null
        && mapping.differsFrom(lastMapping)
        && place.offset < place.inheritedBefore.join()) {
      throw new ConnectException(
          ("A converter, %s or %s has changed, but offsets %d to %d of %s may have been sent as other events, and could count twice."
                  + " Run the intake with the earlier settings until its consumer group has passed them, stop it in order, and change them then."
                  + " Or move the group's offsets past those records.")
              .formatted(
                  IntakeOptions.RENAME,
                  IntakeOptions.KIND,
                  place.offset,
                  place.inheritedBefore.join() - 1,
                  partition));
    }
    return place;
  }

  static Set<String> topicsOf(Collection<TopicPartition> partitions) {
    return partitions.stream().map(TopicPartition::topic).collect(toSet());
  }

  /** Whether the partition's name still belongs to the topic on which it was opened. */
  boolean isOn(TopicPartition partition, @Nullable TopicId current) {
    return place(partition).topic.equals(current);
  }

  long next(TopicPartition partition) {
    return place(partition).next;
  }

  /** Each record before that offset is saved, or is among the {@link LateRecords}. */
  void advance(TopicPartition partition, long next) {
    Place place = place(partition);
    place.next = Math.max(place.next, next);
  }

  /**
   * Takes note of a poll's records. Returns whether the log was cut back, so that they stand in the
   * places of others that were read before.
   */
  boolean polled(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    Place place = place(partition);
    ConsumerRecord<byte[], byte[]> first = records.get(0);
    boolean isCutBack = first.offset() < Math.max(place.next, place.polledBefore);
    if (isCutBack) {
      LOG.warn(
          "Kafka has lost the end of {}. The intake goes on at offset {}.",
          partition,
          first.offset());
      rewind(place, first.offset(), place.epochs.isNew(first));
    }
    records.forEach(place.epochs::add);
    place.polledBefore = records.get(records.size() - 1).offset() + 1;
    return isCutBack;
  }

  /** Unless the records from there on are known to be new, some may have been sent. */
  private static void rewind(Place place, long offset, boolean areNew) {
    if (areNew) {
      place.sentBefore = Math.min(place.sentBefore, offset);
      place.inheritedBefore = place.inheritedBefore.thenApply(end -> Math.min(end, offset));
    }
    place.epochs.forgetFrom(offset);
    place.next = Math.min(place.next, offset);
    place.offset = Math.min(place.offset, offset);
    place.judgedBefore = Math.min(place.judgedBefore, offset);
    place.unconverted.tailSet(offset).clear();
    place.announcedAtMicros = Micros.BEGINNING;
  }

  /** Such a record must not be sent, since it may have its letter. */
  boolean isJudged(TopicPartition partition, long offset) {
    return offset < place(partition).judgedBefore;
  }

  boolean mayHaveBeenSent(TopicPartition partition, long offset) {
    Place place = place(partition);
    Long sentBefore = place.allSentBefore();
    return (sentBefore == null || offset < sentBefore) && !place.unconverted.contains(offset);
  }

  /** The record may be sent once {@link #raiseLimits} has returned. */
  void converted(TopicPartition partition, long offset) {
    Place place = place(partition);
    if (place.unconverted.remove(offset) || offset >= place.sentBefore) {
      sending(partition, offset);
      place.announcedAtMicros = Micros.BEGINNING;
    }
  }

  /** Only for a record that can't {@linkplain #mayHaveBeenSent have been sent}. */
  void unconverted(TopicPartition partition, long offset) {
    place(partition).unconverted.add(offset);
  }

  /** For the ends that Kafka has failed to give. A later one is a bound too. */
  void askAgain() {
    Set<TopicPartition> unanswered = new HashSet<>(places.keySet());
    unanswered.removeIf(each -> !place(each).inheritedBefore.isCompletedExceptionally());
    kafka.highWatermarks(unanswered).forEach((each, end) -> place(each).inheritedBefore = end);
  }

  void sending(TopicPartition partition, long offset) {
    Place place = place(partition);
    place.sentBefore = Math.max(place.sentBefore, offset + 1);
  }

  /** Only after {@link #raiseLimits} for that partition. */
  SendLimit inherited(TopicPartition partition) {
    return requireNonNull(place(partition).inherited);
  }

  /**
   * Returns once these partitions' limits in Kafka let this task send what is due until then. Kafka
   * refuses the commit from a consumer that was thrown out, so the next task reads every limit by
   * which this one sends. A limit that need not rise is committed again now and then, so what this
   * task sends was polled before the next one asked where the partition ends.
   */
  void raiseLimits(Set<TopicPartition> partitions, long untilMicros) {
    Map<TopicPartition, Bookmark> raised = new HashMap<>();
    long nowMicros = MovingHold.monotonicMicros();
    for (TopicPartition partition : partitions) {
      Place place = place(partition);
      place.isMappingUnknown = false;
      SendLimit noted = place.limit;
      // The offsets may have expired, so the lack of a limit does not mean that none was sent.
      SendLimit before =
          noted == null ? SendLimit.first(settingsHash, untilMicros) : noted.seenWith(settingsHash);
      if (place.inherited == null) {
        place.inherited = before;
      }
      SendLimit limit = before.raisedTo(untilMicros);
      if (!limit.equals(noted) || place.announcedAtMicros < nowMicros - MEMBER_MICROS) {
        raised.put(partition, bookmark(place, place.offset, limit, false));
      }
    }
    if (raised.isEmpty()) {
      return;
    }
    try {
      kafka.commit(toCommit(raised));
      kafka.commitCopies(toCommit(raised));
    } catch (KafkaException e) {
      throw KafkaFailures.judge("Kafka has not taken the note of what may be sent yet.", e);
    }
    raised.forEach(
        (partition, bookmark) -> {
          Place place = place(partition);
          place.limit = bookmark.limit();
          place.announcedAtMicros = nowMicros;
        });
  }

  /**
   * Commits those offsets.
   *
   * @param letters has those of the refused records that they pass, if there are any
   * @param isLast whether the task sends no more of these partitions
   * @throws RetriableException if Kafka may have taken all of it, or none
   */
  void commit(
      Map<TopicPartition, Long> offsets, @Nullable LetterTransaction letters, boolean isLast) {
    Map<TopicPartition, Bookmark> next = new HashMap<>();
    offsets.forEach(
        (partition, offset) -> {
          Place place = place(partition);
          next.put(partition, bookmark(place, offset, place.limit, isLast));
        });
    if (next.isEmpty()) {
      return;
    }
    try {
      if (letters == null) {
        kafka.commit(toCommit(next));
      } else {
        letters.commit(toCommit(next));
      }
      next.forEach(
          (partition, bookmark) -> {
            place(partition).offset = bookmark.offset();
            place(partition).unconverted.headSet(bookmark.offset()).clear();
          });
      if (letters == null) {
        kafka.commitCopies(toCommit(next));
      }
    } catch (ConnectException ours) {
      throw ours;
    } catch (KafkaException e) {
      throw KafkaFailures.judge("Kafka has not confirmed a commit.", e);
    }
  }

  private Bookmark bookmark(Place place, long offset, @Nullable SendLimit limit, boolean isLast) {
    return new Bookmark(
        offset,
        place.topic,
        limit,
        place.judgedBefore,
        place.isMappingUnknown ? null : mapping,
        isLast || hasConverter ? place.allSentBefore() : null,
        OffsetRuns.format(place.unconverted.tailSet(offset)),
        place.epochs.before(offset));
  }

  private static Map<TopicPartition, OffsetAndMetadata> toCommit(
      Map<TopicPartition, Bookmark> bookmarks) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    bookmarks.forEach((partition, bookmark) -> offsets.put(partition, bookmark.toCommit()));
    return offsets;
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(places::remove);
  }

  private Place place(TopicPartition partition) {
    return requireNonNull(places.get(partition), "The partition is not open.");
  }
}
