package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import io.tidemark.server.local.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A record from the future is a dead letter, and then never counts. */
@Tag("slow")
class FutureRecordsTest extends TaskFixture {
  @Test
  void aDeadLetterFromTheFutureDoesNotCountWhenItIsDeliveredAgainInItsTime() throws Exception {
    startCluster(1);
    EventsTask crashed = sink(0, HOLD, 0);
    put(crashed, plain(0, now()));
    unread.add(partition(0));
    long soon = now() + 150 * SECOND;
    // The note covers the second too, which the node stamps and saves.
    SinkRecord[] poll = {stamped(0, soon), plain(0, soon), stamped(0, soon + MILLI)};
    put(crashed, poll);
    awaitDeadLetters(crashed, 2);
    assertThat(deadLetters).hasSize(2).allMatch(letter -> letter.startsWith("in-the-future"));
    assertThat(committed.getOrDefault(partition(0), new OffsetAndMetadata(0)).offset()).isZero();

    // A task that commits before it has had those records must keep the note.
    committed.putAll(wouldCommit(sink(0, HOLD, 0), Map.of(partition(0), new OffsetAndMetadata(1))));
    stepTheClockOnTo(soon + MILLI);
    deadLetters.clear();
    EventsTask next = sink(0, HOLD, 0);
    put(next, poll);
    // The letters wait until the hold has passed their stamps.
    unread.clear();

    assertThat(deadLettersOnceCommitted(next)).hasSize(2);
    Event first = eventOf(poll[0], List.of());
    assertThat(isSaved(first)).isFalse();
  }

  @Test
  void aDeadLetterFromTheFutureDoesNotCountWhenATaskThatLostItsPartitionWakes() throws Exception {
    startCluster(1);
    EventsTask paused = sink(0, HOLD, 0);
    beginABacklog(paused);
    EventsTask next = sink(1, HOLD, 0);
    put(next, plain(0, now()));
    long soon = now() + 150 * SECOND;
    SinkRecord record = stamped(0, soon);
    put(next, record);
    awaitDeadLetters(next, 1);
    assertThat(deadLetters).singleElement().asString().startsWith("in-the-future");

    stepTheClockOnTo(soon);
    isThrownOut = true;
    // The worker may try again before it learns of it.
    for (int attempt = 0; attempt < 3; attempt++) {
      putUntilKafkaRefuses(paused, record);
    }

    assertThat(isSaved(eventOf(record, List.of()))).isFalse();
  }

  /** It may be thrown out during that pause, so it must not use a reading from after it. */
  @Test
  void aTaskThatStandsStillJustAfterACommitSendsNothingThatWasThenInTheFuture() throws Exception {
    startCluster(1);
    EventsTask paused = sink(0, HOLD, 0);
    beginABacklog(paused);
    long soon = now() + 150 * SECOND;
    SinkRecord record = stamped(0, soon);
    afterNextCommit =
        () -> {
          stepTheClockOnTo(soon);
          isThrownOut = true;
        };

    while (!isThrownOut) {
      assertThatThrownBy(() -> paused.put(List.of(record))).isInstanceOf(RetriableException.class);
    }

    assertThat(deadLetters).isEmpty();
    assertThat(isSaved(eventOf(record, List.of()))).isFalse();
  }

  /** Any copy that is sent may be held up, and reach a node when it is no longer in the future. */
  @Test
  void aDeadLetterFromTheFutureHasNeverBeenSent() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long far = now() + 3_600 * SECOND;

    put(sink, stamped(0, far), plain(0, far), plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(2)
        .allMatch(letter -> letter.startsWith("in-the-future"));
    assertThat(call("GET", "/metrics").lines().filter(line -> line.contains("in-the-future")))
        .singleElement()
        .asString()
        .endsWith(" 0.0");
  }

  @Test
  void aRecordThatIsJustAheadIsADeadLetterOnlyOnceTheFrontierHasPassedIt() throws Exception {
    cluster = LocalCluster.start(spec(1).settings(Map.of("max_uncertainty", "10s"))).awaitReady();
    EventsTask sink = sink(0, Map.of(), 0);
    put(sink, plain(0, now()));
    long soon = now() + 8 * SECOND;

    put(sink, stamped(0, soon));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
    assertThat(now()).isGreaterThan(soon);
  }
}
