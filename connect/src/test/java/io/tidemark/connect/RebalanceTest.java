package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connect.RefusalNotes.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No rebalance commits an offset past a record that was not dealt with. */
@Tag("slow")
class RebalanceTest extends TaskFixture {
  /** The worker drops the records, but after the next poll it takes them for delivered. */
  @Test
  void noOffsetIsCommittedPastRecordsThatWereBeingRetriedAtARebalance() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    SinkRecord refused = stampedOffBy(3_600 * SECOND);
    put(sink, refused);
    SinkRecord retried = plain(0, now() + 3_600 * SECOND);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, retried);
    isThrownOut = false;

    sink.close(List.of(partition(0), partition(1)));
    sink.open(List.of(partition(0), partition(1)));
    put(sink);
    put(sink, plain(1, now()));
    delivered.put(partition(0), new OffsetAndMetadata(2));

    Map<TopicPartition, OffsetAndMetadata> next = wouldCommit(sink, new HashMap<>(delivered));
    assertThat(next.get(partition(0)).offset()).isZero();
    assertThat(Note.of(next.get(partition(0))).covers(refused)).isTrue();
    assertThat(next.get(partition(1)).offset()).isEqualTo(3);

    put(sink, refused, retried);
    assertThat(deadLettersOnceCommitted(sink)).hasSizeGreaterThanOrEqualTo(2);
  }

  /** Going back would have dead letters delivered again whose notes are gone. */
  @Test
  void theOffsetOfARetryDoesNotUndoWhatAnotherTaskHasCommittedMeanwhile() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, plain(0, now()));
    isThrownOut = false;
    sink.close(List.of(partition(0)));

    position = offset = 5;
    committed.put(partition(0), new OffsetAndMetadata(5));
    sink.open(List.of(partition(0)));
    put(sink);

    assertThat(wouldCommit(sink, Map.of(partition(0), new OffsetAndMetadata(1)))).isEmpty();
    put(sink, plain(0, now()));
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** A worker that is paused as it gives up a partition still commits that one when it stops. */
  @Test
  void noOffsetIsCommittedForAPartitionThatTheTaskHasGivenUp() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    put(sink, plain(0, now()), plain(1, now()));
    OffsetAndMetadata before = committed.get(partition(1));
    sink.close(List.of(partition(1)));
    // The worker has dropped records that it was retrying, and gives them as delivered.
    delivered.put(partition(1), new OffsetAndMetadata(22));

    // It would fill in any offset that is left out.
    assertThat(sink.preCommit(new HashMap<>(delivered))).isEmpty();
    assertThat(committed.get(partition(1))).isEqualTo(before);
    assertThat(committed.get(partition(0)).offset()).isEqualTo(1);
  }

  /** The worker looks for them by the topic's name after transforms, so it may keep them. */
  @Test
  void retriedRecordsOfAPartitionThatWasTakenAwayAreLeftToItsNextTask() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    SinkRecord retried = plain(0, now());
    isThrownOut = true;
    putUntilKafkaRefuses(sink, retried);
    isThrownOut = false;
    sink.close(List.of(partition(0)));
    // Its next task has refused it.
    OffsetAndMetadata noted = Note.of(List.of(retried)).at(0, 1);
    committed.put(partition(0), noted);

    put(sink, retried);

    assertThat(isSaved(eventOf(retried, List.of()))).isFalse();
    assertThat(committed.get(partition(0))).isEqualTo(noted);
  }

  @Test
  void aPartitionThatTheWorkerNeverOpenedIsReadAgainWithItsNotes() throws Exception {
    startCluster(1);
    offset = 5;
    SinkRecord refused = plain(0, now());
    committed.put(partition(0), Note.of(List.of(refused)).at(5, 1));
    EventsTask sink = sink(0, Map.of());
    owned = Set.of(partition(0));
    position = 6;

    put(sink, refused);

    assertThat(seeks).containsExactly(Map.entry(partition(0), 5L));
    OffsetAndMetadata next = wouldCommit(sink, delivered).get(partition(0));
    assertThat(next.offset()).isEqualTo(5);
    assertThat(Note.of(next).covers(refused)).isTrue();
    // Nor was it sent: it would be found now, and its offset would be free.
    put(sink, refused);
    for (int round = 0; round < 10; round++) {
      Thread.sleep(50);
      put(sink);
      assertThat(wouldCommit(sink, delivered).get(partition(0)).offset()).isEqualTo(5);
    }
  }

  @Test
  void anIdlePartitionThatTheWorkerNeverOpenedIsOpenedOnceItHasAPosition() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of());
    owned = Set.of(partition(0));
    position = -1;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    assertThat(seeks).isEmpty();

    position = 0;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    put(sink, plain(0, now()));

    assertThat(seeks).containsExactly(Map.entry(partition(0), 0L));
    assertThat(mayCommit(sink, delivered)).isTrue();
  }
}
