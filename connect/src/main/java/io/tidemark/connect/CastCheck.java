package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.Constructor;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.Transformation;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a record whose amount or time is a number that Kafka's {@code Cast} has changed, as it
 * makes 12 of 12.7. It adds steps to the worker's transforms, which see each cast's input and
 * output, so neither the converter nor the field's name matters.
 *
 * <p>A changed number is replaced by an equal object that nothing else shares. Transforms that
 * rename or move a field pass that object on, so the last step knows it from any other of the same
 * value. Only for the task's thread, which takes one record at a time through all steps.
 */
final class CastCheck {
  private static final String CAST = "org.apache.kafka.connect.transforms.Cast$Value";
  private static final String HEADER = "tidemark.cast";

  /** The value of that header, which no converter can make. */
  private record Changed(String field) {}

  private final Set<Object> changed = Collections.newSetFromMap(new IdentityHashMap<>());
  private @Nullable Object input;

  private CastCheck() {}

  /** Takes the worker's {@code TransformationChain}, and leaves one without a cast as it is. */
  static void install(Object chain) throws ReflectiveOperationException {
    var check = new CastCheck();
    List<Object> stages = new ArrayList<>();
    Object cast = null;
    for (Object stage : (List<?>) field(chain, "transformationStages")) {
      var type = (Class<?>) stage.getClass().getMethod("transformClass").invoke(stage);
      if (type.getName().equals(CAST)) {
        stages.add(stageLike(stage, cast == null ? check::beforeFirstCast : check::beforeCast));
        stages.add(stage);
        stages.add(stageLike(stage, check::afterCast));
        cast = stage;
      } else {
        stages.add(stage);
      }
    }
    if (cast != null) {
      stages.add(stageLike(cast, check::afterAll));
      WorkerFields.declared(chain, "transformationStages").set(chain, stages);
    }
  }

  private static Object stageLike(Object other, UnaryOperator<SinkRecord> action)
      throws ReflectiveOperationException {
    Constructor<?> make =
        other
            .getClass()
            .getDeclaredConstructor(Plugin.class, String.class, String.class, Function.class);
    make.setAccessible(true);
    return make.newInstance(
        Plugin.wrapInstance(new Step(action), null, "transforms"),
        "tidemark",
        ConnectorOptions.VERSION,
        field(other, "pluginLoaderSwapper"));
  }

  private SinkRecord beforeFirstCast(SinkRecord record) {
    changed.clear();
    return beforeCast(record);
  }

  private SinkRecord beforeCast(SinkRecord record) {
    input = record.value();
    return record;
  }

  /** A cast makes a new map or struct with the same names, unless its predicate skips it. */
  private SinkRecord afterCast(SinkRecord record) {
    Object output = record.value();
    if (output == input) {
      return record;
    } else if (output instanceof Struct after && input instanceof Struct before) {
      for (var field : after.schema().fields()) {
        Object marked = markedIfChanged(before.get(field.name()), after.get(field));
        if (marked != null) {
          after.put(field, marked);
        }
      }
      return record;
    } else if (output instanceof Map<?, ?> after && input instanceof Map<?, ?> before) {
      Map<Object, Object> members = new HashMap<>(after);
      after.forEach(
          (name, value) -> {
            Object marked = markedIfChanged(before.get(name), value);
            if (marked != null) {
              members.put(name, marked);
            }
          });
      return withValue(record, members);
    }
    Object marked = markedIfChanged(input, output);
    return marked == null ? record : withValue(record, marked);
  }

  private static SinkRecord withValue(SinkRecord record, Object value) {
    return record.newRecord(
        record.topic(),
        record.kafkaPartition(),
        record.keySchema(),
        record.key(),
        record.valueSchema(),
        value,
        record.timestamp());
  }

  /** A cast to a string changes no number, but passes on one that an earlier cast has changed. */
  private @Nullable Object markedIfChanged(@Nullable Object before, @Nullable Object after) {
    if (before == after || before == null || after == null) {
      return null;
    }
    if (!changed.contains(before) && (after instanceof String || !differ(before, after))) {
      return null;
    }
    Object marked = unshared(after);
    changed.add(marked);
    return marked;
  }

  private static boolean differ(Object before, Object after) {
    try {
      BigDecimal was = exactly(before);
      BigDecimal is = exactly(after);
      return was != null && is != null && was.compareTo(is) != 0;
    } catch (NumberFormatException notFinite) {
      return true;
    }
  }

  private static @Nullable BigDecimal exactly(Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal;
    } else if (value instanceof Double || value instanceof Float) {
      return new BigDecimal(((Number) value).doubleValue());
    } else if (value instanceof Number whole) {
      return BigDecimal.valueOf(whole.longValue());
    } else if (value instanceof Boolean flag) {
      return flag ? BigDecimal.ONE : BigDecimal.ZERO;
    } else if (value instanceof String text) {
      try {
        return new BigDecimal(text.trim());
      } catch (NumberFormatException otherSpelling) {
        return null;
      }
    }
    return null;
  }

  // Only these constructors give an object that no cache shares.
  @SuppressWarnings({"removal", "BoxedPrimitiveConstructor"})
  private static Object unshared(Object value) {
    if (value instanceof Long number) {
      return new Long(number);
    } else if (value instanceof Integer number) {
      return new Integer(number);
    } else if (value instanceof Short number) {
      return new Short(number);
    } else if (value instanceof Byte number) {
      return new Byte(number);
    } else if (value instanceof Double number) {
      return new Double(number);
    } else if (value instanceof Float number) {
      return new Float(number);
    } else if (value instanceof Boolean flag) {
      return new Boolean(flag);
    }
    return new String(value.toString().toCharArray());
  }

  private SinkRecord afterAll(SinkRecord record) {
    for (String name : RecordBytes.UNCHANGEABLE) {
      if (changed.contains(member(record.value(), name))) {
        record.headers().add(HEADER, new Changed(name), null);
      }
    }
    return record;
  }

  /** The task asks this, and not a step, since it looks a record up before it refuses it. */
  static void requireUnchanged(SinkRecord record) {
    var mark = record.headers().lastWithName(HEADER);
    if (mark != null && mark.value() instanceof Changed changed) {
      throw EventRecords.malformed("A cast has changed the number in '" + changed.field() + "'.");
    }
  }

  static @Nullable Object member(@Nullable Object value, String name) {
    if (value instanceof Struct struct) {
      return struct.schema().field(name) == null ? null : struct.get(name);
    }
    return value instanceof Map<?, ?> members ? members.get(name) : null;
  }

  private record Step(UnaryOperator<SinkRecord> action) implements Transformation<SinkRecord> {
    @Override
    public SinkRecord apply(SinkRecord record) {
      return action.apply(record);
    }

    @Override
    public ConfigDef config() {
      return new ConfigDef();
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }
}
