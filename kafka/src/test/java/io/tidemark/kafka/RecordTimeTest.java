package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Records without stamps are filed at their own times, also after a sink that filed by arrival. */
@Tag("slow")
class RecordTimeTest extends TaskFixture {
  private static final Map<String, String> OWN_TIME =
      Map.of("tidemark.time", "record", "tidemark.hold.ms", "500");

  @Test
  void aBacklogAndTheRecordsOfASlightlyFastClockCountAtTheirOwnTimes() throws Exception {
    startCluster(3);
    Task sink = sink(OWN_TIME, 0);
    long start = now() / MILLI * MILLI + MILLI;
    unread.add(partition(0));
    Thread.sleep(2_000);
    long ahead = now() + 3 * SECOND;
    var poll =
        List.of(plain(0, start), record(0, start, Map.of("kind", "signal")), plain(0, ahead));

    put(sink, poll);
    for (int more = 0; more < 20; more++) {
      put(sink, plain(0, now() + 50 * MILLI));
    }
    put(sink, plain(0, now() + 200 * SECOND));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
    assertThat(poll)
        .extracting(this::savedStamp)
        .containsExactly(
            new Stamp(start, start), new Stamp(start, start + 999), new Stamp(ahead, ahead));
  }

  @Test
  void aSentThatIsFarAfterItsStampIsNotWaitedFor() throws Exception {
    startCluster(1);
    Task sink = sink(OWN_TIME, 0);
    long time = now();
    long sent = time + 3_600 * SECOND;

    put(
        sink,
        record(0, time, Map.of("kind", "signal", "earliest", time, "latest", time, "sent", sent)));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
  }

  @Test
  void aRecordCountsOnceWhenItIsDeliveredAgainToASinkThatFilesByArrival() throws Exception {
    startCluster(1);
    Task before = sink(OWN_TIME, 0);
    long time = now();
    var record = plain(0, time);
    put(before, record);
    Thread.sleep(2_000);

    put(sink(Map.of(), 0), record);

    assertThat(savedStamp(record)).isEqualTo(new Stamp(time, time));
  }

  @Test
  void aLateRecordIsNoDeadLetterIfACopyThatIsFiledByArrivalFollowsItsLookUp() throws Exception {
    startCluster(1);
    var record = plain(0, now() - 20 * SECOND);
    dieJustBeforeSending(sink(Map.of(), 0), record);
    Task after = sink(OWN_TIME, 0);
    put(after, record);
    pollForAWhile(after);

    assertThat(client().send(eventOf(record, List.of())).get()).isInstanceOf(Receipt.Saved.class);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  private Stamp savedStamp(ConsumerRecord<byte[], byte[]> record) {
    Event event = eventOf(record, List.of());
    return ((Answer.Found) answerFor(event)).event().savedStamp();
  }
}
