package io.tidemark.kafka;

import static io.tidemark.kafka.EventRecords.malformed;

import io.tidemark.json.JsonInput.Unfit;
import io.tidemark.time.Micros;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.jspecify.annotations.Nullable;

/** Typed records, such as Avro's, as one of Kafka Connect's converters gives them. */
final class ConverterFormat implements RecordFormat {
  /** The fault may be the converter's own, so an earlier task may have read the same record. */
  static final class Failure extends DataException {
    private final transient BooleanSupplier isOfTheRecord;

    private Failure(RuntimeException cause, BooleanSupplier isOfTheRecord) {
      super("The converter can't read the record: %.500s".formatted(cause), cause);
      this.isOfTheRecord = isOfTheRecord;
    }

    /** Whether the converter is shown to work, and then fails on the record again. */
    boolean isOfTheRecord() {
      return isOfTheRecord.getAsBoolean();
    }
  }

  /** What a converter is given. */
  private record Input(ConsumerRecord<byte[], byte[]> record, byte[] bytes) {}

  /** For so long, a trial of a new converter that has failed stands for all. */
  private static final long TRIAL_MICROS = Micros.SECOND;

  /** Names of settings that say how to reach a registry, and that must be free to change. */
  private static final Pattern OF_ACCESS =
      Pattern.compile(
          "(?i)passw|secret|token|credential|auth|ssl|tls|sasl|jaas|store|user|access|api.?key|private"
              + "|url|host|port$|endpoint|region|proxy|header|timeout|retr|cache|^schemas\\.enable$");

  /** They say that a registry of schemas is out of reach, and nothing about the record. */
  private static final List<Class<? extends Exception>> OUTAGES =
      List.of(
          RetriableException.class,
          org.apache.kafka.common.errors.RetriableException.class,
          SocketException.class,
          SocketTimeoutException.class,
          UnknownHostException.class,
          HttpTimeoutException.class,
          ClosedChannelException.class,
          SSLException.class,
          TimeoutException.class);

  private final Supplier<Converter> factory;
  private final Converter converter;
  private final String description;
  private final Map<String, String> otherSettings = new TreeMap<>();
  private final boolean keepsNulls;
  private @Nullable Input lastRead;
  private long triedAtMicros = Micros.BEGINNING;
  private boolean passedTrial;

  /** An outage may have begun since, so a trial that was passed no longer stands. */
  private boolean hasFailedSinceTrial;

  /** A worker's class loader also finds the converters of its other plugins. */
  ConverterFormat(String setting, String className, Map<String, Object> settings) {
    factory = () -> make(setting, className, settings);
    converter = factory.get();
    // Only Kafka's own are known to have no registry to wait for.
    passedTrial = converter.getClass().getName().startsWith("org.apache.kafka.");
    keepsNulls = RecordFormat.keepsNulls(settings);
    Map<String, String> switches = new TreeMap<>();
    settings.forEach(
        (name, value) -> switches.put(name, String.valueOf(value).trim().toLowerCase(Locale.ROOT)));
    switches.values().retainAll(List.of("true", "false"));
    switches.remove("schemas.enable");
    description = converter.getClass().getName() + switches + (keepsNulls ? " with nulls" : "");
    settings.forEach((name, value) -> otherSettings.put(name, String.valueOf(value).trim()));
    otherSettings.keySet().removeIf(OF_ACCESS.asPredicate().or(switches::containsKey));
    otherSettings.values().removeIf(value -> value.contains("://"));
  }

  private static Converter make(String setting, String className, Map<String, Object> settings) {
    Converter made;
    try {
      var type = (Class<?>) ConfigDef.parseType(setting, className, ConfigDef.Type.CLASS);
      made = type.asSubclass(Converter.class).getConstructor().newInstance();
    } catch (ConfigException | ClassCastException | ReflectiveOperationException e) {
      throw new ConfigException(
          setting, className, "There is no such converter. Give its full name, and add its jars.");
    }
    return inLoaderOf(
        made,
        () -> {
          made.configure(settings, setting.equals(IntakeOptions.KEY_CONVERTER));
          return made;
        });
  }

  @Override
  public List<Member> members(ConsumerRecord<byte[], byte[]> record) {
    SchemaAndValue converted = convert(record, record.value());
    List<Member> members = new ArrayList<>();
    if (converted.value() instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        Object value = keepsNulls ? struct.getWithoutDefault(field.name()) : struct.get(field);
        members.add(new Member(field.name(), valueOf(value, field.schema())));
      }
    } else if (converted.value() instanceof Map<?, ?> map) {
      Schema whole = converted.schema();
      Schema each = whole != null && whole.type() == Schema.Type.MAP ? whole.valueSchema() : null;
      map.forEach(
          (name, value) -> members.add(new Member(String.valueOf(name), valueOf(value, each))));
    } else {
      throw malformed("The converter must give a struct or a map.");
    }
    return members;
  }

  @Override
  public @Nullable Object key(ConsumerRecord<byte[], byte[]> record) {
    return convert(record, record.key()).value();
  }

  private SchemaAndValue convert(ConsumerRecord<byte[], byte[]> record, byte[] bytes) {
    var input = new Input(record, bytes);
    try {
      SchemaAndValue converted = convert(converter, input);
      lastRead = bytes == null ? lastRead : input;
      return converted;
    } catch (RuntimeException e) {
      var causes = new StringJoiner(", caused by ");
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        causes.add(cause.toString());
        if (isOutage(cause)) {
          throw new RetriableException("The converter can't read records now. " + causes, e);
        }
      }
      hasFailedSinceTrial = true;
      throw new Failure(e, () -> worksAnew() && !reads(converter, input));
    }
  }

  private static SchemaAndValue convert(Converter by, Input input) {
    ConsumerRecord<byte[], byte[]> record = input.record();
    return inLoaderOf(by, () -> by.toConnectData(record.topic(), record.headers(), input.bytes()));
  }

  private static boolean reads(Converter by, Input input) {
    try {
      convert(by, input);
      return true;
    } catch (RuntimeException unread) {
      return false;
    }
  }

  /**
   * Some converters hide why they fail. But a new one has no schemas, so it reads a sound record
   * only if its registry answers.
   */
  private boolean worksAnew() {
    boolean isDue =
        passedTrial
            ? hasFailedSinceTrial
            : triedAtMicros < MovingHold.monotonicMicros() - TRIAL_MICROS;
    if (lastRead != null && isDue) {
      hasFailedSinceTrial = false;
      try {
        Converter fresh = factory.get();
        passedTrial = reads(fresh, lastRead);
        close(fresh);
      } catch (RuntimeException unmade) {
        passedTrial = false;
      }
      triedAtMicros = MovingHold.monotonicMicros();
    }
    return passedTrial;
  }

  @Override
  public boolean mayFail() {
    return !(converter instanceof StringConverter);
  }

  /** Not any {@code IOException}, since decoders throw those for bad bytes too. */
  private static boolean isOutage(Throwable failure) {
    return OUTAGES.stream().anyMatch(type -> type.isInstance(failure));
  }

  private static <T> T inLoaderOf(Converter converter, Supplier<T> call) {
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    thread.setContextClassLoader(converter.getClass().getClassLoader());
    try {
      return call.get();
    } finally {
      thread.setContextClassLoader(before);
    }
  }

  private static @Nullable Object valueOf(@Nullable Object value, @Nullable Schema schema) {
    if (value == null
        || value instanceof String
        || value instanceof Long
        || value instanceof Boolean) {
      return value;
    } else if (value instanceof Integer || value instanceof Short || value instanceof Byte) {
      return ((Number) value).longValue();
    }
    // A converter may give 12 for a decimal of 12.00, which must not pass for 12 cents.
    boolean isWhole =
        schema == null
            || schema.parameters() == null
            || schema.parameters().getOrDefault(Decimal.SCALE_FIELD, "0").equals("0");
    return isWhole && value instanceof BigDecimal decimal && decimal.scale() == 0
        ? whole(decimal.unscaledValue())
        : Unfit.OTHER;
  }

  static Object whole(BigInteger number) {
    return number.bitLength() < Long.SIZE ? (Object) number.longValue() : Unfit.TOO_LARGE;
  }

  @Override
  public String description() {
    return description;
  }

  @Override
  public Map<String, String> otherSettings() {
    return otherSettings;
  }

  @Override
  public void close() {
    close(converter);
  }

  private static void close(Converter converter) {
    try {
      // Before Kafka 4.0, only some are.
      if ((Object) converter instanceof AutoCloseable closeable) {
        closeable.close();
      }
    } catch (Exception e) {
      throw new IllegalStateException("The converter did not close.", e);
    }
  }
}
