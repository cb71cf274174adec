package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When a refused record becomes a dead letter, and when it stops the task. */
@Tag("slow")
class DeadLettersTest extends TaskFixture {
  /** Its copy may be on its way to a node whose clock is slower. */
  @Test
  void aRecordPastTheHorizonWaitsForTheFrontierIfAnEarlierTaskMayHaveSentIt() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long horizon = client.layout().settings().horizonMicros();
    SinkRecord record =
        plain(0, ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon);
    dieJustBeforeSending(sink(0, Map.of(), 0), record);
    Thread.sleep(1_000);
    EventsTask sink = sink(0, Map.of(), 0);

    put(sink, record);
    pollForAWhile(sink);
    assertThat(deadLetters).isEmpty();

    assertThat(client.liftHold(0, "other").get()).isTrue();
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  /** Another's hold keeps a node open for the copy that an earlier attempt has left on its way. */
  @Test
  void aLateRecordIsNoDeadLetterIfAnEarlierCopyArrivesAfterItsLookUp() throws Exception {
    startCluster(3);
    TidemarkClient earlier = client();
    SinkRecord record = stamped(0, ((Held.At) earlier.holdAsFarAs(1, "other", 0).get()).from());
    EventsTask sink = sink(0, Map.of("tidemark.nodes", cluster.address(0)), 0);
    Thread.sleep(2_000);
    put(sink, record);
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }

    Event copy = eventOf(record, List.of());
    assertThat(earlier.send(1, copy).get()).isInstanceOf(Receipt.Saved.class);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void aRefusalThatWouldOnlyBeLoggedStopsTheTask() {
    startCluster(1);
    EventsTask sink = sink(0, Map.of("errors.deadletterqueue.topic.name", ""), 0);

    assertThatThrownBy(
            () -> {
              put(sink, stamped(0, now() + 3_600 * SECOND));
              deadLettersOnceCommitted(sink);
            })
        .hasMessageContaining("errors.deadletterqueue.topic.name");
  }

  @Test
  void aDeadLetterThatKafkaDoesNotTakeStopsTheTaskAtItsRecord() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    letterWritten = new CompletableFuture<>();
    put(sink, plain(0, now()), record(0, now(), Map.of("kind", "neither")), plain(0, now()));
    awaitDeadLetters(sink, 1);
    assertThat(wouldCommit(sink, delivered).get(partition(0)).offset()).isEqualTo(1);

    letterWritten.completeExceptionally(new IllegalStateException("too large"));

    assertThatThrownBy(() -> put(sink)).hasMessageContaining("offset 1 of events-0");
    assertThat(wouldCommit(sink, delivered).get(partition(0)).offset()).isEqualTo(1);
  }
}
