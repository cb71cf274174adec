package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.storage.Converter;
import org.junit.jupiter.api.Test;

/** Typed records, from a converter that gives what the test says. */
class ConverterFormatTest {
  static Supplier<Object> next;

  public static final class Scripted implements Converter {
    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {}

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte[] value) {
      return new SchemaAndValue(null, next.get());
    }
  }

  @Test
  void integersOfAnyWidthAndWholeDecimalsAreAmounts() {
    assertThat(payment(Schema.INT16_SCHEMA, (short) 1250).amount()).isEqualTo(1250);
    assertThat(payment(Schema.INT64_SCHEMA, 1250L).amount()).isEqualTo(1250);
    assertThat(payment(Decimal.schema(0), new BigDecimal("1250")).amount()).isEqualTo(1250);
    assertThat(payment(SchemaBuilder.int32().optional().defaultValue(7).build(), null).amount())
        .isEqualTo(7);
    assertThat(read(() -> Map.of("kind", "authorization", "amount", 5)).amount()).isEqualTo(5);
  }

  @Test
  void nothingElseIs() {
    assertThatThrownBy(() -> payment(Decimal.schema(2), new BigDecimal("12")))
        .hasMessageContaining("whole cents");
    assertThatThrownBy(() -> payment(Decimal.schema(0), new BigDecimal("18446744073709551621")))
        .hasMessageContaining("64 bits");
    assertThatThrownBy(() -> payment(Schema.FLOAT64_SCHEMA, Double.NaN))
        .hasMessageContaining("whole cents");
    assertThatThrownBy(() -> read(() -> "text")).hasMessageContaining("struct or a map");
  }

  @Test
  void aFailureMakesTheRecordMalformedUnlessTheConverterAsksForARetry() {
    assertThatThrownBy(() -> read(failing(new IllegalStateException("Unknown magic byte"))))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("Unknown magic byte");
    assertThatThrownBy(() -> read(failing(new RetriableException("The registry is down."))))
        .isInstanceOf(RetriableException.class);
  }

  /** Converters wrap what their registry's client throws, and never ask for a retry themselves. */
  @Test
  void aRegistryThatIsOutOfReachMakesNoRecordMalformed() {
    for (Exception outage :
        List.of(
            new ConnectException("Connection refused"),
            new UnknownHostException("registry"),
            new SocketTimeoutException("Read timed out"),
            new HttpTimeoutException("request timed out"),
            new IOException("Connection reset", new SocketException()),
            new SSLHandshakeException("The certificate has expired."))) {
      var wrapped = new DataException("Failed", new RuntimeException(outage));

      assertThatThrownBy(() -> read(failing(wrapped)))
          .isInstanceOf(RetriableException.class)
          .hasMessageContaining(outage.getMessage());
    }
    assertThatThrownBy(() -> read(failing(new DataException("Cut short", new EOFException()))))
        .isInstanceOf(DataException.class);
  }

  @Test
  void aConvertersSwitchesArePartOfTheMappingAndItsPasswordIsNot() {
    Mapping hash = records(Map.of()).mapping();

    assertThat(records(Map.of("value.converter.password", "x")).mapping()).isEqualTo(hash);
    assertThat(records(Map.of("value.converter.use.latest", "true")).mapping()).isNotEqualTo(hash);
  }

  @Test
  void soIsAnyOtherSettingThatDoesNotSayHowToReachARegistry() {
    Mapping plain = records(Map.of()).mapping();

    for (String access :
        List.of(
            "basic.auth.user.info",
            "schema.registry.url",
            "ssl.key.password",
            "bearer.auth.token")) {
      assertThat(records(Map.of("value.converter." + access, "x")).mapping()).isEqualTo(plain);
    }
    for (String meaning :
        List.of("value.converter.use.schema.id", "key.converter.converter.encoding")) {
      Mapping changed = records(Map.of(meaning, "UTF-16")).mapping();
      assertThat(changed.differsFrom(plain)).isTrue();
      assertThat(changed.hash()).as("as 0.4.0 noted it").isEqualTo(plain.hash());
    }
  }

  @Test
  void aNullStaysNullIfTheConverterIsToldSo() {
    Schema device = SchemaBuilder.string().optional().defaultValue("till").build();
    Schema schema =
        SchemaBuilder.struct().field("kind", Schema.STRING_SCHEMA).field("device", device);
    assertThat(read(() -> new Struct(schema).put("kind", "signal")).device()).isEqualTo("till");

    Event event =
        records(Map.of("value.converter.replace.null.with.default", "false"))
            .toEvent(
                Records.of(0, 0, 1, "shop", ""),
                Settings.DEFAULTS,
                io.tidemark.cluster.Schema.EMPTY);

    assertThat(event.device()).isNull();
  }

  @Test
  void aConverterThatIsMissingIsNamed() {
    assertThatThrownBy(() -> records(Map.of("value.converter", "Avro")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("Avro", "full name");
  }

  static Supplier<Object> failing(RuntimeException failure) {
    return () -> {
      throw failure;
    };
  }

  private static Event payment(Schema type, Object amount) {
    Schema schema =
        SchemaBuilder.struct().field("kind", Schema.STRING_SCHEMA).field("amount", type);
    return read(() -> new Struct(schema).put("kind", "authorization").put("amount", amount));
  }

  @Test
  void aBooleanFillsABooleanFieldAndNoOther() {
    var vpn = new Field("vpn", Field.Type.BOOLEAN);
    var schema = new io.tidemark.cluster.Schema(1, List.of(vpn), List.of(), 0, 0);
    next = () -> Map.of("kind", "signal", "vpn", true);

    Event event =
        records(Map.of()).toEvent(Records.of(0, 0, 1, "shop", ""), Settings.DEFAULTS, schema);

    assertThat(event.get(new AddedField(0, vpn))).isEqualTo(true);
    assertThatThrownBy(() -> payment(Schema.BOOLEAN_SCHEMA, true)).hasMessageContaining("amount");
  }

  private static Event read(Supplier<Object> value) {
    next = value;
    return records(Map.of())
        .toEvent(
            Records.of(0, 0, 1, "shop", ""), Settings.DEFAULTS, io.tidemark.cluster.Schema.EMPTY);
  }

  private static EventRecords records(Map<String, String> more) {
    Map<String, String> settings =
        new HashMap<>(Map.of("value.converter", Scripted.class.getName()));
    settings.putAll(more);
    return new EventRecords(Records.options(settings));
  }
}
