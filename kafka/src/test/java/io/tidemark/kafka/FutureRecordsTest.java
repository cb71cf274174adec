package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.server.local.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.connect.connector.Task;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A record from the future is a dead letter, and then never counts. */
@Tag("slow")
class FutureRecordsTest extends TaskFixture {
  @Test
  void aDeadLetterFromTheFutureIsNotDeliveredAgainAfterACrash() throws Exception {
    startCluster(1);
    Task crashed = sink(HOLD, 0);
    put(crashed, plain(0, now()));
    unread.add(partition(0));
    long soon = now() + 150 * SECOND;
    // The node stamps and saves the second.
    var poll = List.of(stamped(0, soon), plain(0, soon), stamped(0, soon + MILLI));
    put(crashed, poll);
    awaitDeadLetters(crashed, 2);

    sink(HOLD, 0);

    assertThat(deadLetters).hasSize(2).allMatch(letter -> letter.startsWith("in-the-future"));
    assertThat(kafka.seeks).containsEntry(partition(0), 4L);
    assertThat(poll)
        .map(one -> isSaved(eventOf(one, List.of())))
        .containsExactly(false, true, false);
  }

  @Test
  void aDeadLetterFromTheFutureDoesNotCountWhenATaskThatLostItsPartitionWakes() throws Exception {
    startCluster(1);
    Task paused = sink(HOLD, 0);
    beginABacklog(paused);
    Task next = sink(HOLD, 0);
    put(next, plain(0, now()));
    long soon = now() + 150 * SECOND;
    var record = stamped(0, soon);
    put(next, record);
    awaitDeadLetters(next, 1);
    assertThat(deadLetters).singleElement().asString().startsWith("in-the-future");

    stepTheClockOnTo(soon);
    isThrownOut = true;
    // It may try again before it learns of it.
    for (int attempt = 0; attempt < 3; attempt++) {
      putUntilKafkaRefuses(paused, record);
    }

    assertThat(isSaved(eventOf(record, List.of()))).isFalse();
  }

  /** It may be thrown out during that pause, so it must not use a reading from after it. */
  @Test
  void aTaskThatStandsStillJustAfterACommitSendsNothingThatWasThenInTheFuture() throws Exception {
    startCluster(1);
    Task paused = sink(HOLD, 0);
    beginABacklog(paused);
    long soon = now() + 150 * SECOND;
    var record = stamped(0, soon);
    afterNextCommit =
        () -> {
          stepTheClockOnTo(soon);
          isThrownOut = true;
        };

    // By then a new reading raises its limit, which takes a commit.
    Thread.sleep(500);
    put(paused, record);
    pollForAWhile(paused);

    assertThat(isThrownOut).isTrue();
    assertThat(deadLetters).isEmpty();
    assertThat(isSaved(eventOf(record, List.of()))).isFalse();
  }

  /** Any copy that is sent may be held up, and reach a node when it is no longer in the future. */
  @Test
  void aDeadLetterFromTheFutureHasNeverBeenSent() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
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

  /** The second reading is as far behind the first as another node's may be. */
  @Test
  void aRecordThatWasWaitedForIsSentThoughTheNextReadingIsEarlier() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long due = readLatest(client) + 4 * SECOND;
    var events = List.of(eventOf(stamped(0, due), List.of()));
    var future = new FutureRecords(client);
    future.prepareFor(events);
    var isStepped = new AtomicBoolean();

    future.awaitNearlyDue(
        events,
        () -> {
          if (!isStepped.getAndSet(true)) {
            cluster.faults().jumpClock(0, -900);
          }
        });

    assertThat(future.judge(events.get(0))).isNull();
  }

  @Test
  void aRecordThatIsJustAheadIsADeadLetterOnlyOnceTheFrontierHasPassedIt() throws Exception {
    cluster = LocalCluster.start(spec(1).settings(Map.of("max_uncertainty", "10s"))).awaitReady();
    Task sink = sink(Map.of(), 0);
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
