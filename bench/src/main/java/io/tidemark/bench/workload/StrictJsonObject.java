package io.tidemark.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One JSON object of a workload file. It remembers what was asked for, to refuse all the rest. */
final class StrictJsonObject {
  private final JsonNode object;
  private final String path;
  private final Set<String> known = new LinkedHashSet<>();

  private StrictJsonObject(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  static <T> T read(JsonNode object, String path, Function<StrictJsonObject, T> reader) {
    if (!object.isObject()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "A workload" : path) + " must be a JSON object.");
    }
    StrictJsonObject fields = new StrictJsonObject(object, path.isEmpty() ? "" : path + ".");
    T value = reader.apply(fields);
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!fields.known.contains(field.getKey())) {
        throw fields.bad(field.getKey(), "is unknown; the fields here are " + fields.known);
      }
    }
    return value;
  }

  boolean has(String name) {
    known.add(name);
    return object.has(name);
  }

  String text(String name) {
    if (!required(name).isTextual()) {
      throw bad(name, "must be a string");
    }
    return object.get(name).asText();
  }

  double number(String name, double least, double most) {
    return inRange(name, required(name), least, most);
  }

  double number(String name, double least, double most, double otherwise) {
    return has(name) ? number(name, least, most) : otherwise;
  }

  double share(String name, double otherwise) {
    return number(name, 0, 1, otherwise);
  }

  long whole(String name, long least, long most) {
    inRange(name, required(name), least, most);
    if (!object.get(name).canConvertToExactIntegral()) {
      throw bad(name, "is " + object.get(name) + ", but must be a whole number");
    }
    return object.get(name).asLong();
  }

  int count(String name, int least, int most, int otherwise) {
    return has(name) ? (int) whole(name, least, most) : otherwise;
  }

  /** A list of exactly {@code length} numbers, none negative. */
  List<Double> numbers(String name, int length) {
    return numbers(name, required(name), length);
  }

  List<List<Double>> rows(String name, int length) {
    List<List<Double>> rows = new ArrayList<>();
    array(name).forEach(row -> rows.add(numbers(name, row, length)));
    return rows;
  }

  boolean flag(String name) {
    if (has(name) && !object.get(name).isBoolean()) {
      throw bad(name, "must be true or false");
    }
    return object.path(name).asBoolean();
  }

  /** An optional object whose values are strings or numbers. */
  Map<String, String> texts(String name) {
    Map<String, String> texts = new LinkedHashMap<>();
    if (has(name)
        && !(object.get(name).isObject()
            && object.get(name).valueStream().allMatch(JsonNode::isValueNode))) {
      throw bad(name, "must be an object of strings and numbers");
    }
    object.path(name).properties().forEach(one -> texts.put(one.getKey(), one.getValue().asText()));
    return texts;
  }

  <T> T object(String name, Function<StrictJsonObject, T> reader) {
    return read(required(name), path + name, reader);
  }

  /** An optional list of objects. The reader is also told each one's position. */
  <T> List<T> objects(String name, BiFunction<StrictJsonObject, Integer, T> reader) {
    List<T> values = new ArrayList<>();
    if (has(name)) {
      for (JsonNode item : array(name)) {
        int position = values.size();
        values.add(read(item, path + name + "[" + position + "]", f -> reader.apply(f, position)));
      }
    }
    return values;
  }

  IllegalArgumentException bad(String name, String problem) {
    return new IllegalArgumentException("The field " + path + name + " " + problem + ".");
  }

  private List<Double> numbers(String name, JsonNode list, int length) {
    if (!list.isArray() || list.size() != length) {
      throw bad(name, "has " + list + " where a list of " + length + " numbers belongs");
    }
    List<Double> numbers = new ArrayList<>();
    list.forEach(item -> numbers.add(inRange(name, item, 0, 1e9)));
    return numbers;
  }

  private JsonNode array(String name) {
    if (!required(name).isArray()) {
      throw bad(name, "must be a list");
    }
    return object.get(name);
  }

  private JsonNode required(String name) {
    if (!has(name)) {
      throw bad(name, "is missing");
    }
    return object.get(name);
  }

  private double inRange(String name, JsonNode value, double least, double most) {
    if (!value.isNumber() || value.asDouble() < least || value.asDouble() > most) {
      throw bad(
          name,
          String.format(
              Locale.ROOT, "has %s where a number from %.0f to %.0f belongs", value, least, most));
    }
    return value.asDouble();
  }
}
