package io.tidemark.connect;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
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
      assertThatThrownBy(() -> byArrival(record, List.of()))
          .isInstanceOf(DataException.class)
          .hasMessageContainingAll("malformed", "currency", "tidemark.ignore");
      assertThat(byArrival(record, List.of("currency")))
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
    String id = byArrival(record, List.of()).id();

    assertThat(byArrival(record, List.of("device")).id()).isEqualTo(id);
  }

  @Test
  void aRecordsTimeIsItsStampOrElseItsSentOrElseItsKafkaTimestamp() {
    assertFiledAt(new Stamp(3, 4), Map.of("kind", "signal", "sent", 9, "earliest", 3, "latest", 4));
    assertFiledAt(new Stamp(9, 9), Map.of("kind", "signal", "sent", 9));
    assertFiledAt(new Stamp(TIMESTAMP_MICROS, TIMESTAMP_MICROS + 999), Map.of("kind", "signal"));
  }

  /** By arrival it has the same id and {@code sent}, so the two copies count once. */
  private static void assertFiledAt(Stamp stamp, Map<String, Object> value) {
    long millis = TIMESTAMP_MICROS / 1_000;
    var record =
        new SinkRecord(
            "events", 0, null, "shop", null, value, 7, millis, TimestampType.CREATE_TIME);
    var defaults = new ConnectorOptions(ConnectorOptions.SINK, Map.of("tidemark.nodes", "unused"));

    assertThat(
            EventRecords.toEvent(
                record,
                Settings.DEFAULTS,
                io.tidemark.cluster.Schema.EMPTY,
                List.of(),
                ConnectorOptions.time(defaults)))
        .isEqualTo(byArrival(record, List.of()).withStamp(stamp));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "int64 | 'amount': 5.7 | 'amount' must be a whole number",
        "int64 | 'amount': '12' | 'amount' must be a whole number",
        "int64 | 'amount': true | 'amount' must be a whole number",
        "int32 | 'amount': 4294967301 | 32 bits",
        "int16 | 'amount': 32768 | 16 bits",
        "int64 | 'amount': 5, 'id': 17 | 'id' must be a string",
        "int64 | 'amount': 5, 'earliest': 3 | lacks its member 'earliest'"
      })
  void aValueThatItsSchemaWouldChangeOrDropIsMalformed(String type, String members, String why) {
    assertThatThrownBy(() -> underSchema("'type': '" + type + "'", members))
        .hasMessageContainingAll("malformed", why);
  }

  @Test
  void aSchemaNeedNotHaveMembersThatAreIgnoredOrNull() {
    assertThat(
            underSchema("'type': 'int16'", "'amount': -32768, 'sim': 1, 'device': null").amount())
        .isEqualTo(-32768);
  }

  @Test
  void aDecimalIsAnAmountOnlyIfItsScaleIsZero() {
    String decimal =
        "'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '%d'}";

    for (String amount : List.of("'amount': 'BOI='", "'amount': 1250")) {
      assertThat(underSchema(decimal.formatted(0), amount).amount()).isEqualTo(1250);
      assertThatThrownBy(() -> underSchema(decimal.formatted(2), amount))
          .hasMessageContaining("scale 0");
    }
    assertThatThrownBy(() -> underSchema(decimal.formatted(0), "'amount': 5.7"))
        .hasMessageContaining("whole number");
  }

  private static Event underSchema(String amountType, String members) {
    String json =
        """
        {'payload': {'kind': 'authorization', 'sent': 9, %s},
         'schema': {'type': 'struct', 'fields': [{'field': 'kind', 'type': 'string'},
           {'field': 'id', 'type': 'string', 'optional': true},
           {'field': 'sent', 'type': 'int64'}, {'field': 'amount', %s}]}}""";
    return converted(json.formatted(members, amountType).replace('\'', '"'), true);
  }

  private static Event byArrival(SinkRecord record, List<String> ignored) {
    return EventRecords.toEvent(
        record, Settings.DEFAULTS, io.tidemark.cluster.Schema.EMPTY, ignored, FilingTime.ARRIVAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "till,key", "kind", "amount", "sent", "earliest", "latest"})
  void theNameTimeAndAmountOfAnEventCannotBeIgnored(String ignored) {
    var values = Map.of("tidemark.nodes", "http://127.0.0.1:1", "tidemark.ignore", ignored);

    assertThatThrownBy(() -> new ConnectorOptions(ConnectorOptions.SINK, values))
        .hasMessageContaining("count twice");
  }

  /** No look-up could ever say what has become of it. */
  @ParameterizedTest
  @CsvSource({"caf\ufffd,a1,key", "shop,'',id", "shop,café,id"})
  void aBadNameIsMalformedBeforeAnythingElseIsJudged(String key, String id, String field) {
    var value = Map.of("id", id, "kind", "signal", "sent", 9L);
    var record = new SinkRecord("events", 0, null, key, null, value, 0);

    assertThatThrownBy(() -> byArrival(record, List.of()))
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

  /** Each is delivered with an amount of 4464 and a {@code sent} of 9, as by a cast or a mask. */
  @ParameterizedTest
  @CsvSource({"amount, 70000", "amount, 4464.7", "sent, 8", "earliest, 9", "latest, 9"})
  void anAmountOrTimeThatATransformHasChangedOrDroppedIsMalformed(String name, String written) {
    var value =
        new SchemaAndValue(
            null, Map.of("kind", "authorization", "amount", (short) 4464, "sent", 9L));
    byte[] bytes = "{\"%s\": %s}".formatted(name, written).getBytes(UTF_8);

    assertThatThrownBy(() -> delivered(bytes, value))
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll("malformed", "transform", "'" + name + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"amount\": 5}", "{\"amount\": \"5\"}", "{\"cents\": 5}"})
  void aTransformMayRenameAnAmountOrChangeItsType(String json) {
    var value = new SchemaAndValue(null, Map.of("kind", "authorization", "amount", 5, "sent", 9L));

    assertThat(delivered(json.getBytes(UTF_8), value).amount()).isEqualTo(5);
  }

  @Test
  void aTimestampThatATransformHasChangedIsMalformed() {
    var value = Map.of("kind", "signal");
    var record =
        new InternalSinkRecord(
            new ProcessingContext<>(new ConsumerRecord<>("events", 0, 0, new byte[0], new byte[0])),
            new SinkRecord(
                "events", 0, null, "shop", null, value, 0, 7L, TimestampType.CREATE_TIME));

    assertThatThrownBy(() -> byArrival(record, List.of()))
        .hasMessageContainingAll("malformed", "transform", "timestamp");
  }

  @ParameterizedTest
  @CsvSource({
    "double, null, \"12\", 0",
    "boolean, null, 12, 0",
    "float, null, 16777217, 16777216",
    "float, null, 16777216.5, 16777216",
    "double, null, 9007199254740993, 9007199254740992",
    "float, null, 1e39, 9223372036854775807",
    "int32, 12.7, null, 12"
  })
  void aValueOrDefaultThatItsTypeHasForcedIsMalformedUnderAnyName(
      String type, String fallback, String written, long amount) {
    assertThatThrownBy(() -> withField("cents", type, fallback, written, amount))
        .hasMessageContainingAll("malformed", "By its schema, 'cents'");
  }

  /** A transform has dropped each of these. */
  @ParameterizedTest
  @CsvSource({
    "float, 0.1",
    "float, 0.10000000149011612",
    "float, 3.14159265358979",
    "float, 16777216",
    "float, 1.0E20",
    "float, 123456790",
    "float, 3.4028235E38",
    "double, -0.0",
    "double, 4.9E-324",
    "double, 1.7976931348623157E308",
    "double, \"NaN\"",
    "float, \"-Infinity\"",
    "boolean, false"
  })
  void whatProducersWriteForATypeFitsIt(String type, String written) {
    assertThat(withField("score", type, "null", written, 5).amount()).isEqualTo(5);
    assertThat(withField("score", type, written, "null", 5).amount()).isEqualTo(5);
  }

  @Test
  void aDefaultCountsAndThatOfAnIgnoredFieldNeedNotFit() {
    assertThat(withField("amount", "int32", "5", "null", 5).amount()).isEqualTo(5);
    assertThat(withField("sim", "int32", "0.5", "null", 5).amount()).isEqualTo(5);
  }

  @Test
  void anAmountThatIsNotANumberDoesNotCountAsZero() {
    assertThatThrownBy(() -> withField("amount", "double", "null", "\"NaN\"", 0))
        .hasMessageContaining("malformed");
    KnownBug.expectFailure(
        "sink-amount-check-has-gaps",
        () -> assertThatThrownBy(() -> withField("cents", "double", "null", "\"NaN\"", 0)));
  }

  /** A record with that one field, of which transforms have made a payment of that amount. */
  private static Event withField(
      String name, String type, String fallback, String written, long amount) {
    String json =
        """
        {"schema": {"type": "struct", "fields": [{"field": "%s", "type": "%s", "default": %s}]},
         "payload": {"%s": %s}}"""
            .formatted(name, type, fallback, name, written);
    Schema schema =
        SchemaBuilder.struct()
            .field("kind", Schema.STRING_SCHEMA)
            .field("amount", Schema.INT64_SCHEMA)
            .field("sent", Schema.INT64_SCHEMA)
            .build();
    var value =
        new Struct(schema).put("kind", "authorization").put("amount", amount).put("sent", 9L);
    return delivered(json.getBytes(UTF_8), new SchemaAndValue(schema, value));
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
    return byArrival(record, List.of("sim", "payload"));
  }

  private static String idOf(long timestampMillis, long amount) {
    var value = Map.of("kind", "authorization", "amount", amount);
    var record =
        new SinkRecord(
            "events", 0, null, "shop", null, value, 7, timestampMillis, TimestampType.CREATE_TIME);
    return byArrival(record, List.of()).id();
  }

  @Test
  void addedFieldsAreReadByNameUnlessTheyAreIgnored() {
    var schema =
        new io.tidemark.cluster.Schema(
            1,
            List.of(new Field("card", Field.Type.STRING), new Field("score", Field.Type.BIGINT)),
            List.of(),
            0,
            0);
    BiFunction<Object, List<String>, Event> read =
        (card, ignored) ->
            EventRecords.toEvent(
                new SinkRecord(
                    "t",
                    0,
                    null,
                    null,
                    null,
                    Map.of(
                        "id", "a", "key", "m", "kind", "signal", "sent", 1L, "score", 7, "card",
                        card),
                    0),
                Settings.DEFAULTS,
                schema,
                ignored,
                FilingTime.ARRIVAL);

    assertThat(read.apply("c1", List.of()).fields()).containsExactly("c1", 7L);
    assertThat(read.apply(1.5, List.of("card")).fields()).containsExactly(null, 7L);
    assertThatThrownBy(() -> read.apply(1.5, List.of()))
        .hasMessageStartingWith("malformed: 'card' must be a string");
  }
}
