package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Records are delivered again after a node's clock has stepped back. */
@Tag("slow")
class ClockStepsBackTest extends TaskFixture {
  /** The node has given no task the time before, as if it had been restarted. */
  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItIsDeliveredAgainAfterTheClockSteppedBack()
      throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    var record = stamped(0, time);
    Event event = eventOf(record, List.of());
    assertThat(client.send(0, event).get()).isInstanceOf(Receipt.Saved.class);
    stepTheClockBackFrom(client, time);
    Task sink = sink(Map.of(), 0);

    put(sink, record);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** As above, but the earlier attempt's copy is held up until the clock is right again. */
  @Test
  void aDeadLetterDoesNotCountWhenACopyFromBeforeTheClockSteppedBackFollowsIt() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    var record = stamped(0, time);
    Event copy = eventOf(record, List.of());
    dieJustBeforeSending(sink(Map.of(), 0), record);
    // The node forgets the time that it gave that task, but not the hold.
    Path holds = cluster.dataFolder(0).resolve("holds/placed");
    while (!Files.exists(holds)) {
      Thread.sleep(100);
    }
    cluster.kill(0);
    cluster.startNode(0);
    cluster.awaitReady();
    client = client();
    assertThat(client.holdAsFarAs(0, "other", 0).get()).isEqualTo(new Held.At(time));
    stepTheClockBackFrom(client, time);
    Task sink = sink(Map.of(), 0);
    put(sink, record);
    pollForAWhile(sink);

    cluster.faults().jumpClock(0, 200_000);
    while (!(client.send(0, copy).get() instanceof Receipt.Saved)) {
      Thread.sleep(100);
    }

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** A copy that was sent by the earlier reading may still be on its way. */
  @Test
  void aNodeGivesNoEarlierTimeAfterItsClockSteppedBack() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long before = readLatest(client);

    stepTheClockBackFrom(client, before);

    assertThat(readLatest(client)).isGreaterThanOrEqualTo(before);
  }

  private void stepTheClockBackFrom(TidemarkClient client, long timeMicros) throws Exception {
    cluster.faults().jumpClock(0, -200_000);
    while (client.readClock(0).get().orElse(timeMicros) > timeMicros - 100 * SECOND) {
      Thread.sleep(100);
    }
  }
}
