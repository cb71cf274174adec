package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.distributed.DistributedConfig;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The defaults are Kafka's own, from the class that reads a worker's settings. */
class WorkerSettingsTest {
  private static final Map<String, String> SINK =
      Map.of(
          "tidemark.nodes",
          "http://127.0.0.1:1",
          "value.converter",
          "org.apache.kafka.connect.json.JsonConverter",
          "consumer.override.isolation.level",
          "read_committed");
  private static final Map<String, String> NO_DELAY =
      Map.of("scheduled.rebalance.max.delay.ms", "0");
  private static final Map<String, String> SHORT_TIMES =
      Map.of(
          "consumer.override.session.timeout.ms", "10000",
          "consumer.override.default.api.timeout.ms", "10000",
          "tidemark.max.pause.ms", "10000");

  @ParameterizedTest
  @CsvSource({
    "consumer.override.group.protocol, consumer, consumer.override.group.protocol=classic",
    "consumer.override.isolation.level, read_uncommitted, consumer.override.isolation.level=read_committed",
    "consumer.override.enable.auto.commit, true, consumer.override.enable.auto.commit=false",
    "consumer.override.auto.offset.reset, latest, consumer.override.auto.offset.reset=earliest",
    "errors.tolerance, all, errors.deadletterqueue.topic.name",
    "value.converter.schema.content, {}, value.converter.schemas.enable=false"
  })
  void aTaskDoesNotStartWithASettingThatLosesRecords(String name, String value, String remedy) {
    EventsTask task = FakeWorker.sink(new FakeOffsets());

    assertThatThrownBy(() -> task.start(with(SINK, Map.of(name, value))))
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining(remedy);
  }

  @Test
  void aConnectorOverridesItsWorkerAndKafkasSpellingsAreTaken() {
    var worker = Map.of("consumer.group.protocol", "consumer");

    assertThatThrownBy(settings(worker, Map.of())::requireSafe).hasMessageContaining("classic");
    assertThatCode(
            settings(worker, Map.of("consumer.override.group.protocol", " CLASSIC"))::requireSafe)
        .doesNotThrowAnyException();
  }

  @Test
  void theHorizonMustCoverTheLongestOutageTheHoldAndARestart() {
    assertNeedsHorizonOf(330, settings(Map.of(), Map.of()));
    assertNeedsHorizonOf(325, settings(Map.of(), Map.of("tidemark.time", "arrival")));
    assertNeedsHorizonOf(90, settings(NO_DELAY, Map.of()));
    assertNeedsHorizonOf(90, settings(Map.of("connect.protocol", "eager"), Map.of()));
    assertNeedsHorizonOf(30, settings(NO_DELAY, SHORT_TIMES));
  }

  @Test
  void oneMessageNamesAllThatDoesNotFitTheDefaultHorizon() {
    assertThatThrownBy(() -> settings(Map.of(), Map.of()).requireOutagesWithin(30 * SECOND))
        .hasMessageContaining("scheduled.rebalance.max.delay.ms=0")
        .hasMessageContainingAll(SHORT_TIMES.keySet().toArray(String[]::new));
  }

  @Test
  void recordsAreNotFiledAtTheirOwnTimesWithoutAHold() {
    EventsTask task = FakeWorker.sink(new FakeOffsets());

    assertThatThrownBy(() -> task.start(with(SINK, Map.of("tidemark.hold.ms", "0"))))
        .hasMessageContaining("tidemark.time=arrival");
  }

  @Test
  void noTaskGoesOnInAWorkerThatHidesWhatItNeeds() {
    var task = new EventsTask();
    task.initialize(opaque(SinkTaskContext.class));

    assertThatThrownBy(() -> task.start(SINK)).hasMessageContaining("Kafka 4.4.0");
    task.stop();
    assertThatThrownBy(
            () ->
                new PendingLetters()
                    .watch(opaque(ErrantRecordReporter.class), (partition, offset) -> {}))
        .hasMessageContaining("Kafka 4.4.0");
    assertThatThrownBy(
            () -> FirstOffset.store(opaque(OffsetStorageReader.class), Map.of(), Map.of()))
        .hasMessageContaining("Kafka 4.4.0");
  }

  private static void assertNeedsHorizonOf(long seconds, WorkerSettings settings) {
    assertThatCode(() -> settings.requireOutagesWithin(seconds * SECOND))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> settings.requireOutagesWithin((seconds - 1) * SECOND))
        .hasMessageContaining("horizon=" + seconds + "s");
  }

  private static WorkerSettings settings(Map<String, String> worker, Map<String, String> sink) {
    var distributed =
        Map.of(
            "group.id", "workers",
            "config.storage.topic", "configs",
            "offset.storage.topic", "offsets",
            "status.storage.topic", "statuses");
    return new WorkerSettings(
        new DistributedConfig(with(with(FakeWorker.SETTINGS, distributed), worker)),
        new ConnectorOptions(ConnectorOptions.SINK, with(SINK, sink)));
  }

  private static Map<String, String> with(Map<String, String> some, Map<String, String> more) {
    Map<String, String> all = new HashMap<>(some);
    all.putAll(more);
    return all;
  }

  private static <T> T opaque(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (self, method, arguments) -> null));
  }
}
