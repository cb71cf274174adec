package io.tidemark.connect;

import io.tidemark.result.Bounds;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;

/** A view's alerts as records' keys and values, with the contract's field names. */
final class AlertRecords {
  private static final Schema BOUNDS =
      ResultRecords.numbers("Bounds", "value", "low", "high").optional().build();

  private final ViewOutline view;
  private final Schema schema;

  AlertRecords(ViewOutline view) {
    this.view = view;
    SchemaBuilder values = SchemaBuilder.struct().name("io.tidemark.AlertValues");
    view.valueNames().forEach(name -> values.field(name, BOUNDS));
    schema =
        SchemaBuilder.struct()
            .name("io.tidemark.Alert")
            .field("view", Schema.STRING_SCHEMA)
            .field("key", SchemaBuilder.array(Schema.STRING_SCHEMA).build())
            .field("window_start", Schema.INT64_SCHEMA)
            .field("window_end", Schema.INT64_SCHEMA)
            .field("partial", Schema.BOOLEAN_SCHEMA)
            .field("status", Schema.STRING_SCHEMA)
            .field("grade", Schema.STRING_SCHEMA)
            .field("values", values.build())
            .field("error", Schema.OPTIONAL_STRING_SCHEMA)
            .build();
  }

  /** No two keys of a view have the same, so a compacted topic keeps each one's newest grade. */
  static String toKey(ViewResult alert) {
    return alert.key().values().stream()
        .map(value -> value.toString().replace("%", "%25").replace("/", "%2F"))
        .collect(Collectors.joining("/"));
  }

  Struct toValue(ViewResult alert) {
    Struct values = new Struct(schema.field("values").schema());
    Struct whole =
        new Struct(schema)
            .put("view", view.name())
            .put("key", alert.key().values().stream().map(Object::toString).toList())
            .put("window_start", view.startMicros(alert.endMicros()))
            .put("window_end", alert.endMicros())
            .put("partial", view.isPartial(alert))
            .put("status", alert.status().text())
            .put("grade", alert.grade().code());
    Map<String, Bounds> named = view.named(alert);
    named.forEach(
        (name, bounds) -> {
          if (Math.max(bounds.low().bitLength(), bounds.high().bitLength()) < Long.SIZE) {
            values.put(name, toStruct(bounds));
          } else {
            whole.put("error", "A sum does not fit in 64 bits: " + named + ".");
          }
        });
    return whole.put("values", values);
  }

  private static Struct toStruct(Bounds bounds) {
    return new Struct(BOUNDS)
        .put("value", bounds.value().longValueExact())
        .put("low", bounds.low().longValueExact())
        .put("high", bounds.high().longValueExact());
  }
}
