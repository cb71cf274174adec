package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A topic is deleted and made again under a running task. */
@Tag("slow")
class NewTopicTest extends TaskFixture {
  private static final TopicId SECOND_TOPIC = new TopicId("kafka", "second");

  /** Kafka takes a commit by the topic's name, so the old one's may land on the new one. */
  @Test
  void noRefusalOrOffsetOfTheOldTopicKeepsARecordOfTheNewOneFromCounting() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    long ahead = now() + 240 * SECOND;
    put(sink, plain(0, now()), stamped(0, ahead), stamped(0, ahead + 3_600 * SECOND));
    assertThat(deadLettersOnceCommitted(sink)).hasSize(2);

    startOverOnTheSecondTopic(sink);
    var poll = List.of(plain(0, ahead), plain(0, ahead + MILLI), plain(0, ahead + SECOND));
    put(sink, poll);

    assertThat(poll).allMatch(record -> isSaved(eventOf(record, List.of())));
    assertThat(deadLettersOnceCommitted(sink)).hasSize(2);
    assertThat(Bookmark.of(committed.get(partition(0))).topic()).isEqualTo(SECOND_TOPIC);
  }

  /** The consumer has read on at its old position, so these records come again. */
  @Test
  void aRecordThatMayBeFromTheNewTopicGetsNoLetterUnderTheOldOnesOffset() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    offset = 300;
    put(sink, plain(0, now()));
    kafka.topic = SECOND_TOPIC;
    var refused = withTill();

    assertThatThrownBy(
            () -> {
              sink.put(List.of(refused));
              awaitDeadLetters(sink, 1);
            })
        .isInstanceOf(Committer.TopicReplaced.class);
    startOverOnTheSecondTopic(sink);
    sink.commit();

    assertThat(deadLetters).isEmpty();
    assertThat(committedOffset(0)).isZero();
    put(sink, refused);
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  @Test
  void aDeletedTopicIsLeftOutOfACommit() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    put(sink, plain(0, now()));
    kafka.topic = null;
    committed.clear();

    sink.commit();
    sink.handOver(List.of(partition(0)));

    assertThat(committed).isEmpty();
  }

  private void startOverOnTheSecondTopic(Task sink) {
    kafka.topic = SECOND_TOPIC;
    assertThatThrownBy(() -> pollForAWhile(sink)).isInstanceOf(Committer.TopicReplaced.class);
    sink.handOver(List.of(partition(0)));
    sink.open(List.of(partition(0)));
    assertThat(kafka.seeks).containsEntry(partition(0), 0L);
    offset = 0;
  }
}
