package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Saved records are delivered again with other times ignored. */
@Tag("slow")
class IgnoredTimesTest extends TaskFixture {
  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsStampIsNoLongerIgnored() throws Exception {
    startCluster(1);
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "earliest", "noon"));
    put(sink(0, Map.of("tidemark.ignore", "earliest"), 0), record);

    EventsTask after = sink(0, Map.of(), 0);
    put(after, record);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsOnlyGoodTimeIsIgnored() throws Exception {
    startCluster(1);
    SinkRecord record = record(0, now() - 900 * SECOND, Map.of("kind", "signal", "sent", now()));
    put(sink(0, Map.of(), 0), record);

    EventsTask after = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(after, record);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeThatWasIgnored() throws Exception {
    assertThat(countsAgainByALaterTimeAfter(() -> {})).isFalse();
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeWhenTheOffsetsAreResetToo() throws Exception {
    assertThat(countsAgainByALaterTimeAfter(committed::clear)).isFalse();
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeOnceTheEarlierIsNoLongerKept() throws Exception {
    cluster =
        LocalCluster.start(spec(1).settings(Map.of("horizon", "5m", "keep", "5s"))).awaitReady();
    var settings = client().layout().settings();
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "sent", now() + 1_500 * SECOND));
    EventsTask before = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(before, record);
    assertThat(deadLettersOnceCommitted(before)).isEmpty();
    skipSeconds(1_300);
    Event first = EventRecords.toEvent(record, settings, List.of("sent"));
    while (!(answerFor(first) instanceof Answer.Removed)) {
      Thread.sleep(500);
    }

    put(sink(0, Map.of(), 0), record);

    Answer second = answerFor(EventRecords.toEvent(record, settings, List.of()));
    KnownBug.expectFailure(
        "sink-counts-twice-by-another-time",
        () -> assertThat(second).isInstanceOf(Answer.NotFound.class));
  }

  /** Another's hold lets the record's own stamp count, and its Kafka timestamp is fast. */
  @Test
  void aRecordDoesNotCountAgainByACopyWithAnotherTimeThatWasHeldUp() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    stepTheClockOnTo(time + 150 * SECOND);
    SinkRecord record =
        record(0, time + 440 * SECOND, Map.of("kind", "signal", "earliest", time, "latest", time));
    dieJustBeforeSending(sink(0, Map.of("tidemark.ignore", "earliest,latest"), 0), record);
    put(sink(0, Map.of(), 0), record);

    var settings = client.layout().settings();
    Event heldUp = EventRecords.toEvent(record, settings, List.of("earliest", "latest"));
    skipSeconds(460);
    assertThat(client.send(0, heldUp).get()).isInstanceOf(Receipt.Saved.class);

    // A look-up of a repeat gives the copy that counts in its place.
    List<Stamp> counted =
        Stream.of(heldUp, EventRecords.toEvent(record, settings, List.of()))
            .map(this::answerFor)
            .filter(Answer.Found.class::isInstance)
            .map(answer -> ((Answer.Found) answer).event().savedStamp())
            .distinct()
            .toList();
    assertThat(counted).isNotEmpty();
    KnownBug.expectFailure(
        "sink-counts-twice-by-another-time", () -> assertThat(counted).hasSize(1));
  }

  private boolean countsAgainByALaterTimeAfter(Runnable meanwhile) throws Exception {
    startCluster(1);
    EventsTask before = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(before, plain(0, now()));
    long ahead = now() + 900 * SECOND;
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "sent", ahead));
    put(before, record);
    skipSeconds(700);
    meanwhile.run();

    EventsTask after = sink(0, Map.of(), 0);
    SinkRecord unsent = record(0, ahead - 900 * SECOND, Map.of("kind", "signal", "sent", ahead));
    put(after, record, unsent);

    var settings = client().layout().settings();
    assertThat(isSaved(EventRecords.toEvent(record, settings, List.of("sent")))).isTrue();
    assertThat(isSaved(EventRecords.toEvent(unsent, settings, List.of()))).isTrue();
    assertThat(deadLettersOnceCommitted(after)).isEmpty();
    return isSaved(EventRecords.toEvent(record, settings, List.of()));
  }

  /** Moves the only node's clock on, and returns once the node stamps events by it. */
  private void skipSeconds(long seconds) throws Exception {
    TidemarkClient client = client();
    long timeMicros = readLatest(client) + seconds * SECOND;
    Event probe = Event.signal("probe" + timeMicros, "other").withSent(timeMicros);
    cluster.faults().jumpClock(0, seconds * 1_000);
    do {
      Thread.sleep(100);
      call("POST", "/v1/clock/accept");
    } while (!(client.send(0, probe).get() instanceof Receipt.Saved));
  }
}
