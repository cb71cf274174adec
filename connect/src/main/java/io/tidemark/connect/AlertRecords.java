package io.tidemark.connect;

import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.ValueType;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** A view's alerts as records' keys and values, with the contract's field names. */
final class AlertRecords {
  private static final List<String> MEASURES = List.of("value", "low", "high");
  private static final Map<ValueType, Schema> BOUNDS =
      Map.of(
          ValueType.INTEGER, bounds("Bounds", Schema.INT64_SCHEMA),
          ValueType.OPTIONAL_INTEGER, bounds("OptionalBounds", Schema.OPTIONAL_INT64_SCHEMA),
          ValueType.DECIMAL, bounds("DecimalBounds", Schema.OPTIONAL_FLOAT64_SCHEMA));

  private static final Schema TEXT =
      SchemaBuilder.struct()
          .name("io.tidemark.Text")
          .field("value", Schema.OPTIONAL_STRING_SCHEMA)
          .optional()
          .build();

  private final ViewOutline view;
  private final Schema schema;

  AlertRecords(ViewOutline view) {
    this.view = view;
    SchemaBuilder values = SchemaBuilder.struct().name("io.tidemark.AlertValues");
    EventShape perEvent = view.perEvent();
    if (perEvent != null) {
      perEvent.textNames().forEach(name -> values.field(name, TEXT));
    }
    for (int place = 0; place < view.valueNames().size(); place++) {
      values.field(view.valueNames().get(place), BOUNDS.get(view.valueTypes().get(place)));
    }
    schema = perEvent == null ? ofWindow(values.build()) : ofEvent(values.build());
  }

  private static Schema ofEvent(Schema values) {
    return SchemaBuilder.struct()
        .name("io.tidemark.EventAlert")
        .field("view", Schema.STRING_SCHEMA)
        .field("version", Schema.INT32_SCHEMA)
        .field("id", Schema.STRING_SCHEMA)
        .field("key", Schema.STRING_SCHEMA)
        .field("kind", Schema.STRING_SCHEMA)
        .field("earliest", Schema.INT64_SCHEMA)
        .field("latest", Schema.INT64_SCHEMA)
        .field("partial", Schema.BOOLEAN_SCHEMA)
        .field("status", Schema.STRING_SCHEMA)
        .field("grade", Schema.STRING_SCHEMA)
        .field("values", values)
        .field("error", Schema.OPTIONAL_STRING_SCHEMA)
        .build();
  }

  private static Schema ofWindow(Schema values) {
    return SchemaBuilder.struct()
        .name("io.tidemark.Alert")
        .field("view", Schema.STRING_SCHEMA)
        .field("key", SchemaBuilder.array(Schema.STRING_SCHEMA).build())
        .field("window_start", Schema.INT64_SCHEMA)
        .field("window_end", Schema.INT64_SCHEMA)
        .field("partial", Schema.BOOLEAN_SCHEMA)
        .field("status", Schema.STRING_SCHEMA)
        .field("grade", Schema.STRING_SCHEMA)
        .field("values", values)
        .field("error", Schema.OPTIONAL_STRING_SCHEMA)
        // A registry takes a new field only if earlier records may lack it.
        .field("version", Schema.OPTIONAL_INT32_SCHEMA)
        .field("closing", Schema.OPTIONAL_BOOLEAN_SCHEMA)
        .build();
  }

  /**
   * No two keys or events of a view have the same, so a compacted topic keeps each one's newest
   * grade.
   */
  static String toKey(ViewResult alert) {
    JudgedEvent event = alert.event();
    List<?> parts =
        event == null ? alert.key().values() : List.of(event.key(), event.kind(), event.id());
    return parts.stream()
        .map(value -> value.toString().replace("%", "%25").replace("/", "%2F"))
        .collect(Collectors.joining("/"));
  }

  Struct toValue(ViewResult alert) {
    Struct values = new Struct(schema.field("values").schema());
    Struct whole =
        new Struct(schema)
            .put("view", view.name())
            .put("version", alert.version())
            .put("partial", view.isPartial(alert))
            .put("status", alert.status().text())
            .put("grade", alert.grade().code());
    JudgedEvent event = alert.event();
    if (event == null) {
      whole
          .put("closing", alert.isClosing())
          .put("key", alert.key().values().stream().map(Object::toString).toList())
          .put("window_start", view.startMicros(alert))
          .put("window_end", alert.endMicros());
    } else {
      whole
          .put("id", event.id())
          .put("key", event.key())
          .put("kind", event.kind())
          .put("earliest", event.stamp().earliest())
          .put("latest", event.stamp().latest());
      event.texts().forEach((name, text) -> values.put(name, new Struct(TEXT).put("value", text)));
    }
    Map<String, Bounds> named = alert.named();
    named.forEach(
        (name, bounds) -> {
          try {
            values.put(name, toStruct(bounds, values.schema().field(name).schema()));
          } catch (ArithmeticException tooLarge) {
            whole.put("error", "A sum does not fit in 64 bits: " + named + ".");
          }
        });
    return whole.put("values", values);
  }

  private static Schema bounds(String name, Schema number) {
    SchemaBuilder struct = SchemaBuilder.struct().name("io.tidemark." + name);
    MEASURES.forEach(measure -> struct.field(measure, number));
    return struct.optional().build();
  }

  /** A decimal has at most 15 digits, so a double holds it. */
  private static Struct toStruct(Bounds bounds, Schema schema) {
    Struct struct = new Struct(schema);
    List<@Nullable BigDecimal> numbers =
        Arrays.asList(bounds.decimalValue(), bounds.decimalLow(), bounds.decimalHigh());
    for (Field field : schema.fields()) {
      BigDecimal number = numbers.get(field.index());
      if (number != null && field.schema().type() == Schema.Type.FLOAT64) {
        struct.put(field, number.doubleValue());
      } else if (number != null) {
        struct.put(field, number.longValueExact());
      }
    }
    return struct;
  }
}
