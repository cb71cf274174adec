package io.tidemark.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A Kafka that keeps commits and letters, and never tells the holds where a partition ends. */
class FakeOffsets implements KafkaOffsets {
  final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
  final Map<TopicPartition, OffsetAndMetadata> copies = new HashMap<>();
  final Map<TopicPartition, Long> seeks = new HashMap<>();
  final List<String> letters = new ArrayList<>();

  /** The partitions of all topics, also those that no task reads. */
  volatile Set<TopicPartition> existing = Set.of();

  final AtomicInteger searches = new AtomicInteger();

  Optional<Integer> soughtEpoch = Optional.empty();

  /** What the letters' topic answers. */
  Function<List<DeadLetter>, CompletableFuture<Void>> letterTopic =
      any -> CompletableFuture.completedFuture(null);

  /** That of every topic. Null once they are deleted. */
  TopicId topic = new TopicId("kafka", "first");

  CompletableFuture<Long> highWatermark = CompletableFuture.completedFuture(1_000L);

  @Override
  public String clusterId() {
    return "kafka";
  }

  @Override
  public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Set<TopicPartition>> partitionsOf(Predicate<String> topics) {
    searches.incrementAndGet();
    return CompletableFuture.completedFuture(
        existing.stream().filter(one -> topics.test(one.topic())).collect(Collectors.toSet()));
  }

  @Override
  public long position(TopicPartition partition) {
    return -1;
  }

  @Override
  public void seek(TopicPartition partition, long offset, Optional<Integer> leaderEpoch) {
    seeks.put(partition, offset);
    soughtEpoch = leaderEpoch;
  }

  @Override
  public Map<TopicPartition, CompletableFuture<Long>> highWatermarks(Set<TopicPartition> asked) {
    Map<TopicPartition, CompletableFuture<Long>> ends = new HashMap<>();
    asked.forEach(partition -> ends.put(partition, highWatermark));
    return ends;
  }

  @Override
  public CompletableFuture<Map<String, TopicId>> topicIds(Set<String> topics) {
    Map<String, TopicId> ids = new HashMap<>();
    topics.forEach(name -> ids.compute(name, (same, none) -> topic));
    return CompletableFuture.completedFuture(ids);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return Map.copyOf(committed);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> copies(Set<TopicPartition> partitions) {
    return Map.copyOf(copies);
  }

  @Override
  public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    committed.putAll(offsets);
  }

  @Override
  public void commitCopies(Map<TopicPartition, OffsetAndMetadata> offsets) {
    copies.putAll(offsets);
  }

  @Override
  public LetterTransaction writeLetters(List<DeadLetter> refused) {
    CompletableFuture<Void> written = letterTopic.apply(refused);
    return new LetterTransaction() {
      private boolean isAsked;

      @Override
      public CompletableFuture<Void> written() {
        return written;
      }

      @Override
      public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        isAsked = true;
        commitWithLetters(offsets, refused);
      }

      @Override
      public boolean mayHaveCommitted() {
        return isAsked;
      }

      @Override
      public void abort() {}
    };
  }

  void commitWithLetters(Map<TopicPartition, OffsetAndMetadata> offsets, List<DeadLetter> written) {
    committed.putAll(offsets);
    copies.putAll(offsets);
    written.forEach(letter -> letters.add(letter.reason()));
  }
}
