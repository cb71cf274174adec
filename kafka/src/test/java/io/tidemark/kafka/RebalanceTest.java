package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No rebalance commits an offset past a record that was not dealt with. */
@Tag("slow")
class RebalanceTest extends TaskFixture {
  @Test
  void noOffsetIsCommittedPastRecordsThatWereBeingRetriedAtARebalance() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0, 1);
    put(sink, plain(0, now()));
    var retried = plain(0, now() + 3_600 * SECOND);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, retried);
    isThrownOut = false;

    sink.handOver(List.of(partition(0), partition(1)));
    sink.open(List.of(partition(0), partition(1)));
    put(sink, plain(1, now()));
    sink.commit();

    assertThat(kafka.seeks).containsEntry(partition(0), 1L);
    assertThat(List.of(committedOffset(0), committedOffset(1))).containsExactly(1L, 3L);
    put(sink, retried);
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  @Test
  void aTaskThatGetsAPartitionBackGoesOnWhereAnotherHasCommittedMeanwhile() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, plain(0, now()));
    isThrownOut = false;
    sink.close(List.of(partition(0)));

    committed.put(partition(0), new OffsetAndMetadata(5));
    sink.open(List.of(partition(0)));
    put(sink);
    sink.commit();

    assertThat(kafka.seeks).containsEntry(partition(0), 5L);
    assertThat(committedOffset(0)).isEqualTo(5);
  }

  @Test
  void nothingOfAPartitionThatWasTakenAwayIsSentOrCommitted() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0, 1);
    var retried = plain(0, now());
    isThrownOut = true;
    putUntilKafkaRefuses(sink, retried);
    isThrownOut = false;
    sink.close(List.of(partition(0)));

    put(sink, plain(1, now()));
    sink.commit();

    assertThat(isSaved(eventOf(retried, List.of()))).isFalse();
    assertThat(committed).containsOnlyKeys(partition(1));
  }

  /** Its successor may have another mapping, and takes such a record for one that none has sent. */
  @Test
  void aTaskThatWasThrownOutSendsNoRecordThatItPollsAfterwards() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    put(sink, plain(0, now()));
    sink.commit();
    // No session of a consumer is shorter.
    Thread.sleep(6_000);
    isThrownOut = true;
    var written = plain(0, now());

    assertThatThrownBy(() -> sink.put(List.of(written)))
        .hasCauseInstanceOf(CommitFailedException.class);

    assertThat(isSaved(eventOf(written, List.of()))).isFalse();
  }

  @Test
  void aTaskThatHandsOverCommitsPastARecordThatItHasJustRefused() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    put(sink, stamped(0, now() - 60 * SECOND), withTill(), plain(0, now()));

    sink.handOver(List.of(partition(0)));

    assertThat(committedOffset(0)).isEqualTo(3);
    assertThat(deadLetters).hasSize(2);
  }
}
