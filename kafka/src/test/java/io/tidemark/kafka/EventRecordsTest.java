package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.time.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.DataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records of JSON, which has ' in place of ". */
class EventRecordsTest {
  private static final long MILLIS = 1_799_070_000_000L;
  private static final String JSON = "org.apache.kafka.connect.json.JsonConverter";
  private static final String DECIMAL =
      "'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '%d'}";

  private final Map<String, String> settings = new HashMap<>(Map.of("tidemark.time", "arrival"));
  private String key = "shop";
  private Schema schema = Schema.EMPTY;

  @Test
  void anUnknownFieldIsMalformedUnlessItIsIgnored() {
    String yen = "{'id': 'a1', 'kind': 'authorization', 'amount': 5, 'sent': 9, 'currency': 'JPY'}";
    assertMalformed(yen, "currency", "tidemark.ignore");

    settings.put("tidemark.ignore", "currency");
    assertThat(read(yen)).isEqualTo(Event.authorization("a1", "shop", 5).withSent(9));
  }

  /** As in two Kafka clusters, or in a topic that was made again. */
  @Test
  void recordsInTheSamePlaceAreOneEventOnlyIfTheyAreTheSame() {
    String id = read(payment("5")).id();

    assertThat(List.of(id, read(MILLIS + 1, payment("5")).id(), read(payment("6")).id()))
        .doesNotHaveDuplicates();
    assertThat(read(payment("5, 'id': null")).id()).isEqualTo(id);
  }

  /** That version's own code gave these. */
  @Test
  void defaultIdsAreThoseOfVersion030() {
    assertThat(
            List.of(
                read("{'kind': 'signal'}"),
                read(payment("-5, 'device': 'é'")),
                read(payment("5, 'earliest': 3, 'latest': 4")),
                read(-1, "{'kind': 'signal', 'sent': 9}")))
        .map(Event::id)
        .containsExactly(
            "4a7b73b18e25891c-0-7",
            "bba9a60d388cde49-0-7",
            "ddb3d4d1e6997006-0-7",
            "66083f51095d0611-0-7");
  }

  @Test
  void noFieldThatIsIgnoredOrRenamedChangesTheId() {
    String id = read(payment("5, 'device': 'd'")).id();

    settings.put("tidemark.ignore", "device");
    assertThat(read(payment("5, 'device': 'd'")).id()).isEqualTo(id);
    settings.put("tidemark.rename", "cents:amount,till:device");
    assertThat(read("{'kind': 'authorization', 'cents': 5, 'till': 'd'}").id()).isEqualTo(id);
  }

  @Test
  void aRecordsTimeIsItsStampOrElseItsSentOrElseItsKafkaTimestamp() {
    assertFiledAt(new Stamp(3, 4), "{'kind': 'signal', 'sent': 9, 'earliest': 3, 'latest': 4}");
    assertFiledAt(new Stamp(9, 9), "{'kind': 'signal', 'sent': 9}");
    assertFiledAt(new Stamp(MILLIS * 1_000, MILLIS * 1_000 + 999), "{'kind': 'signal'}");
    assertThatThrownBy(() -> read(-1, "{'kind': 'signal'}")).hasMessageContaining("no timestamp");
  }

  /** By arrival it has the same id and {@code sent}, so the two copies count once. */
  private void assertFiledAt(Stamp stamp, String value) {
    settings.put("tidemark.time", "arrival");
    Event byArrival = read(value);
    settings.remove("tidemark.time");
    assertThat(read(value)).isEqualTo(byArrival.withStamp(stamp));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "18446744073709551621 | 64 bits",
        "-18446744073709551611 | 64 bits",
        "018446744073709551621 | not valid JSON",
        "5.7 | whole cents",
        "5e0 | whole cents",
        "'12' | whole cents",
        "'NaN' | whole cents",
        "true | whole cents",
        "null | missing",
        "5, 'amount': 99900 | more than once",
        "5, 'sent': 9223372036854775808 | 'sent' is out of range",
        "5, 'id': 17 | 'id' must be a string",
        "5, 'id': '' | 'id' has 0",
        "5, 'id': 'café' | 'id' has the character",
        "5, 'earliest': 3 | both 'earliest' and 'latest'"
      })
  void noValueIsCutOrForcedUnderAnyNameOrSchema(String amount, String why) {
    assertMalformed(payment(amount), why);

    settings.put("tidemark.rename", "cents:amount");
    assertMalformed("{'kind': 'authorization', 'cents': " + amount + "}", why);

    settings.put("value.converter", JSON);
    assertMalformed(inEnvelope("'type': 'int64'", payment(amount)), why);
  }

  @Test
  void anIgnoredFieldMayHoldAnything() {
    settings.put("tidemark.ignore", "sim");

    Event event =
        read(payment("5, 'sim': 89441000300012345678, 'sim': {'amount': 1, 'amount': 2}"));

    assertThat(event.amount()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {" {'id': 'b'}", "\n7", ", {}", "}", " and so on", "\0"})
  void aRecordThatGoesOnAfterItsEventIsMalformed(String rest) {
    assertThat(read(payment("5") + " \r\n").amount()).isEqualTo(5);
    assertMalformed(payment("5") + rest, "JSON");
  }

  @Test
  void aValueThatIsNoObjectIsMalformed() {
    Stream.of(null, "", "7", "[{}]", "null")
        .forEach(value -> assertMalformed(value, "JSON object"));
    assertMalformed("{'a': " + "[".repeat(5_000), "not valid JSON");
  }

  @Test
  void anEnvelopesValuesAreTakenAsTheyAreWritten() {
    settings.put("value.converter", "JsonConverter");

    assertThat(read(inEnvelope("'type': 'int16'", payment("70000"))).amount()).isEqualTo(70_000);
    assertThat(read("{'schema': null, 'payload': " + payment("5") + "}").amount()).isEqualTo(5);
    assertMalformed(payment("5"), "value.converter.schemas.enable=false");
    assertMalformed("{'schema': null, 'payload': {}, 'payload': {}}", "just 'schema' and");
  }

  @Test
  void aSchemasDefaultStandsInOnlyIfItIsAnAmount() {
    settings.put("value.converter", JSON);

    for (String payload : List.of(payment("null"), "{'kind': 'authorization'}")) {
      assertThat(read(inEnvelope("'type': 'int32', 'default': 12", payload)).amount())
          .isEqualTo(12);
      assertMalformed(inEnvelope("'type': 'int32', 'default': 12.7", payload), "whole cents");
    }
  }

  @Test
  void noDefaultStandsInIfTheConverterIsToldToKeepNulls() {
    settings.put("value.converter", JSON);
    long replacing = hashOf(settings);
    settings.put("value.converter.replace.null.with.default", "false");

    assertMalformed(inEnvelope("'type': 'int32', 'default': 12", payment("null")), "amount");
    assertThat(hashOf(settings)).isNotEqualTo(replacing);
  }

  @Test
  void aNumberIsAnAmountOnlyIfItsSchemaSaysThatItIsWhole() {
    settings.put("value.converter", JSON);

    for (String amount : List.of("'BOI='", "1250")) {
      assertThat(read(inEnvelope(DECIMAL.formatted(0), payment(amount))).amount()).isEqualTo(1250);
      assertMalformed(inEnvelope(DECIMAL.formatted(2), payment(amount)), "whole cents");
    }
    assertMalformed(inEnvelope(DECIMAL.formatted(0), payment("'AQAAAAAAAAAF'")), "64 bits");
    assertMalformed(inEnvelope("'type': 'double'", payment("12")), "whole cents");
    assertMalformed(
        inEnvelope(
            "'type': 'int64', 'name': 'org.apache.kafka.connect.data.Timestamp'", payment("5")),
        "whole cents");
  }

  @Test
  void aRecordsOwnKeyIsTextOrAStringOfJson() {
    key = "4111 1111";
    assertThat(read(payment("5")).key()).isEqualTo("4111 1111");
    key = "caf\ufffd";
    assertMalformed(payment("5"), "'key'", "broken text");

    settings.putAll(Map.of("key.converter", JSON, "key.converter.schemas.enable", "false"));
    for (String bad : new String[] {"4111 1111", "'m1' 'm2'", "89014103211118510720", "7", null}) {
      key = bad;
      assertMalformed(payment("5"), "key");
      assertThat(read(payment("5, 'key': 'm3'")).key()).isEqualTo("m3");
    }
    key = "'m4'";
    assertThat(read(payment("5")).key()).isEqualTo("m4");

    settings.remove("key.converter.schemas.enable");
    key = "{'schema': {'type': 'string'}, 'payload': 'm5'}";
    assertThat(read(payment("5")).key()).isEqualTo("m5");
  }

  @Test
  void aMappingRenamesEachFieldOnceAndSuppliesAKind() {
    settings.put("tidemark.rename", "txn:id, id:row, merchant:key, cents:amount");
    settings.putAll(Map.of("tidemark.ignore", "row", "tidemark.kind", "authorization"));

    assertThat(read("{'id': 7, 'txn': 't1', 'merchant': 'm', 'cents': 5, 'sent': 9}"))
        .isEqualTo(Event.authorization("t1", "m", 5).withSent(9));
    assertThat(read("{'txn': 't1', 'kind': 'signal', 'sent': 9}"))
        .isEqualTo(Event.signal("t1", "shop").withSent(9));
    assertMalformed("{'cents': 5, 'amount': 6}", "'amount' is given more than once");
  }

  @Test
  void onlySettingsThatMakeOtherEventsChangeTheMappingsHash() {
    assertThat(
            Stream.<Map<String, String>>of(
                Map.of(),
                Map.of("tidemark.rename", "a:id"),
                Map.of("tidemark.kind", "signal"),
                Map.of("value.converter", JSON),
                Map.of("key.converter", JSON)))
        .map(EventRecordsTest::hashOf)
        .doesNotHaveDuplicates();
    assertThat(
            hashOf(
                Map.of(
                    "key.converter", "org.apache.kafka.connect.storage.StringConverter",
                    "value.converter", JSON,
                    "value.converter.schemas.enable", "false",
                    "tidemark.ignore", "till",
                    "tidemark.time", "arrival")))
        .isEqualTo(hashOf(Map.of()));
  }

  @Test
  void addedFieldsAreReadByNameUnlessTheyAreIgnored() {
    var fields =
        List.of(new Field("card", Field.Type.STRING), new Field("score", Field.Type.BIGINT));
    schema = new Schema(1, fields, List.of(), 0, 0);

    assertThat(read(payment("5, 'score': 7, 'card': 'c1'")).fields()).containsExactly("c1", 7L);
    assertMalformed(payment("5, 'card': 1.5"), "'card' must be a string");
    settings.put("tidemark.ignore", "card");
    assertThat(read(payment("5, 'score': 7, 'card': 1.5")).fields()).containsExactly(null, 7L);
  }

  private static long hashOf(Map<String, String> settings) {
    return new EventRecords(Records.options(settings)).mapping().hash();
  }

  private static String payment(String amount) {
    return "{'kind': 'authorization', 'amount': " + amount + "}";
  }

  private static String inEnvelope(String amountType, String payload) {
    return "{'payload': %s, 'schema': {'type': 'struct', 'fields': [{'field': 'amount', %s}]}}"
        .formatted(payload, amountType);
  }

  private void assertMalformed(String value, String... why) {
    assertThatThrownBy(() -> read(value), "%s", value)
        .isInstanceOf(DataException.class)
        .hasMessageContainingAll(why);
  }

  private Event read(String value) {
    return read(MILLIS, value);
  }

  private Event read(long timestampMillis, String value) {
    return new EventRecords(Records.options(settings))
        .toEvent(Records.of(0, 7, timestampMillis, key, value), Settings.DEFAULTS, schema);
  }
}
