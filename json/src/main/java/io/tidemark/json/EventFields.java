package io.tidemark.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.EventDraft;
import io.tidemark.event.Names;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One event, as it was written. A member that is unknown, or comes twice, is a fault. One that is
 * null is absent.
 */
public final class EventFields {
  private final Settings settings;
  private final Schema schema;
  private final @Nullable Object[] added;
  private @Nullable String id;
  private @Nullable String key;
  private @Nullable String kind;
  private @Nullable String device;
  private @Nullable Long amount;
  private @Nullable Long sent;
  private @Nullable Long earliest;
  private @Nullable Long latest;
  private @Nullable String fault;

  /** A bit for each of {@link Event#MEMBERS} that has been read. */
  private int seen;

  /** The same for the added fields. */
  private long seenAdded;

  private boolean faultIsUnknownMember;

  public EventFields(Settings settings, Schema schema) {
    this.schema = schema;
    added = new Object[schema.fields().size()];
    this.settings = settings;
  }

  /** Reads the value that the parser is at, to its end, whatever it is. */
  public static EventFields read(JsonParser in, Settings settings, Schema schema)
      throws IOException {
    EventFields fields = new EventFields(settings, schema);
    if (in.currentToken() != JsonToken.START_OBJECT) {
      fields.fault = "An event must be a JSON object with 'id', 'key' and 'kind'.";
      in.skipChildren();
      return fields;
    }
    for (String field; (field = in.nextFieldName()) != null; in.skipChildren()) {
      in.nextToken();
      fields.add(field, JsonInput.valueAt(in));
    }
    return fields;
  }

  /** Null if it has none that is a string. */
  public @Nullable String id() {
    return id;
  }

  /** Why this is no event, or null. The engine judges amounts and times. */
  public @Nullable String fault() {
    return fault != null
        ? fault
        : draft().fault(settings.authorizationKind(), settings.signalKind());
  }

  /** Whether a newer schema might find no fault. */
  public boolean faultIsUnknownMember() {
    return faultIsUnknownMember;
  }

  /** Only for fields without a {@link #fault}. */
  public Event toEvent() {
    return draft().toEvent(settings.signalKind()).withFields(Arrays.asList(added));
  }

  private EventDraft draft() {
    return new EventDraft(id, key, kind, amount, device, sent, earliest, latest);
  }

  /** Takes the next member. Its value is one that {@link JsonInput#valueAt} can give. */
  public void add(String field, @Nullable Object value) {
    int index = Event.MEMBERS.indexOf(field);
    if (index < 0) {
      readAdded(field, value);
      return;
    } else if ((seen & 1 << index) != 0) {
      note("'" + field + "' is given more than once.");
    }
    seen |= 1 << index;
    if (value == null) {
      return;
    }
    switch (field) {
      case "id" -> id = name(value, field);
      case "key" -> key = name(value, field);
      case "device" -> device = name(value, field);
      case "kind" -> kind = string(value, field);
      case "amount" -> amount = number(value, field, "cents");
      case "sent" -> sent = number(value, field, "microseconds");
      case "earliest" -> earliest = number(value, field, "microseconds");
      case "latest" -> latest = number(value, field, "microseconds");
      default -> throw new IllegalStateException("No reader for the member " + field + ".");
    }
  }

  /** Gives one of {@link Event#MEMBERS} that was absent or null a value from elsewhere. */
  public void supply(String field, @Nullable Object value) {
    seen &= ~(1 << Event.MEMBERS.indexOf(field));
    add(field, value);
  }

  private void readAdded(String name, @Nullable Object given) {
    AddedField known = schema.field(name).orElse(null);
    if (known == null) {
      if (fault == null) {
        faultIsUnknownMember = true;
        fault =
            "An event has no member '%s'. Leave it out; the members are %s, and those that ALTER TABLE has added."
                .formatted(Names.shortened(name), String.join(", ", Event.MEMBERS));
      }
      return;
    } else if ((seenAdded & 1L << known.position()) != 0) {
      note("'" + name + "' is given more than once.");
    }
    seenAdded |= 1L << known.position();
    if (given != null) {
      Object value =
          switch (known.field().type()) {
            case STRING -> string(given, name);
            case BIGINT -> number(given, name, "units");
            case BOOLEAN -> truth(given, name);
          };
      note(known.field().fault(value));
      added[known.position()] = value;
    }
  }

  /** Checked here, where the refusal can still name the character. */
  private @Nullable String name(Object value, String field) {
    String name = string(value, field);
    if (name != null) {
      note(field.equals("id") ? Names.idFault(field, name) : Names.keyFault(field, name));
    }
    return name;
  }

  private @Nullable String string(Object value, String field) {
    if (value instanceof String text) {
      return text;
    }
    note("'" + field + "' must be a string.");
    return null;
  }

  private @Nullable Long number(Object value, String field, String unit) {
    if (value instanceof Long number) {
      return number;
    }
    note(
        value == JsonInput.Unfit.TOO_LARGE
            ? "'" + field + "' is out of range: it does not fit in 64 bits."
            : "'" + field + "' must be whole " + unit + ", with no quotes, point or exponent.");
    return null;
  }

  private @Nullable Boolean truth(Object given, String field) {
    if (given instanceof Boolean truth) {
      return truth;
    }
    note("'" + field + "' must be true or false, with no quotes.");
    return null;
  }

  private void note(@Nullable String found) {
    if (fault == null) {
      fault = found;
    }
  }
}
