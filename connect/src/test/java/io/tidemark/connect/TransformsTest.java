package io.tidemark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
  void aRecordCountsOnceThoughATransformChangesBeforeItsSecondDelivery() throws Exception {
    startCluster(1);
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "device", "a"));
    EventsTask killed = sink(0, Map.of(), 0);
    put(killed, record);
    assertThat(isSaved(eventOf(record, List.of()))).isTrue();
    assertThat(committed.get(partition(0)).offset()).isZero();

    SinkRecord renamed = withId(record, "a");
    put(sink(0, RENAMING, 0), renamed);

    boolean countsTwice = isSaved(eventOf(renamed, List.of()));
    KnownBug.expectFailure("sink-changed-transform", () -> assertThat(countsTwice).isFalse());
  }

  @Test
  void aTaskThatStopsCommitsPastARecordThatItHasJustRefused() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    put(sink, withTill());
    deadLettersOnceCommitted(sink);
    put(sink, withTill(), plain(0, now()));

    isStopping = true;
    // A slow machine gets more time. No poll comes between.
    assertThat(IntStream.range(0, 20).anyMatch(turn -> mayCommit(sink, delivered))).isTrue();

    assertThat(deadLetters).hasSize(2);
  }

  @Test
  void aHarmlessChangeFailsNoTaskThoughTheLastOneLeftRecordsUncommitted() throws Exception {
    startCluster(1);
    EventsTask before = sink(0, Map.of(), 0);
    SinkRecord[] polled = {withTill(), plain(0, now())};
    letterWritten = new CompletableFuture<>();
    put(before, polled);
    isStopping = true;
    before.preCommit(delivered);
    isStopping = false;
    assertThat(committed.get(partition(0)).offset()).isZero();
    letterWritten.complete(null);
    deadLetters.clear();

    EventsTask after = sink(0, RENAMING, 0);
    put(after, polled);

    assertThat(deadLettersOnceCommitted(after)).hasSize(1);
    assertThat(isSaved(eventOf(polled[1], List.of()))).isTrue();
  }

  @Test
  void anAmountThatEqualsTheLowByteOfAnotherNumberIsNoDeadLetter() throws Exception {
    assertThat(lettersFor("{\"id\": 7000163, \"amount\": \"000000000099\"}", 99)).isEmpty();
  }

  @Test
  void aCastDoesNotHideThatANumberWasCutTo64Bits() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, CASTING, 0);

    put(
        sink,
        cast("{\"amount\": 18446744073709551716}", 100),
        transformed(
            "{\"key\": 89014103211118510720}",
            Map.of("kind", "signal", "key", "-3219617157429247360")));

    assertThat(deadLettersOnceCommitted(sink)).hasSize(2).allMatch(why -> why.contains("64 bits"));
  }

  @Test
  void aRecordsOwnKeyThatWasCutTo64BitsIsMalformed() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, CASTING, 0);
    SinkRecord plain = record(0, now(), Map.of("kind", "signal"));
    SinkRecord cut =
        plain.newRecord(
            "events", 0, null, "-3219617157429247360", null, plain.value(), plain.timestamp());

    put(sink, withBytes("89014103211118510720", "{}", cut));

    assertThat(deadLettersOnceCommitted(sink)).singleElement().asString().contains("64 bits");
  }

  /** As by {@code ReplaceField} and then {@code MaskField}. */
  @Test
  void aRenamedAmountThatAnotherTransformChangesIsMalformed() throws Exception {
    List<String> letters = lettersFor("{\"amt\": 1250}", 0);

    KnownBug.expectFailure("sink-amount-check-has-gaps", () -> assertThat(letters).hasSize(1));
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

  private List<String> lettersFor(String written, int amount) throws InterruptedException {
    startCluster(1);
    EventsTask sink = sink(0, CASTING, 0);
    put(sink, cast(written, amount));
    return deadLettersOnceCommitted(sink);
  }

  private static SinkRecord withId(SinkRecord record, String id) {
    var value = Map.of("kind", "signal", "id", id);
    return record.newRecord("events", 0, null, record.key(), null, value, record.timestamp());
  }

  private SinkRecord cast(String written, int amount) {
    return transformed(written, Map.of("kind", "authorization", "amount", amount));
  }

  private SinkRecord transformed(String written, Map<String, Object> value) {
    return withBytes("\"m42\"", written, record(0, now(), value));
  }

  private static SinkRecord withBytes(String key, String written, SinkRecord given) {
    var original =
        new ConsumerRecord<>(
            "events",
            0,
            given.kafkaOffset(),
            given.timestamp(),
            given.timestampType(),
            0,
            0,
            key.getBytes(UTF_8),
            written.getBytes(UTF_8),
            new RecordHeaders(),
            Optional.empty());
    return new InternalSinkRecord(new ProcessingContext<>(original), given);
  }
}
