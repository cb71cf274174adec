package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What moves a task's hold on, and what must not. */
@Tag("slow")
class HoldProgressTest extends TaskFixture {
  @Test
  void aPartitionThatWaitsForItsTurnInABacklogKeepsItsHold() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0, 1);
    put(sink, plain(0, now()), plain(1, now()));
    long start = now();
    unread.add(partition(1));
    Thread.sleep(2_000);

    for (long time = start; time < start + 4 * SECOND; time += 100 * MILLI) {
      put(sink, stamped(0, time));
      Thread.sleep(100);
    }
    put(sink, stamped(1, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void recordsFromAFastClockDoNotMoveTheHoldPastABacklog() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    Thread.sleep(2_000);

    for (ConsumerRecord<byte[], byte[]> fast :
        List.of(plain(0, now() + 20 * SECOND), stamped(0, now() + 3_600 * SECOND))) {
      put(sink, stamped(0, start), fast);
      Thread.sleep(1_000);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
  }

  @Test
  void aFastClockAmongRefusedRecordsDoesNotMoveTheHold() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    long tooOld = start - 60 * SECOND;
    Thread.sleep(2_000);

    for (int poll = 0; poll < 2; poll++) {
      put(sink, stamped(0, tooOld), plain(0, now()), stamped(0, tooOld));
      Thread.sleep(1_000);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(4)
        .allMatch(letter -> letter.startsWith("frontier-passed"));
  }

  @Test
  void aClockThatIsOverAHorizonSlowDoesNotStopTheHold() throws Exception {
    assertTheHoldMovesOnWithin(300, -3_600 * SECOND);
  }

  /** Each poll waits for longer than the task may leave Kafka unwatched. */
  @Test
  void aClockThatIsAlmostFiveSecondsFastDoesNotStopTheHold() throws Exception {
    assertTheHoldMovesOnWithin(8, 4_800 * MILLI);
  }

  private void assertTheHoldMovesOnWithin(int polls, long clockErrorMicros) throws Exception {
    startCluster(1);
    Task sink = sink(HOLD, 0);
    pollUntilTheHoldMoves(sink);
    TidemarkClient client = client();
    String name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    long goal = now() + SECOND;

    for (int poll = 0; client.findHold(0, name).get().orElseThrow() < goal; poll++) {
      assertThat(poll).as("polls until the hold has moved on").isLessThan(polls);
      put(sink, stamped(0, now() + clockErrorMicros));
      Thread.sleep(100);
    }
  }

  @Test
  void aPartitionWhoseRecordsComeTooLateIsNotSilent() throws Exception {
    startCluster(3);
    Task sink = sink(HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    long tooOld = start - 60 * SECOND;

    for (int poll = 0; poll < 30; poll++) {
      put(sink, record(0, now(), Map.of("kind", "signal", "earliest", tooOld, "latest", tooOld)));
      Thread.sleep(100);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(30)
        .allMatch(letter -> letter.startsWith("frontier-passed"));
  }
}
