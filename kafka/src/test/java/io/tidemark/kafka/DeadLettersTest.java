package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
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
    var record = plain(0, ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon);
    dieJustBeforeSending(sink(Map.of(), 0), record);
    Thread.sleep(1_000);
    Task sink = sink(Map.of(), 0);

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
    var record = stamped(0, ((Held.At) earlier.holdAsFarAs(1, "other", 0).get()).from());
    Task sink = sink(Map.of("tidemark.nodes", cluster.address(0)), 0);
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
    Task sink = sink(Map.of("errors.deadletterqueue.topic.name", ""), 0);

    assertThatThrownBy(
            () -> {
              put(sink, stamped(0, now() + 3_600 * SECOND));
              deadLettersOnceCommitted(sink);
            })
        .hasMessageContaining("errors.deadletterqueue.topic.name");
  }

  @Test
  void aCommitOfLettersThatKafkaForbidsStopsTheTaskBeforeItsRecord() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    put(sink, plain(0, now()), record(0, now(), Map.of("kind", "neither")), plain(0, now()));
    sink.commit();
    assertThat(committedOffset(0)).isEqualTo(1);

    beforeLetters = failWith(new ConnectException("no right"));

    assertThatThrownBy(() -> awaitDeadLetters(sink, 1)).hasMessage("no right");
    sink.handOver(List.of(partition(0)));
    assertThat(committedOffset(0)).isEqualTo(1);
  }

  @Test
  void aRecordHasOneLetterWhetherOrNotATransactionWithoutAnAnswerWentThrough() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    var record = withTill();
    beforeLetters = failWith(new TimeoutException());
    put(sink, record);
    pollForAWhile(sink);
    assertThat(deadLetters).isEmpty();
    assertThat(kafka.seeks).containsEntry(partition(0), 0L);

    beforeLetters = () -> {};
    afterLetters = failWith(new TimeoutException());
    put(sink, record);
    pollForAWhile(sink);

    assertThat(deadLetters).hasSize(1);
    assertThat(kafka.seeks).containsEntry(partition(0), 1L);
  }

  /** A crash would otherwise deliver a record again that has its letter. */
  @Test
  void aLetterWaitsForTheUndecidedRecordsBeforeIt() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long horizon = client.layout().settings().horizonMicros();
    var late = plain(0, ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon);
    Thread.sleep(1_000);
    Task sink = sink(Map.of(), 0, 1);

    put(sink, late, record(0, now(), Map.of("kind", "neither")), withTill());
    put(sink, record(1, now(), Map.of("kind", "signal", "amount", 1)));
    awaitDeadLetters(sink, 1);
    pollForAWhile(sink);
    assertThat(deadLetters).singleElement().asString().contains("has no 'amount'");

    client.liftHold(0, "other").get();
    assertThat(deadLettersOnceCommitted(sink)).hasSize(4);
  }

  private static Runnable failWith(RuntimeException failure) {
    return () -> {
      throw failure;
    };
  }
}
