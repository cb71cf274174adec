package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Test;

/** Where a partition's next task begins, and whether it may. */
class BookmarksTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final long MAPPING = 1;
  private static final long OTHER_MAPPING = 2;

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

    task.rewind(PARTITION, 6);
    send(task, 7);

    assertThat(open(MAPPING).next(PARTITION)).isEqualTo(6);
  }

  /** As 0.3.0 and 0.2.0 wrote them. */
  @Test
  void theMetadataOfEarlierVersionsKeepsItsMeaning() {
    String text = "tidemark judged 9 1799 2ps 16384; tidemark topic c t; tidemark sent -5 70 -60";
    var expected =
        new Bookmark(3, new TopicId("c", "t"), new SendLimit(-5, 70, -60), 9, null, null, "");

    assertThat(Bookmark.of(new OffsetAndMetadata(3, text))).isEqualTo(expected);
    assertThat(Bookmark.of(expected.toCommit())).isEqualTo(expected);
    assertThat(Bookmark.of(new OffsetAndMetadata(3, "tidemark judged 9 17; tidemark sent 1 2 3 4")))
        .isEqualTo(new Bookmark(3, null, new SendLimit(1, 2, 3), 9, null, null, ""));
  }

  private Bookmarks open(long mapping) {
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
    task.commit(Map.of(PARTITION, offset), List.of(), isLast);
  }

  private long startAfter(OffsetAndMetadata set) {
    kafka.committed.compute(PARTITION, (same, before) -> set);
    open(MAPPING);
    return kafka.seeks.get(PARTITION);
  }
}
