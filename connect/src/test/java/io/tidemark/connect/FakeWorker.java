package io.tidemark.connect;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.standalone.StandaloneConfig;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;

/** The private parts of a worker, for tests that play one. */
final class FakeWorker {
  static final Map<String, String> SETTINGS =
      Map.of(
          "bootstrap.servers",
          "127.0.0.1:1",
          "key.converter",
          JsonConverter.class.getName(),
          "value.converter",
          JsonConverter.class.getName(),
          "offset.storage.file.filename",
          "unused");

  private FakeWorker() {}

  /** It has no room for more late records than every task keeps. */
  static EventsTask sink(KafkaOffsets offsets) {
    return sink(offsets, () -> false);
  }

  static EventsTask sink(KafkaOffsets offsets, BooleanSupplier isStopping) {
    return new EventsTask(
        (context, options) ->
            new SinkWorker(
                new WorkerSettings(new StandaloneConfig(SETTINGS), options),
                offsets,
                isStopping,
                jsonKeys()),
        0);
  }

  /** For a cluster whose horizon is kept too short for any sink, so that a test need not wait. */
  static EventsTask sinkForAnyHorizon(KafkaOffsets offsets) {
    return new EventsTask(
        (context, options) ->
            new SinkWorker(new AnyHorizon(options), offsets, () -> false, jsonKeys()),
        0);
  }

  private static KeyCheck jsonKeys() {
    var converter = new JsonConverter();
    converter.configure(Map.of("schemas.enable", "false"), true);
    return new KeyCheck(converter, "");
  }

  private static final class AnyHorizon extends WorkerSettings {
    AnyHorizon(ConnectorOptions options) {
      super(new StandaloneConfig(SETTINGS), options);
    }

    @Override
    void requireOutagesWithin(long horizonMicros) {}
  }

  /** The same reporter, with the fields that {@link PendingLetters} looks for. */
  static ErrantRecordReporter watchable(ErrantRecordReporter letters) {
    return new Reporter(letters, new Operator(List.of()));
  }

  private record Reporter(ErrantRecordReporter letters, Operator retryWithToleranceOperator)
      implements ErrantRecordReporter {
    @Override
    public Future<Void> report(SinkRecord record, Throwable why) {
      return letters.report(record, why);
    }
  }

  record Operator(List<Object> reporters) {
    public void reporters(List<Object> watched) {}
  }
}
