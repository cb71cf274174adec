package io.tidemark.kafka;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The leader epochs of the records that a task has read of one partition. */
final class LeaderEpochs {
  /** By the offset of each one's first record. */
  private final NavigableMap<Long, Integer> epochs = new TreeMap<>();

  /** {@code earlier} stands for all records before the task's first. */
  LeaderEpochs(Optional<Integer> earlier) {
    earlier.ifPresent(epoch -> epochs.put(-1L, epoch));
  }

  /** Records come in the order of their offsets. */
  void add(ConsumerRecord<?, ?> record) {
    if (record.leaderEpoch().isPresent() && (epochs.isEmpty() || isNew(record))) {
      epochs.put(record.offset(), record.leaderEpoch().get());
    }
  }

  /** Whether it is known to have been written under a later leader than all records so far. */
  boolean isNew(ConsumerRecord<?, ?> record) {
    return !epochs.isEmpty() && record.leaderEpoch().orElse(-1) > epochs.lastEntry().getValue();
  }

  void forgetFrom(long offset) {
    epochs.tailMap(offset).clear();
  }

  /** That of the last record before the offset. */
  Optional<Integer> before(long offset) {
    return Optional.ofNullable(epochs.lowerEntry(offset)).map(Map.Entry::getValue);
  }
}
