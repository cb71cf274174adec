package io.tidemark.connect;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connect.RefusalNotes.Note;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.ConnectMetrics;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ErrorHandlingMetrics;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.runtime.errors.RetryWithToleranceOperator;
import org.apache.kafka.connect.runtime.errors.Stage;
import org.apache.kafka.connect.runtime.errors.ToleranceType;
import org.apache.kafka.connect.runtime.errors.WorkerErrantRecordReporter;
import org.apache.kafka.connect.runtime.standalone.StandaloneConfig;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.util.ConnectorTaskId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The failures that the worker's own classes hide, here with {@code errors.log.enable}. */
class PendingLettersTest {
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);

  private final CompletableFuture<RecordMetadata> letter = new CompletableFuture<>();
  private final ProcessingContext<ConsumerRecord<byte[], byte[]>> seventh =
      new ProcessingContext<>(new ConsumerRecord<>("events", 0, 7, new byte[0], new byte[0]));
  private final ConnectMetrics metrics =
      new ConnectMetrics("worker", new StandaloneConfig(FakeWorker.SETTINGS), Time.SYSTEM, "kafka");
  private final RetryWithToleranceOperator<ConsumerRecord<byte[], byte[]>> operator =
      new RetryWithToleranceOperator<>(
          0,
          0,
          ToleranceType.ALL,
          Time.SYSTEM,
          new ErrorHandlingMetrics(new ConnectorTaskId("test", 0), metrics));
  private final WorkerErrantRecordReporter reporter =
      new WorkerErrantRecordReporter(operator, null, null, null);
  private final FakeOffsets kafka = new FakeOffsets();
  private final List<Note> notesAtLetters = new ArrayList<>();
  private final List<ProcessingContext<ConsumerRecord<byte[], byte[]>>> reported =
      new ArrayList<>();
  private final EventsTask task = FakeWorker.sink(kafka);

  @BeforeEach
  void start() {
    operator.reporters(
        List.of(
            logged -> completedFuture(null),
            written -> {
              reported.add(written);
              notesAtLetters.add(Note.of(kafka.committed.get(EVENTS)));
              return letter;
            }));
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (self, method, arguments) ->
                    method.getName().equals("errantRecordReporter") ? reporter : null));
    task.start(
        Map.of(
            "tidemark.nodes", "http://127.0.0.1:1",
            "errors.deadletterqueue.topic.name", "dead",
            "consumer.override.isolation.level", "read_committed"));
    task.open(List.of(EVENTS));
  }

  @AfterEach
  void stop() {
    task.stop();
    metrics.stop();
  }

  @Test
  void aLetterThatFailsAtOnceIsNoticedThoughTheWorkerCallsItWritten() throws Exception {
    letter.completeExceptionally(new RecordTooLargeException());
    var record = new SinkRecord("events", 0, null, null, null, null, 7);

    reporter.report(new InternalSinkRecord(seventh, record), new DataException("refused")).get();

    assertThatTheTaskStopsAtTheLetter();
  }

  @Test
  void theFailedLetterOfARecordThatTheConverterRefusedIsNoticed() {
    failToConvert();
    letter.completeExceptionally(new RecordTooLargeException());

    assertThatTheTaskStopsAtTheLetter();
  }

  @Test
  void anOffsetWaitsUntilKafkaHasTheLetter() {
    failToConvert();
    task.put(List.of());
    assertThat(offsetToCommit()).isEqualTo(7);

    letter.complete(null);

    assertThat(offsetToCommit()).isEqualTo(10);
  }

  /** After a crash, a converter that has been put right would otherwise make it count. */
  @Test
  void theLetterOfARecordThatTheConverterRefusedFollowsItsNote() {
    failToConvert();
    operator.execute(seventh, () -> "headers", Stage.HEADER_CONVERTER, JsonConverter.class);
    task.put(List.of());

    assertThat(seventh.stage()).as("which the letter names").isEqualTo(Stage.VALUE_CONVERTER);
    var converted = new SinkRecord("events", 0, null, null, null, Map.of("kind", "signal"), 7);
    assertThat(notesAtLetters).singleElement().matches(note -> note.covers(converted));
    assertThat(kafka.committed.get(EVENTS).offset()).isEqualTo(7);
  }

  @Test
  void onlyTheLetterOfAnOldRecordIsStampedAnewSoThatRetentionKeepsIt() {
    long recent = System.currentTimeMillis() - 3_600_000;
    for (long millis : new long[] {recent, 1_799_000_000}) {
      var headers = new RecordHeaders().add("till", new byte[] {7});
      var polled =
          new ConsumerRecord<>(
              "events",
              0,
              7,
              millis,
              TimestampType.CREATE_TIME,
              0,
              1,
              new byte[0],
              new byte[] {42},
              headers,
              Optional.empty());
      var record = new SinkRecord("events", 0, null, null, null, null, 7);
      reporter.report(
          new InternalSinkRecord(new ProcessingContext<>(polled), record),
          new DataException("late"));
    }

    assertThat(reported.get(0).original().timestamp()).isEqualTo(recent);
    var old = reported.get(1);
    assertThat(old.original().timestamp()).isEqualTo(ConsumerRecord.NO_TIMESTAMP);
    assertThat(old.original().headers().lastHeader("tidemark.timestamp").value())
        .asString()
        .isEqualTo("1799000000");
    assertThat(old.original().headers().lastHeader("till").value()).containsExactly(7);
    assertThat(old.original().value()).containsExactly(42);
    assertThat(old.stage()).isEqualTo(Stage.TASK_PUT);
    assertThat(old.error()).hasMessage("late");
  }

  private void failToConvert() {
    operator.execute(
        seventh,
        () -> {
          throw new DataException("no JSON");
        },
        Stage.VALUE_CONVERTER,
        JsonConverter.class);
  }

  private void assertThatTheTaskStopsAtTheLetter() {
    assertThat(offsetToCommit()).isEqualTo(7);
    assertThatThrownBy(() -> task.put(List.of()))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("offset 7 of events-0")
        .hasRootCauseInstanceOf(RecordTooLargeException.class);
    assertThat(offsetToCommit()).isEqualTo(7);
  }

  private long offsetToCommit() {
    assertThat(task.preCommit(Map.of(EVENTS, new OffsetAndMetadata(10)))).isEmpty();
    return kafka.committed.remove(EVENTS).offset();
  }
}
