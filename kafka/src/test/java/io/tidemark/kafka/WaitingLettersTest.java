package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.connect.connector.Task;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Letters that Kafka does not take hold up their offsets, and nothing else. */
@Tag("slow")
class WaitingLettersTest extends TaskFixture {
  @Test
  void recordsCountAndTheHoldMovesWhileTheLettersTopicIsSilentOrFails() throws Exception {
    startCluster(1);
    var silent = new CompletableFuture<Void>();
    kafka.letterTopic = any -> silent;
    Task sink = sink(HOLD, 0);
    put(sink, plain(0, now()), withTill());
    pollUntilTheHoldMoves(sink);
    silent.completeExceptionally(new KafkaException("No leader."));
    pollUntilTheHoldMoves(sink);
    var later = plain(0, now());
    put(sink, later);
    sink.commit();

    assertThat(isSaved(eventOf(later, List.of()))).isTrue();
    assertThat(committedOffset(0)).isEqualTo(1);
    assertThat(kafka.seeks).as("it was not read again").containsEntry(partition(0), 0L);
    assertThat(sink.stuckSinceMicros()).isEqualTo(Micros.NEVER);

    kafka.letterTopic = any -> CompletableFuture.completedFuture(null);
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  @Test
  void aLetterThatKafkaRefusesHoldsUpOnlyItsOwnPartitionsOffset() throws Exception {
    startCluster(1);
    kafka.letterTopic =
        letters ->
            letters.stream()
                .filter(letter -> letter.partition().equals(partition(0)))
                .findFirst()
                .map(
                    letter ->
                        new LetterTransaction.Refused(letter, new KafkaException("Too large.")))
                .map(CompletableFuture::<Void>failedFuture)
                .orElse(CompletableFuture.completedFuture(null));
    Task sink = sink(Map.of(), 0, 1);

    put(
        sink,
        plain(0, now()),
        withTill(),
        plain(0, now()),
        record(1, now(), Map.of("kind", "neither")));
    awaitDeadLetters(sink, 1);
    sink.handOver(List.of(partition(0), partition(1)));

    assertThat(deadLetters).hasSize(1);
    assertThat(List.of(committedOffset(0), committedOffset(1))).containsExactly(1L, 4L);
  }

  @Test
  void aLetterOnItsWayIsDroppedWithItsPartitionOrWithTheEndOfItsLog() throws Exception {
    startCluster(1);
    var slow = new CompletableFuture<Void>();
    kafka.letterTopic = any -> slow;
    Task sink = sink(Map.of(), 0, 1);
    put(sink, record(1, now(), Map.of("kind", "neither")));
    pollForAWhile(sink);
    sink.close(List.of(partition(1)));
    delivered.clear();
    put(sink, withTill());
    pollForAWhile(sink);

    offset = 1;
    put(sink, plain(0, now()), plain(0, now()));
    slow.complete(null);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
    assertThat(committedOffset(1)).isZero();
  }

  @Test
  void recordsCountHoweverManyLettersWait() throws Exception {
    startCluster(1);
    var down = new CompletableFuture<Void>();
    kafka.letterTopic = any -> down;
    Task sink = sink(Map.of(), 0);
    for (int count = 0; count < LateRecords.ALWAYS_KEPT; count += 4_000) {
      put(
          sink,
          Stream.generate(() -> record(0, now(), Map.of("kind", "neither"))).limit(4_000).toList());
    }

    var good = plain(0, now());
    Throwable stop = catchThrowable(() -> sink.put(List.of(good)));

    assertThat(stop).isNull();
    assertThat(isSaved(eventOf(good, List.of()))).isTrue();
    sink.commit();
    assertThat(committedOffset(0)).isZero();
    down.complete(null);
    assertThat(deadLettersOnceCommitted(sink)).hasSize(LateRecords.ALWAYS_KEPT);
  }
}
