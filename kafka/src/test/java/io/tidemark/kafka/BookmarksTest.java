package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Test;

/** Where a partition's next task begins, and whether it may. */
class BookmarksTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final Mapping MAPPING = new Mapping(1, 7L);
  private static final Mapping OTHER_MAPPING = new Mapping(2, 7L);

  private final FakeOffsets kafka = new FakeOffsets();

  @Test
  void anOffsetCanBeMovedOnButNotBack() {
    commit(send(open(MAPPING), 10), 10, false);

    assertThat(startAfter(new OffsetAndMetadata(3))).isEqualTo(10);
    assertThat(startAfter(null)).isEqualTo(10);
    assertThat(startAfter(new OffsetAndMetadata(12))).isEqualTo(12);
  }

  @Test
  void aResetDoesNotHideWhatWasSent() {
    send(open(MAPPING), 10);
    kafka.committed.clear();

    Bookmarks next = open(MAPPING);
    next.raiseLimits(Set.of(PARTITION), 50);

    assertThat(next.inherited(PARTITION).untilMicros()).isEqualTo(100);
    assertThatThrownBy(() -> open(OTHER_MAPPING)).hasMessageContaining("count twice");
  }

  @Test
  void onlyAnOffsetThatNamesAnotherTopicOfThisClusterIsVoid() {
    assertThat(startAfter(new OffsetAndMetadata(7, "tidemark topic kafka earlier"))).isZero();
    assertThat(startAfter(new OffsetAndMetadata(7, "tidemark topic kafka first"))).isEqualTo(7);
    assertThat(startAfter(new OffsetAndMetadata(7, "tidemark topic mirrored other"))).isEqualTo(7);
    assertThat(startAfter(new OffsetAndMetadata(7, "set by hand"))).isEqualTo(7);
  }

  @Test
  void theMappingMayChangeAfterAnOrderlyStopThoughMoreRecordsHaveCome() {
    commit(send(open(MAPPING), 10), 10, true);

    send(open(OTHER_MAPPING), 11);

    assertThatThrownBy(() -> open(MAPPING)).hasMessageContaining("offsets 10 to 999");
  }

  @Test
  void theMappingMayNotChangeWhileASentRecordIsUncommitted() {
    commit(send(open(MAPPING), 10), 4, true);

    assertThatThrownBy(() -> open(OTHER_MAPPING))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("offsets 4 to 9");
  }

  @Test
  void afterACrashTheMappingMayChangeOnceTheOffsetHasPassedTheEndOfThatTime() {
    send(open(MAPPING), 10);
    commit(open(MAPPING), 20, true);
    assertThatThrownBy(() -> open(OTHER_MAPPING)).hasMessageContaining("offsets 20 to 999");

    kafka.highWatermark = CompletableFuture.completedFuture(5_000L);
    commit(open(MAPPING), 1_000, true);

    assertThat(open(OTHER_MAPPING).next(PARTITION)).isEqualTo(1_000);
  }

  @Test
  void aLeaderThatIsDownDelaysOnlyAChangeOfTheMapping() {
    send(open(MAPPING), 10);
    kafka.highWatermark = CompletableFuture.failedFuture(new TimeoutException());
    Bookmarks next = open(MAPPING);
    commit(next, 10, true);
    assertThatThrownBy(() -> open(OTHER_MAPPING)).isInstanceOf(RetriableException.class);

    kafka.highWatermark = CompletableFuture.completedFuture(10L);
    next.askAgain();
    commit(next, 10, true);

    assertThat(Bookmark.of(kafka.committed.get(PARTITION)).sentBefore()).isEqualTo(10);
  }

  @Test
  void aLogThatWasCutBackIsReadOnFromTheCut() {
    Bookmarks task = send(open(MAPPING), 10);
    commit(task, 10, false);

    task.advance(PARTITION, 10);
    assertThat(task.polled(PARTITION, List.of(recordAt(6, 1)))).isTrue();
    send(task, 7);

    assertThat(open(MAPPING).next(PARTITION)).isEqualTo(6);
  }

  @Test
  void theNextTaskGivesKafkaTheEpochOfTheLastRecordBeforeItsOffset() {
    Bookmarks task = open(MAPPING);
    task.polled(PARTITION, List.of(recordAt(0, 3), recordAt(1, 3), recordAt(2, 5)));

    commit(task, 2, false);
    assertThat(epochAtTheNextStart()).hasValue(3);
    commit(task, 3, false);
    assertThat(epochAtTheNextStart()).hasValue(5);

    // Neither a task that has read nothing nor a reset loses it.
    commit(send(open(MAPPING), 3), 3, true);
    kafka.committed.clear();
    assertThat(epochAtTheNextStart()).hasValue(5);
  }

  @Test
  void noEpochGoesWithAnOffsetThatWasMovedOnOrIsOfAnotherLog() {
    Bookmarks task = open(MAPPING);
    task.polled(PARTITION, List.of(recordAt(0, 3)));
    commit(task, 1, false);

    kafka.topic = new TopicId("kafka", "second");
    assertThat(epochAtTheNextStart()).isEmpty();
    kafka.topic = new TopicId("mirror", "other");
    assertThat(epochAtTheNextStart()).isEmpty();
    kafka.topic = new TopicId("kafka", "first");
    kafka.committed.put(PARTITION, new OffsetAndMetadata(9));
    assertThat(epochAtTheNextStart()).isEmpty();
  }

  @Test
  void onlyRecordsOfALaterLeaderAreKnownNotToHaveBeenSent() {
    Bookmarks task = open(MAPPING);
    task.polled(PARTITION, List.of(recordAt(5, 3), recordAt(9, 3)));
    send(task, 10);

    task.polled(PARTITION, List.of(recordAt(5, 3), recordAt(8, 3)));
    assertThat(task.mayHaveBeenSent(PARTITION, 6)).isTrue();
    task.polled(PARTITION, List.of(recordAt(6, 4)));
    assertThat(task.mayHaveBeenSent(PARTITION, 6)).isFalse();
    assertThat(task.mayHaveBeenSent(PARTITION, 5)).isTrue();
  }

  @Test
  void aConvertersOtherSettingsMayNotChangeAcrossACrashUnlessVersion040NotedNone() {
    var changed = new Mapping(MAPPING.hash(), 8L);
    send(open(MAPPING), 10);
    assertThatThrownBy(() -> open(changed)).hasMessageContaining("count twice");

    String of040 = "tidemark topic kafka first; tidemark sent 0 100 -5; tidemark mapping 1";
    kafka.committed.put(PARTITION, new OffsetAndMetadata(4, of040));

    assertThat(open(changed).next(PARTITION)).isEqualTo(4);
    assertThatThrownBy(() -> open(OTHER_MAPPING)).hasMessageContaining("count twice");
  }

  private Optional<Integer> epochAtTheNextStart() {
    open(MAPPING);
    return kafka.soughtEpoch;
  }

  private static ConsumerRecord<byte[], byte[]> recordAt(long offset, int leaderEpoch) {
    return Records.of(0, offset, 1, "shop", "{}", Optional.of(leaderEpoch));
  }

  /** As 0.3.0 and 0.2.0 wrote them. */
  @Test
  void theMetadataOfEarlierVersionsKeepsItsMeaning() {
    String text = "tidemark judged 9 1799 2ps 16384; tidemark topic c t; tidemark sent -5 70 -60";
    var expected =
        new Bookmark(
            3,
            new TopicId("c", "t"),
            new SendLimit(-5, 70, -60),
            9,
            null,
            null,
            "",
            Optional.empty());

    assertThat(Bookmark.of(new OffsetAndMetadata(3, text))).isEqualTo(expected);
    assertThat(Bookmark.of(expected.toCommit())).isEqualTo(expected);
    assertThat(Bookmark.of(new OffsetAndMetadata(3, "tidemark judged 9 17; tidemark sent 1 2 3 4")))
        .isEqualTo(
            new Bookmark(3, null, new SendLimit(1, 2, 3), 9, null, null, "", Optional.empty()));
  }

  private Bookmarks open(Mapping mapping) {
    var task = new Bookmarks(kafka, 0, mapping, false);
    task.open(Set.of(PARTITION));
    return task;
  }

  private static Bookmarks send(Bookmarks task, long before) {
    task.raiseLimits(Set.of(PARTITION), 100);
    task.sending(PARTITION, before - 1);
    return task;
  }

  private static void commit(Bookmarks task, long offset, boolean isLast) {
    task.commit(Map.of(PARTITION, offset), null, isLast);
  }

  private long startAfter(OffsetAndMetadata set) {
    kafka.committed.compute(PARTITION, (same, before) -> set);
    open(MAPPING);
    return kafka.seeks.get(PARTITION);
  }
}
