package io.tidemark.connect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.cluster.KeyHash;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a dead letter from counting when it is delivered again, and its time has come or the
 * settings have changed. Before the letter is written, a note goes into the metadata of the
 * partition's committed offset. No task sends a record that the note covers. The same metadata has
 * the partition's {@link SendLimit} and {@link TopicId}.
 */
final class RefusalNotes {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalNotes.class);

  private static final Pattern FORMAT =
      Pattern.compile("tidemark judged (\\d+) (-?\\d+)(?: (-?[0-9a-z]+)(?: (\\d+))?)?");

  /** Written out, they stay below the 4,096 bytes of metadata that Kafka allows by default. */
  private static final int FILTER_BITS = 16_384;

  /** Of all filters in a commit, about 200 KB. Kafka writes it as one batch, of 1 MB at most. */
  private static final int COMMIT_BITS = 64 * FILTER_BITS;

  private static final int BITS_PER_RECORD = 8;

  /**
   * Each record before that offset has been saved or refused. It covers those of them whose Kafka
   * timestamp is at most {@code latestMillis} and that pass the filter, as all do that were
   * refused.
   *
   * @param filter a Bloom filter of their offsets and Kafka timestamps. Offsets are committed by
   *     the topic's name, so a note may land on a topic that was made again, with other records
   */
  record Note(long untilOffset, long latestMillis, BigInteger filter) {
    static final Note NONE = new Note(0, Long.MIN_VALUE, BigInteger.ZERO);

    static Note of(List<SinkRecord> refused) {
      long untilOffset = 0;
      long latestMillis = Long.MIN_VALUE;
      byte[] bigEndian = new byte[FILTER_BITS / Byte.SIZE];
      for (SinkRecord record : refused) {
        untilOffset = Math.max(untilOffset, record.originalKafkaOffset() + 1);
        latestMillis = Math.max(latestMillis, timestampOf(record));
        for (int bit : bitsOf(record)) {
          bigEndian[bigEndian.length - 1 - bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
      }
      return new Note(untilOffset, latestMillis, new BigInteger(1, bigEndian));
    }

    /**
     * A note of an earlier version covers all: it has no filter, and its time is in microseconds.
     */
    static Note of(@Nullable OffsetAndMetadata committed) {
      Matcher text = FORMAT.matcher(committed == null ? "" : committed.metadata());
      if (!text.lookingAt()) {
        return NONE;
      }
      var filter = new BigInteger(requireNonNullElse(text.group(3), "-1"), Character.MAX_RADIX);
      int bits = text.group(4) == null ? FILTER_BITS : Integer.parseInt(text.group(4));
      for (; bits < FILTER_BITS; bits *= 2) {
        filter = filter.or(filter.shiftLeft(bits));
      }
      return new Note(Long.parseLong(text.group(1)), Long.parseLong(text.group(2)), filter);
    }

    Note and(Note other) {
      return new Note(
          Math.max(untilOffset, other.untilOffset),
          Math.max(latestMillis, other.latestMillis),
          filter.or(other.filter));
    }

    boolean covers(SinkRecord record) {
      return record.originalKafkaOffset() < untilOffset
          && timestampOf(record) <= latestMillis
          && Arrays.stream(bitsOf(record)).allMatch(filter::testBit);
    }

    /**
     * For a commit of so many partitions. The filter is folded in half until it fits in its share,
     * so it passes all that it did, and perhaps more.
     */
    OffsetAndMetadata at(long offset, int partitions) {
      BigInteger folded = filter.and(ones(FILTER_BITS));
      int bits = FILTER_BITS;
      while (bits > Math.max(1, COMMIT_BITS / partitions)) {
        bits /= 2;
        folded = folded.shiftRight(bits).or(folded.and(ones(bits)));
      }
      String text = folded.toString(Character.MAX_RADIX) + " " + bits;
      return new OffsetAndMetadata(
          offset, "tidemark judged " + untilOffset + " " + latestMillis + " " + text);
    }

    OffsetAndMetadata keptIn(OffsetAndMetadata plain, int partitions) {
      return plain.offset() < untilOffset ? at(plain.offset(), partitions) : plain;
    }

    private static BigInteger ones(int bits) {
      return BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE);
    }

    private static long timestampOf(SinkRecord record) {
      return requireNonNullElse(record.timestamp(), Long.MIN_VALUE);
    }

    private static int[] bitsOf(SinkRecord record) {
      String mark = record.originalKafkaOffset() + " " + record.timestamp() + " ";
      return IntStream.range(0, BITS_PER_RECORD)
          .map(turn -> Math.floorMod(KeyHash.hash(mark + turn), FILTER_BITS))
          .toArray();
    }
  }

  private final KafkaOffsets offsets;
  private final long settingsHash;
  private final Map<TopicPartition, Note> notes = new HashMap<>();

  /** Where a next task would have to begin if no offset has been committed. */
  private final Map<TopicPartition, Long> firstOffsets = new HashMap<>();

  /** The offset of the last commit, whether or not Kafka took it, once there is one. */
  private final Map<TopicPartition, Long> committedOffsets = new HashMap<>();

  /** The first record that has come since from before that offset, as of a topic made again. */
  private final Map<TopicPartition, Long> rewoundOffsets = new HashMap<>();

  /** As Kafka has them. A partition has none until a task has had records of it. */
  private final Map<TopicPartition, SendLimit> limits = new HashMap<>();

  /** What the tasks before this one may have sent. */
  private final Map<TopicPartition, SendLimit> inherited = new HashMap<>();

  /** The topic that the partition's offsets belong to, which need not exist any more. */
  private final Map<TopicPartition, TopicId> topics = new HashMap<>();

  RefusalNotes(KafkaOffsets offsets, long settingsHash) {
    this.offsets = offsets;
    this.settingsHash = settingsHash;
  }

  /** Unless its committed offset names another, it is of the topic that has the name now. */
  void opened(TopicPartition partition) {
    topics.compute(partition, (same, none) -> offsets.topicId(partition));
  }

  /**
   * Whether the consumer's position belongs to another topic than the one that it fetches from. The
   * caller must then send it back to 0, and use no record that it has polled. Only after {@link
   * #knows}.
   */
  boolean startsOver(TopicPartition partition) {
    TopicId current = offsets.topicId(partition);
    if (current == null) {
      return false;
    }
    boolean isReplaced = current.replaces(topics.get(partition));
    if (isReplaced) {
      if (offsets.position(partition) == 0) {
        // Not yet: a seek to where it is would not discard what it has fetched of the old topic.
        return false;
      }
      committedOffsets.put(partition, 0L);
      rewoundOffsets.put(partition, 0L);
      notes.remove(partition);
    }
    topics.put(partition, current);
    return isReplaced;
  }

  /** Reads the notes that it lacks. False if Kafka does not give them now. */
  boolean knows(Set<TopicPartition> partitions) {
    Set<TopicPartition> unknown = new HashSet<>(partitions);
    unknown.removeAll(notes.keySet());
    try {
      if (!unknown.isEmpty()) {
        Map<TopicPartition, OffsetAndMetadata> committed = offsets.committed(unknown);
        for (TopicPartition partition : unknown) {
          OffsetAndMetadata last = committed.get(partition);
          limits.compute(partition, (same, before) -> SendLimit.of(last));
          if (last != null) {
            TopicId named = TopicId.of(last);
            // Only the first says where the consumer began.
            if (named != null && !committedOffsets.containsKey(partition)) {
              topics.put(partition, named);
            }
            committedOffsets.put(partition, last.offset());
          }
          notes.put(partition, noteIn(partition, last));
        }
      }
      return true;
    } catch (KafkaException notNow) {
      return false;
    }
  }

  /** One that names an earlier topic is void. Its filter may pass any of the new one's records. */
  private Note noteIn(TopicPartition partition, @Nullable OffsetAndMetadata last) {
    TopicId topic = topics.get(partition);
    return last != null && topic != null && topic.replaces(TopicId.of(last))
        ? Note.NONE
        : Note.of(last);
  }

  /**
   * A note that may cover this record must be read again, with {@link #knows}. The topic may have
   * been made again, which removes its notes from Kafka and need not cause a rebalance.
   */
  void delivered(TopicPartition partition, long offset) {
    polled(partition, offset);
    if (offset < committedOffsets.getOrDefault(partition, 0L)) {
      rewoundOffsets.merge(partition, offset, Math::min);
    }
    if (offset < notes.getOrDefault(partition, Note.NONE).untilOffset()) {
      notes.remove(partition);
    }
  }

  /** A partition's first commit does not pass this record, even if the task is never given it. */
  void polled(TopicPartition partition, long offset) {
    firstOffsets.merge(partition, offset, Math::min);
  }

  boolean covers(TopicPartition partition, SinkRecord record) {
    return notes.getOrDefault(partition, Note.NONE).covers(record);
  }

  /** Returns once Kafka has notes that cover those records. */
  void addRefused(List<SinkRecord> refused) {
    if (!refused.isEmpty()) {
      add(
          refused.stream()
              .collect(
                  Collectors.groupingBy(
                      EventsTask::partitionOf,
                      Collectors.collectingAndThen(Collectors.toList(), Note::of))));
    }
  }

  /** Returns once Kafka has these too. */
  void add(Map<TopicPartition, Note> more) {
    Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
    try {
      Map<TopicPartition, OffsetAndMetadata> committed = offsets.committed(more.keySet());
      more.forEach(
          (partition, note) -> {
            long offset = offsetToKeep(partition, committed.get(partition));
            Note before = notes.getOrDefault(partition, Note.NONE);
            Note both = offset < before.untilOffset() ? note.and(before) : note;
            noted.put(partition, withTopicAndLimit(partition, both.at(offset, more.size())));
          });
      commit(noted);
    } catch (KafkaException e) {
      throw new RetriableException("Kafka has not taken the note of a refusal yet.", e);
    }
    noted.forEach((partition, committed) -> notes.put(partition, Note.of(committed)));
  }

  /**
   * Returns once these partitions' limits in Kafka let this task send what is due until then. It
   * moves no offset on. Kafka refuses the commit from a consumer that was thrown out, so the next
   * task reads every limit by which this one sends.
   */
  void raiseLimits(Set<TopicPartition> partitions, long untilMicros) {
    Map<TopicPartition, SendLimit> raised = new HashMap<>();
    try {
      for (TopicPartition partition : partitions) {
        // The offsets may have been reset, so the lack of a limit does not mean that none was sent.
        SendLimit noted = limits.get(partition);
        SendLimit before =
            noted == null
                ? SendLimit.first(settingsHash, untilMicros)
                : noted.seenWith(settingsHash);
        inherited.putIfAbsent(partition, before);
        SendLimit limit = before.raisedTo(untilMicros);
        if (!limit.equals(noted) || rewoundOffsets.containsKey(partition)) {
          raised.put(partition, limit);
        }
      }
      if (raised.isEmpty()) {
        return;
      }
      Map<TopicPartition, OffsetAndMetadata> committed = offsets.committed(raised.keySet());
      Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
      raised.forEach(
          (partition, limit) -> {
            OffsetAndMetadata last = committed.get(partition);
            var plain = new OffsetAndMetadata(offsetToKeep(partition, last));
            OffsetAndMetadata noted = noteIn(partition, last).keptIn(plain, raised.size());
            next.put(partition, limit.addedTo(withTopic(partition, noted)));
          });
      commit(next);
    } catch (KafkaException e) {
      throw new RetriableException("Kafka has not taken the note of what may be sent yet.", e);
    }
    limits.putAll(raised);
  }

  /** An offset that has gone was deleted with its topic, and a new one begins at 0. */
  private long offsetToKeep(TopicPartition partition, @Nullable OffsetAndMetadata last) {
    if (last == null) {
      return committedOffsets.containsKey(partition)
          ? 0
          : requireNonNull(firstOffsets.get(partition));
    }
    return Math.min(last.offset(), rewoundOffsets.getOrDefault(partition, Long.MAX_VALUE));
  }

  private void commit(Map<TopicPartition, OffsetAndMetadata> next) {
    offsets.commit(next);
    next.forEach((partition, committed) -> committedOffsets.put(partition, committed.offset()));
    next.keySet().forEach(rewoundOffsets::remove);
  }

  /** Only after {@link #raiseLimits} for that partition. */
  SendLimit inherited(TopicPartition partition) {
    return requireNonNull(inherited.get(partition));
  }

  private OffsetAndMetadata withTopic(TopicPartition partition, OffsetAndMetadata next) {
    TopicId topic = topics.get(partition);
    return topic == null ? next : topic.addedTo(next);
  }

  private OffsetAndMetadata withTopicAndLimit(TopicPartition partition, OffsetAndMetadata next) {
    SendLimit limit = limits.get(partition);
    OffsetAndMetadata named = withTopic(partition, next);
    return limit == null ? named : limit.addedTo(named);
  }

  /**
   * Commits these offsets, with the notes that they have not passed. It leaves out topics that are
   * known to have gone, and never throws: without the commit, records are only read again.
   */
  void tryToCommit(Map<TopicPartition, OffsetAndMetadata> next) {
    if (!knows(next.keySet())) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
    next.forEach(
        (partition, plain) -> {
          committedOffsets.replace(partition, plain.offset());
          Note note = notes.getOrDefault(partition, Note.NONE);
          noted.put(partition, withTopicAndLimit(partition, note.keptIn(plain, next.size())));
        });
    noted.keySet().removeIf(this::hasGone);
    try {
      if (!noted.isEmpty()) {
        offsets.commit(noted);
      }
    } catch (KafkaException e) {
      LOG.warn("Offsets were not committed, so records may be read again. {}", e.toString());
    }
  }

  private boolean hasGone(TopicPartition partition) {
    return topics.containsKey(partition) && offsets.topicId(partition) == null;
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(notes::remove);
    partitions.forEach(firstOffsets::remove);
    partitions.forEach(committedOffsets::remove);
    partitions.forEach(rewoundOffsets::remove);
    partitions.forEach(limits::remove);
    partitions.forEach(inherited::remove);
    partitions.forEach(topics::remove);
  }
}
