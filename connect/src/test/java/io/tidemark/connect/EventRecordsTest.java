package io.tidemark.connect;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventRecordsTest {
  private static final long TIMESTAMP_MICROS = 1_799_070_000_000_000L;
  private static final Map<String, Object> IN_YEN =
      Map.of("id", "a1", "kind", "authorization", "amount", 5L, "sent", 9L, "currency", "JPY");

  @Test
  void anUnknownFieldIsMalformedUnlessItIsIgnored() {
    SchemaBuilder schema = SchemaBuilder.struct();
    IN_YEN.forEach(
        (name, value) ->
            schema.field(name, value instanceof Long ? Schema.INT64_SCHEMA : Schema.STRING_SCHEMA));
    Struct struct = new Struct(schema.build());
    IN_YEN.forEach(struct::put);

    for (Object value : List.of(IN_YEN, struct)) {
      SinkRecord record = new SinkRecord("events", 0, null, "shop", null, value, 0);
      assertThatThrownBy(() -> EventRecords.toEvent(record, Settings.DEFAULTS, List.of()))
          .isInstanceOf(DataException.class)
          .hasMessageContainingAll("malformed", "currency", "tidemark.ignore");
      assertThat(EventRecords.toEvent(record, Settings.DEFAULTS, List.of("currency")))
          .isEqualTo(Event.authorization("a1", "shop", 5).withSent(9));
    }
  }

  /** As in two Kafka clusters, or in a topic that was made again. */
  @Test
  void recordsInTheSamePlaceAreOneEventOnlyIfTheyAreTheSame() {
    String id = idOf(1_000, 5);

    assertThat(idOf(1_000, 5)).isEqualTo(id);
    assertThat(List.of(id, idOf(1_001, 5), idOf(1_000, 6))).doesNotHaveDuplicates();
  }

  @Test
  void noFieldThatIsIgnoredChangesTheId() {
    var value =
        Map.of("kind", "authorization", "amount", 5, "device", "d", "earliest", 8, "latest", 9L);
    var record =
        new SinkRecord("events", 0, null, "shop", null, value, 7, 1L, TimestampType.CREATE_TIME);
    String id = EventRecords.toEvent(record, Settings.DEFAULTS, List.of()).id();

    for (var ignored : List.of(List.of("device"), List.of("earliest", "latest"))) {
      assertThat(EventRecords.toEvent(record, Settings.DEFAULTS, ignored).id()).isEqualTo(id);
    }
  }

  /** So no change to the list needs a look-up for such a record. */
  @ParameterizedTest
  @ValueSource(longs = {-1_000_000, -1, 1, 999, 1_000_000})
  void timesOfTheSameMomentMakeTheSameEventUnderEveryList(long aheadMicros) {
    SinkRecord record = withSent(TIMESTAMP_MICROS + aheadMicros);
    Event event = EventRecords.toEvent(record, Settings.DEFAULTS, List.of());

    assertThat(event.sent()).isEqualTo(TIMESTAMP_MICROS + aheadMicros);
    assertThat(EventRecords.toEvent(record, Settings.DEFAULTS, List.of("sent"))).isEqualTo(event);
    assertThat(EventRecords.underAnyList(record, Settings.DEFAULTS, TIMESTAMP_MICROS))
        .containsExactly(event);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        Long.MIN_VALUE,
        0,
        TIMESTAMP_MICROS - 1_000_001,
        TIMESTAMP_MICROS + 1_000_001,
        Long.MAX_VALUE
      })
  void anIgnoredSentOfAnotherMomentGivesWayToTheTimestamp(long sentMicros) {
    Event event = EventRecords.toEvent(withSent(sentMicros), Settings.DEFAULTS, List.of("sent"));

    assertThat(event.sent()).isEqualTo(TIMESTAMP_MICROS);
  }

  private static SinkRecord withSent(long sentMicros) {
    var value = Map.of("kind", "signal", "sent", sentMicros);
    long millis = TIMESTAMP_MICROS / 1_000;
    return new SinkRecord(
        "events", 0, null, "shop", null, value, 7, millis, TimestampType.CREATE_TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "till,key"})
  void theFieldsThatNameAnEventCannotBeIgnored(String ignored) {
    var values = Map.of("tidemark.nodes", "http://127.0.0.1:1", "tidemark.ignore", ignored);

    assertThatThrownBy(() -> new ConnectorOptions(ConnectorOptions.SINK, values))
        .hasMessageContaining("count twice");
  }

  /** No look-up could ever say what has become of it. */
  @ParameterizedTest
  @CsvSource({"café,a1,key", "shop,'',id"})
  void aBadNameIsMalformedBeforeAnythingElseIsJudged(String key, String id, String field) {
    var value = Map.of("id", id, "kind", "signal", "sent", 9L);
    var record = new SinkRecord("events", 0, null, key, null, value, 0);

    assertThatThrownBy(() -> EventRecords.toEvent(record, Settings.DEFAULTS, List.of()))
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll("malformed", "'" + field + "'");
  }

  @ParameterizedTest
  @CsvSource({
    "18446744073709551621, 9, amount",
    "-18446744073709551611, 9, amount",
    "018446744073709551621, 9, amount",
    "-018446744073709551621, 9, amount",
    "5, 9223372036854775808, sent"
  })
  void aNumberThatTheConverterHasCutTo64BitsIsMalformed(String amount, String sent, String field) {
    assertThatThrownBy(() -> fromJson(amount, sent, "1"))
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll("malformed", "'" + field + "'", "64 bits");
  }

  @Test
  void theLargestNumberThatFitsIsTakenAndAnIgnoredOneMayHaveAnySize() {
    assertThat(fromJson("5", "9223372036854775807", "89441000300012345678"))
        .isEqualTo(Event.authorization("a1", "shop", 5).withSent(Long.MAX_VALUE));
    assertThat(fromJson("5", "9", "\"00000000000000000005\"").amount()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "18446744073709551621",
        "[1, 18446744073709551621]",
        "{\"amount\": 18446744073709551621}",
        "\"18446744073709551621\"",
        "{\"a\": \"\\\" 18446744073709551621\"}"
      })
  void digitsInAStringOrAnIgnoredFieldDoNotSpoilAnAmountWithTheirLowBits(String sim) {
    assertThat(fromJson("00000000000000000005", "9", sim).amount()).isEqualTo(5);
  }

  @Test
  void aCutNumberIsFoundUnderASchemaInUtf16AndAfterATransform() {
    String withSchema =
        """
        {"schema": {"type": "struct", "fields": [{"field": "kind", "type": "string"},
          {"field": "amount", "type": "int64"}, {"field": "sent", "type": "int64"},
          {"field": "sim", "type": "int64"}]},
         "payload": {"kind": "authorization", "amount": %s, "sent": 9, "sim": %s}}""";
    String cut = "18446744073709551621";
    var value = new SchemaAndValue(null, Map.of("kind", "authorization", "amount", 5L, "sent", 9L));

    assertThat(converted(withSchema.formatted(5, cut), true).amount()).isEqualTo(5);
    assertThatThrownBy(() -> converted(withSchema.formatted(cut, 5), true))
        .hasMessageContaining("64 bits");
    assertThatThrownBy(() -> delivered(("{\"amount\": " + cut + "}").getBytes(UTF_16), value))
        .hasMessageContaining("64 bits");
    assertThatThrownBy(() -> delivered(("{\"cents\": " + cut + "}").getBytes(UTF_8), value))
        .hasMessageContaining("64 bits");
    assertThatThrownBy(() -> fromJson(cut, "9", "1, \"payload\": {\"amount\": 5}"))
        .hasMessageContaining("64 bits");
  }

  @ParameterizedTest
  @ValueSource(strings = {" {\"id\": \"b\"}", "\n7", ", {}", "}", " and so on"})
  void aRecordThatGoesOnAfterItsEventIsMalformed(String rest) {
    String event = "{\"kind\": \"signal\", \"sent\": 9, \"sim\": {}}";

    assertThat(converted(event + " \r\n", false).sent()).isEqualTo(9);
    assertThatThrownBy(() -> converted(event + rest, false))
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll("malformed", "one event in each record");
  }

  @Test
  void aMemberThatIsGivenTwiceIsMalformedUnlessItIsIgnored() {
    assertThatThrownBy(() -> fromJson("5", "9", "{}, \"amount\": 99900"))
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll("malformed", "'amount' is given twice");
    assertThat(fromJson("5", "9", "{\"amount\": 1, \"amount\": 2}, \"sim\": 3").amount())
        .isEqualTo(5);
  }

  @Test
  void bytesThatAreNoJsonAreLeftToTheirConverter() {
    var value = new SchemaAndValue(null, Map.of("kind", "authorization", "amount", 5L, "sent", 9L));

    assertThat(delivered(new byte[] {0, 0, 0, 0, 7, 10, -1, 18}, value).amount()).isEqualTo(5);
    assertThat(delivered("5 signal".getBytes(UTF_8), value).amount()).isEqualTo(5);
    assertThat(delivered("a,18446744073709551621".getBytes(UTF_8), value).amount()).isEqualTo(5);
  }

  private static Event fromJson(String amount, String sent, String sim) {
    return converted(
        """
        {"id": "a1", "kind": "authorization", "amount": %s, "sent": %s, "sim": %s}"""
            .formatted(amount, sent, sim),
        false);
  }

  private static Event converted(String json, boolean hasSchema) {
    byte[] bytes = json.getBytes(UTF_8);
    try (var converter = new JsonConverter()) {
      converter.configure(Map.of("schemas.enable", hasSchema), false);
      return delivered(bytes, converter.toConnectData("events", bytes));
    }
  }

  /** As a worker delivers it. */
  private static Event delivered(byte[] bytes, SchemaAndValue value) {
    var record =
        new InternalSinkRecord(
            new ProcessingContext<>(new ConsumerRecord<>("events", 0, 0, new byte[0], bytes)),
            new SinkRecord("events", 0, null, "shop", value.schema(), value.value(), 0));
    return EventRecords.toEvent(record, Settings.DEFAULTS, List.of("sim", "payload"));
  }

  private static String idOf(long timestampMillis, long amount) {
    var value = Map.of("kind", "authorization", "amount", amount);
    var record =
        new SinkRecord(
            "events", 0, null, "shop", null, value, 7, timestampMillis, TimestampType.CREATE_TIME);
    return EventRecords.toEvent(record, Settings.DEFAULTS, List.of()).id();
  }
}
