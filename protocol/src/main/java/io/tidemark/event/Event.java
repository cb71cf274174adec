package io.tidemark.event;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of an event. {@code device}, {@code sent} and {@code stamp} may be null; a saved copy
 * always has a stamp. A signal's amount is 0.
 *
 * @param fields a String, a Long or null for each added field, in the order in which they were
 *     added. Nulls at the end are left out
 */
public record Event(
    String id,
    String key,
    Kind kind,
    long amount,
    @Nullable String device,
    @Nullable Long sent,
    @Nullable Stamp stamp,
    List<@Nullable Object> fields) {
  /** What an event may have, by the names that JSON, CSV and Kafka records use. */
  public static final List<String> MEMBERS =
      List.of("id", "key", "kind", "amount", "device", "sent", "earliest", "latest");

  /** Of an id. */
  public static final int MAX_NAME_LENGTH = 64;

  /** The most UTF-8 that a key or a device may have. */
  public static final int MAX_KEY_BYTES = 256;

  /** Amounts are below this in size. */
  public static final long AMOUNT_LIMIT = 100_000_000_000L;

  public Event {
    fields = AddedFields.normal(fields);
  }

  /** Without added fields. */
  public Event(
      String id,
      String key,
      Kind kind,
      long amount,
      @Nullable String device,
      @Nullable Long sent,
      @Nullable Stamp stamp) {
    this(id, key, kind, amount, device, sent, stamp, Collections.emptyList());
  }

  /** Whether it can be an id. Such a name can also be a key or a device: see {@link Names}. */
  public static boolean isName(String name) {
    return Names.idFault("id", name) == null;
  }

  public static Event authorization(String id, String key, long cents) {
    return new Event(id, key, Kind.AUTHORIZATION, cents, null, null, null);
  }

  public static Event signal(String id, String key) {
    return new Event(id, key, Kind.SIGNAL, 0, null, null, null);
  }

  /** The stamp of a saved copy. It throws if this copy has none. */
  public Stamp savedStamp() {
    return requireNonNull(stamp, "The event has no stamp.");
  }

  public Event withDevice(String device) {
    return new Event(id, key, kind, amount, device, sent, stamp, fields);
  }

  public Event withSent(long sent) {
    return new Event(id, key, kind, amount, device, sent, stamp, fields);
  }

  public Event withStamp(Stamp stamp) {
    return new Event(id, key, kind, amount, device, sent, stamp, fields);
  }

  /** With a String, an integer or a Boolean for an added field, or with none if that is null. */
  public Event with(AddedField field, @Nullable Object value) {
    if (value instanceof Boolean && field.field().type() != Field.Type.BOOLEAN) {
      throw new IllegalArgumentException(field.field().fault(value));
    }
    List<@Nullable Object> values = new ArrayList<>(fields);
    while (values.size() <= field.position()) {
      values.add(null);
    }
    values.set(field.position(), value);
    return withFields(values);
  }

  /** A String, a Long or a Boolean, or null if it is absent. */
  public @Nullable Object get(AddedField field) {
    return field.position() < fields.size()
        ? field.field().shown(fields.get(field.position()))
        : null;
  }

  public Event withFields(List<? extends @Nullable Object> values) {
    return new Event(
        id, key, kind, amount, device, sent, stamp, Collections.unmodifiableList(values));
  }

  /** Without the values at that position and after it. */
  public Event withFirstFields(int count) {
    return fields.size() <= count ? this : withFields(fields.subList(0, count));
  }

  /** Roughly what its added fields take on the heap. They take less when they are encoded. */
  public int fieldsMemoryBytes() {
    int bytes = 0;
    for (Object value : fields) {
      bytes += value instanceof String text ? 48 + 3 * text.length() : value == null ? 4 : 24;
    }
    return bytes;
  }
}
