package io.tidemark.server.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One table of a TOML file, read strictly: a wrong type or an unknown key is an error. */
final class TomlTable {
  private final JsonNode table;
  private final String place;

  /** {@code place} says where the table is, for errors. */
  TomlTable(JsonNode table, String place, String... keys) {
    this.table = table;
    this.place = place;
    if (!table.isObject()) {
      throw new IllegalArgumentException("Expected a table " + place + ".");
    }
    for (var entry : table.properties()) {
      if (keys.length > 0 && !List.of(keys).contains(entry.getKey())) {
        throw bad(entry.getKey(), "is unknown; the keys there are " + String.join(", ", keys));
      }
    }
  }

  boolean has(String key) {
    return table.has(key);
  }

  String text(String key) {
    return value(key, JsonNode::isTextual, "text in quotes").asText();
  }

  Optional<String> optionalText(String key) {
    return has(key) ? Optional.of(text(key)) : Optional.empty();
  }

  long number(String key) {
    return value(
            key, value -> value.isIntegralNumber() && value.canConvertToInt(), "a whole number")
        .asLong();
  }

  long timeMicros(String key) {
    return value(
            key,
            value ->
                value.isIntegralNumber()
                    && value.canConvertToLong()
                    && Micros.isTime(value.asLong()),
            "a time in microseconds")
        .asLong();
  }

  boolean flag(String key) {
    return has(key) && value(key, JsonNode::isBoolean, "true or false").asBoolean();
  }

  TomlTable table(String key, String... keys) {
    return new TomlTable(value(key, JsonNode::isObject, "a table"), "in [" + key + "]", keys);
  }

  List<JsonNode> list(String key) {
    List<JsonNode> items = new ArrayList<>();
    value(key, JsonNode::isArray, "a list").forEach(items::add);
    return items;
  }

  List<TomlTable> tables(String key, String... keys) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode item : list(key)) {
      tables.add(new TomlTable(item, "in [[" + key + "]] number " + (tables.size() + 1), keys));
    }
    return tables;
  }

  Map<String, String> asText() {
    Map<String, String> values = new LinkedHashMap<>();
    table.properties().forEach(entry -> values.put(entry.getKey(), joined(entry.getValue())));
    return values;
  }

  /** A list becomes its items, with commas between them. */
  private static String joined(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
        : value.asText();
  }

  IllegalArgumentException bad(String key, String problem) {
    return new IllegalArgumentException("'" + key + "' " + place + " " + problem + ".");
  }

  private JsonNode value(String key, Predicate<JsonNode> fits, String kind) {
    if (!has(key)) {
      throw bad(key, "is missing");
    }
    if (!fits.test(table.get(key))) {
      throw bad(key, "must be " + kind);
    }
    return table.get(key);
  }
}
