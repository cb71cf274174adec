package io.tidemark.connect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.cluster.KeyHash;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a record that is a dead letter for being in the future from counting when it is delivered
 * again, and its time has come. Before such a letter is written, a note goes into the metadata of
 * the partition's committed offset. No task sends a record that the note covers.
 */
final class RefusalNotes {
  private static final Pattern FORMAT =
      Pattern.compile("tidemark judged (\\d+) (-?\\d+)(?: (-?[0-9a-z]+))?");

  /** Written out, they stay below the 4,096 bytes of metadata that Kafka allows by default. */
  private static final int FILTER_BITS = 16_384;

  private static final int BITS_PER_RECORD = 8;

  /**
   * Each record before that offset has been saved or refused. It covers those of them whose time is
   * {@code fromMicros} or later and that pass the filter, as all do that were in the future.
   *
   * @param filter a Bloom filter of their offsets and Kafka timestamps. Offsets are committed by
   *     the topic's name, so a note may land on a topic that was made again, with other records
   */
  record Note(long untilOffset, long fromMicros, BigInteger filter) {
    static final Note NONE = new Note(0, Long.MAX_VALUE, BigInteger.ZERO);

    static Note of(SinkRecord refused, long timeMicros) {
      BigInteger filter = BigInteger.ZERO;
      for (int bit : bitsOf(refused)) {
        filter = filter.setBit(bit);
      }
      return new Note(refused.originalKafkaOffset() + 1, timeMicros, filter);
    }

    /** A note of an earlier version has no filter, which is as if all bits were set. */
    static Note of(@Nullable OffsetAndMetadata committed) {
      Matcher text = FORMAT.matcher(committed == null ? "" : committed.metadata());
      return text.matches()
          ? new Note(
              Long.parseLong(text.group(1)),
              Long.parseLong(text.group(2)),
              new BigInteger(requireNonNullElse(text.group(3), "-1"), Character.MAX_RADIX))
          : NONE;
    }

    Note and(Note other) {
      return new Note(
          Math.max(untilOffset, other.untilOffset),
          Math.min(fromMicros, other.fromMicros),
          filter.or(other.filter));
    }

    boolean covers(SinkRecord record, long timeMicros) {
      return record.originalKafkaOffset() < untilOffset
          && timeMicros >= fromMicros
          && Arrays.stream(bitsOf(record)).allMatch(filter::testBit);
    }

    OffsetAndMetadata at(long offset) {
      String bits = filter.toString(Character.MAX_RADIX);
      return new OffsetAndMetadata(
          offset, "tidemark judged " + untilOffset + " " + fromMicros + " " + bits);
    }

    private static int[] bitsOf(SinkRecord record) {
      String mark = record.originalKafkaOffset() + " " + record.timestamp() + " ";
      return IntStream.range(0, BITS_PER_RECORD)
          .map(turn -> Math.floorMod(KeyHash.hash(mark + turn), FILTER_BITS))
          .toArray();
    }
  }

  private final KafkaOffsets offsets;
  private final Map<TopicPartition, Note> notes = new HashMap<>();

  /** Where a next task would have to begin if no offset has been committed. */
  private final Map<TopicPartition, Long> firstOffsets = new HashMap<>();

  RefusalNotes(KafkaOffsets offsets) {
    this.offsets = offsets;
  }

  /** Reads the notes that it lacks. False if Kafka does not give them now. */
  boolean knows(Set<TopicPartition> partitions) {
    Set<TopicPartition> unknown = new HashSet<>(partitions);
    unknown.removeAll(notes.keySet());
    try {
      if (!unknown.isEmpty()) {
        Map<TopicPartition, OffsetAndMetadata> committed = offsets.committed(unknown);
        unknown.forEach(partition -> notes.put(partition, Note.of(committed.get(partition))));
      }
      return true;
    } catch (KafkaException notNow) {
      return false;
    }
  }

  /**
   * A note that may cover this record must be read again, with {@link #knows}. The topic may have
   * been made again, which removes its notes from Kafka and need not cause a rebalance.
   */
  void delivered(TopicPartition partition, long offset) {
    firstOffsets.merge(partition, offset, Math::min);
    if (offset < notes.getOrDefault(partition, Note.NONE).untilOffset()) {
      notes.remove(partition);
    }
  }

  boolean covers(TopicPartition partition, SinkRecord record, long timeMicros) {
    return notes.getOrDefault(partition, Note.NONE).covers(record, timeMicros);
  }

  /** Returns once Kafka has these too. It moves no offset. */
  void add(Map<TopicPartition, Note> more) {
    Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
    try {
      Map<TopicPartition, OffsetAndMetadata> committed = offsets.committed(more.keySet());
      more.forEach(
          (partition, note) -> {
            OffsetAndMetadata last = committed.get(partition);
            long offset =
                last != null ? last.offset() : requireNonNull(firstOffsets.get(partition));
            Note before = notes.getOrDefault(partition, Note.NONE);
            noted.put(
                partition, (offset < before.untilOffset() ? note.and(before) : note).at(offset));
          });
      offsets.commit(noted);
    } catch (KafkaException e) {
      throw new RetriableException("Kafka has not taken the note of a refusal yet.", e);
    }
    noted.forEach((partition, committed) -> notes.put(partition, Note.of(committed)));
  }

  /**
   * Throws unless the partition is still this task's, so that no other can have written a note. It
   * commits what is committed already, which Kafka refuses from a consumer that was thrown out.
   */
  void requireStillAssigned(TopicPartition partition) {
    try {
      OffsetAndMetadata last = offsets.committed(Set.of(partition)).get(partition);
      long first = requireNonNull(firstOffsets.get(partition));
      offsets.commit(Map.of(partition, last != null ? last : new OffsetAndMetadata(first)));
    } catch (KafkaException e) {
      throw new RetriableException("Kafka has not confirmed that the task has its partitions.", e);
    }
  }

  /** The same offsets, with the notes that they have not passed. None if it lacks some notes. */
  Map<TopicPartition, OffsetAndMetadata> keptIn(Map<TopicPartition, OffsetAndMetadata> next) {
    Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
    if (knows(next.keySet())) {
      next.forEach(
          (partition, plain) -> {
            Note note = notes.getOrDefault(partition, Note.NONE);
            noted.put(
                partition, plain.offset() < note.untilOffset() ? note.at(plain.offset()) : plain);
          });
    }
    return noted;
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(notes::remove);
    partitions.forEach(firstOffsets::remove);
  }
}
