package io.tidemark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Transforms that cut an amount, and records that are delivered again under other settings. */
@Tag("slow")
class TransformsTest extends TaskFixture {
  private static final Map<String, String> RENAMING =
      Map.of(
          "transforms", "it",
          "transforms.it.type", "org.apache.kafka.connect.transforms.ReplaceField$Value",
          "transforms.it.renames", "device:id");
  private static final Map<String, String> CASTING =
      Map.of(
          "transforms",
          "it",
          "transforms.it.type",
          "org.apache.kafka.connect.transforms.Cast$Value");

  @Test
  void aTransformCanChangeOnlyOnceAllThatWasSentIsCommitted() throws Exception {
    startCluster(1);
    SinkRecord first = record(0, now(), Map.of("kind", "signal", "device", "a"));
    SinkRecord second = record(0, now(), Map.of("kind", "signal", "device", "b"));
    EventsTask killed = sink(0, Map.of(), 0);
    put(killed, first);
    put(killed, second);

    EventsTask changed = sink(0, RENAMING, 0);
    assertThatThrownBy(() -> put(changed, withId(first, "a")))
        .hasMessageContaining("offsets 0 to 1 of events-0");

    EventsTask reverted = sink(0, Map.of(), 0);
    put(reverted, first);
    assertThat(reverted.preCommit(delivered)).isEmpty();
    EventsTask tooSoon = sink(0, RENAMING, 0);
    assertThatThrownBy(() -> put(tooSoon, withId(second, "b")))
        .hasMessageContaining("offsets 1 to 1 of events-0");

    put(reverted, second);
    assertThat(reverted.preCommit(delivered)).isEmpty();
    EventsTask inTime = sink(0, RENAMING, 0);
    put(inTime, withId(plain(0, now()), "c"));
    assertThat(deadLettersOnceCommitted(inTime)).isEmpty();
  }

  @Test
  void anAmountThatIsRenamedAndCutIsMalformed() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, CASTING, 0);
    put(
        sink,
        cast("{\"amt\": 12, \"rate\": 12.7}", 12),
        cast("{\"amt\": \"12\", \"rate\": 12.7}", 12),
        cast("{\"amt\": 12.0}", 12),
        cast("{\"dollars\": 12.7}", 1270));
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();

    put(
        sink,
        cast("{\"amt\": 4294967396}", 100),
        cast("{\"amt\": 12.7}", 12),
        cast("{\"after\": {\"amount\": 70000}}", 4464));
    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(3)
        .allMatch(why -> why.startsWith("malformed") && why.contains("'amount'"));

    put(sink, cast("amt=12.7", 12), cast("{\"amt\": 12.7, \"items\": 12}", 12));
    List<String> letters = deadLettersOnceCommitted(sink);
    KnownBug.expectFailure("sink-amount-check-has-gaps", () -> assertThat(letters).hasSize(5));
  }

  @Test
  void aDeadLetterDoesNotCountAfterTheOffsetsAreReset() throws Exception {
    startCluster(1);
    SinkRecord record = withTill();
    EventsTask before = sink(0, Map.of(), 0);
    put(before, record);
    assertThat(deadLettersOnceCommitted(before)).hasSize(1);

    committed.clear();
    EventsTask after = sink(0, Map.of("tidemark.ignore", "till"), 0);
    put(after, record);
    pollForAWhile(after);

    boolean counts = isSaved(eventOf(record, List.of("till")));
    KnownBug.expectFailure("sink-reset-forgets-its-letters", () -> assertThat(counts).isFalse());
  }

  private static SinkRecord withId(SinkRecord record, String id) {
    var value = Map.of("kind", "signal", "id", id);
    return record.newRecord("events", 0, null, record.key(), null, value, record.timestamp());
  }

  private SinkRecord cast(String written, int amount) {
    SinkRecord given = record(0, now(), Map.of("kind", "authorization", "amount", amount));
    var original =
        new ConsumerRecord<>(
            "events",
            0,
            given.kafkaOffset(),
            given.timestamp(),
            given.timestampType(),
            0,
            0,
            new byte[0],
            written.getBytes(UTF_8),
            new RecordHeaders(),
            Optional.empty());
    return new InternalSinkRecord(new ProcessingContext<>(original), given);
  }
}
