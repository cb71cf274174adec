package io.tidemark.kafka;

import static io.tidemark.kafka.Records.options;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.common.config.ConfigException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IntakeOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "transforms | cast | Remove the setting 'transforms'. In its place, tidemark.rename",
        "consumer.override.group.protocol | consumer | group.protocol=consumer",
        "consumer.override.isolation.level | read_uncommitted | aborted transactions",
        "kafka.isolation.level | read_uncommitted | aborted transactions",
        "consumer.override.enable.auto.commit | true | not saved",
        "consumer.override.auto.offset.reset | latest | not read from its start",
        "value.converter.schema.content | {} | value.converter.schemas.enable=false",
        "key.converter.schema.content | {} | key.converter.schemas.enable=false",
        "tidemark.hold.ms | 0 | tidemark.time=arrival",
        "tidemark.rename | cents | as in cents:amount",
        "tidemark.rename | a:key,a:id | each field once",
        "tidemark.ignore | till,key | count twice",
        "tidemark.ignore | amount | count twice",
        "tidemark.ignore | id | count twice",
        "tidemark.ignore | kind | count twice",
        "tidemark.ignore | sent | count twice",
        "tidemark.ignore | earliest | count twice",
        "tidemark.ignore | latest | count twice",
        "topics.regex | e.* | either topics or topics.regex",
        "errors.deadletterqueue.topic.name | events | its own letters"
      })
  void aSettingThatCouldLoseOrChangeRecordsIsRefused(String name, String value, String remedy) {
    assertThatThrownBy(() -> options(Map.of(name, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(remedy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"consumer", "producer"})
  void lettersCannotGoToAnotherKafkaThanTheOffsets(String client) {
    String brokers = client + ".override.bootstrap.servers";

    assertThatThrownBy(
            () -> options(Map.of(brokers, "127.0.0.1:2", IntakeOptions.LETTER_TOPIC, "dead")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(brokers, "kafka.bootstrap.servers");
  }

  @Test
  void aClientsOwnSettingsOverrideThoseOfAllAndKafkasSpellingsAreTaken() {
    IntakeOptions options =
        options(
            Map.of(
                "kafka.sasl.mechanism", "PLAIN",
                "producer.override.sasl.mechanism", "GSSAPI",
                "consumer.override.group.protocol", " CLASSIC"));

    assertThat(options.consumer())
        .containsEntry("sasl.mechanism", "PLAIN")
        .containsEntry("group.id", "connect-test")
        .containsEntry("isolation.level", "read_committed");
    assertThat(options.producer()).containsEntry("sasl.mechanism", "GSSAPI");
  }

  @Test
  void theHorizonMustCoverTheLongestOutageTheHoldAndARestart() {
    assertNeedsHorizonOf(90, Map.of());
    assertNeedsHorizonOf(85, Map.of("tidemark.time", "arrival"));
    assertNeedsHorizonOf(30, Map.of("tidemark.max.pause.ms", "10000"));
    assertNeedsHorizonOf(120, Map.of("consumer.override.session.timeout.ms", "100000"));
  }

  @Test
  void aTaskThatNoLongerPollsLosesItsPartitionsWithinTheLongestPause() {
    assertThat(options(Map.of()).consumer()).containsEntry("max.poll.interval.ms", 70_000);
    assertThat(options(Map.of("tidemark.max.pause.ms", "0")).consumer())
        .containsEntry("max.poll.interval.ms", 60_000);
  }

  @Test
  void oneMessageNamesAllThatDoesNotFitTheDefaultHorizon() {
    IntakeOptions options = options(Map.of("consumer.override.session.timeout.ms", "45000"));

    assertThatThrownBy(() -> options.requireOutagesWithin(30 * SECOND))
        .hasMessageContainingAll("consumer.override.session.timeout.ms", "tidemark.max.pause.ms");
  }

  private static void assertNeedsHorizonOf(long seconds, Map<String, String> settings) {
    IntakeOptions options = options(settings);
    assertThatCode(() -> options.requireOutagesWithin(seconds * SECOND)).doesNotThrowAnyException();
    assertThatThrownBy(() -> options.requireOutagesWithin((seconds - 1) * SECOND))
        .hasMessageContaining("horizon=" + seconds + "s");
  }
}
