package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.EventDraft;
import io.tidemark.event.Field;
import io.tidemark.event.Names;
import io.tidemark.server.http.call.NameValidator;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One element of a batch, as it was written. A member that is unknown, or comes twice, is a fault.
 * One that is null is absent.
 */
final class EventFields {
  private static final int MAX_NUMBER_LENGTH = String.valueOf(Long.MIN_VALUE).length();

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

  private EventFields(Settings settings, Schema schema) {
    this.schema = schema;
    added = new Object[schema.fields().size()];
    this.settings = settings;
  }

  /** Reads the value that the parser is at, to its end, whatever it is. */
  static EventFields read(JsonParser in, Settings settings, Schema schema) throws IOException {
    EventFields fields = new EventFields(settings, schema);
    if (in.currentToken() != JsonToken.START_OBJECT) {
      fields.fault = "An event must be a JSON object with 'id', 'key' and 'kind'.";
      in.skipChildren();
      return fields;
    }
    for (String field; (field = in.nextFieldName()) != null; in.skipChildren()) {
      in.nextToken();
      fields.readField(in, field);
    }
    return fields;
  }

  /** Null if it has none that is a string. */
  @Nullable String id() {
    return id;
  }

  /** Why this is no event, or null. The engine judges amounts and times. */
  @Nullable String fault() {
    return fault != null
        ? fault
        : draft().fault(settings.authorizationKind(), settings.signalKind());
  }

  /** Whether a newer schema might find no fault. */
  boolean faultIsUnknownMember() {
    return faultIsUnknownMember;
  }

  /** Only for fields without a {@link #fault}. */
  Event toEvent() {
    return draft().toEvent(settings.signalKind()).withFields(Arrays.asList(added));
  }

  private EventDraft draft() {
    return new EventDraft(id, key, kind, amount, device, sent, earliest, latest);
  }

  private void readField(JsonParser in, String field) throws IOException {
    int index = Event.MEMBERS.indexOf(field);
    if (index < 0) {
      readAdded(in, field);
      return;
    } else if ((seen & 1 << index) != 0) {
      note("'" + field + "' is given more than once.");
    }
    seen |= 1 << index;
    if (in.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    switch (field) {
      case "id" -> id = name(in, field);
      case "key" -> key = name(in, field);
      case "device" -> device = name(in, field);
      case "kind" -> kind = string(in, field);
      case "amount" -> amount = number(in, field, "cents");
      case "sent" -> sent = number(in, field, "microseconds");
      case "earliest" -> earliest = number(in, field, "microseconds");
      case "latest" -> latest = number(in, field, "microseconds");
      default -> throw new IllegalStateException("No reader for the member " + field + ".");
    }
  }

  private void readAdded(JsonParser in, String name) throws IOException {
    AddedField known = schema.field(name).orElse(null);
    if (known == null) {
      if (fault == null) {
        faultIsUnknownMember = true;
        fault =
            "An event has no member '%s'. Leave it out; the members are %s, and those that ALTER TABLE has added."
                .formatted(NameValidator.shortened(name), String.join(", ", Event.MEMBERS));
      }
      return;
    } else if ((seenAdded & 1L << known.position()) != 0) {
      note("'" + name + "' is given more than once.");
    }
    seenAdded |= 1L << known.position();
    if (in.currentToken() != JsonToken.VALUE_NULL) {
      Object value =
          known.field().type() == Field.Type.STRING ? string(in, name) : number(in, name, "units");
      note(known.field().fault(value));
      added[known.position()] = value;
    }
  }

  /** Checked here, where the refusal can still name the character. */
  private @Nullable String name(JsonParser in, String field) throws IOException {
    String name = string(in, field);
    if (name != null) {
      note(field.equals("id") ? Names.idFault(field, name) : Names.keyFault(field, name));
    }
    return name;
  }

  private @Nullable String string(JsonParser in, String field) throws IOException {
    if (in.currentToken() == JsonToken.VALUE_STRING) {
      return in.getText();
    }
    note("'" + field + "' must be a string.");
    return null;
  }

  private @Nullable Long number(JsonParser in, String field, String unit) throws IOException {
    if (in.currentToken() != JsonToken.VALUE_NUMBER_INT) {
      note("'" + field + "' must be whole " + unit + ", with no quotes, point or exponent.");
    } else if (in.getTextLength() > MAX_NUMBER_LENGTH
        || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      note("'" + field + "' is out of range: it does not fit in 64 bits.");
    } else {
      return in.getLongValue();
    }
    return null;
  }

  private void note(@Nullable String found) {
    if (fault == null) {
      fault = found;
    }
  }
}
