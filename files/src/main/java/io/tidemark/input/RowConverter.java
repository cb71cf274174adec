package io.tidemark.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventDraft;
import io.tidemark.event.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns a row's text into an event, alike for CSV and JSON. */
final class RowConverter {
  private static final int ID = Event.MEMBERS.indexOf("id");
  private static final int KEY = Event.MEMBERS.indexOf("key");
  private static final int KIND = Event.MEMBERS.indexOf("kind");
  private static final int AMOUNT = Event.MEMBERS.indexOf("amount");
  private static final int DEVICE = Event.MEMBERS.indexOf("device");
  private static final int SENT = Event.MEMBERS.indexOf("sent");
  private static final int EARLIEST = Event.MEMBERS.indexOf("earliest");
  private static final int LATEST = Event.MEMBERS.indexOf("latest");

  private final ColumnMap columns;
  private final InputMapping mapping;
  private final Settings settings;

  RowConverter(ColumnMap columns, InputMapping mapping, Settings settings) {
    this.columns = columns;
    this.mapping = mapping;
    this.settings = settings;
  }

  /** {@code number} counts the rows from 1. */
  InputRow convert(RawRow row, long number) {
    if (row.fault() != null) {
      return new InputRow.Faulty(row.line(), id(row, number), row.fault());
    }
    try {
      EventDraft draft = draft(row, number);
      String fault = draft.fault(settings.authorizationKind(), settings.signalKind());
      return fault != null
          ? new InputRow.Faulty(row.line(), draft.id(), fault)
          : new InputRow.Sound(row.line(), withFields(draft.toEvent(settings.signalKind()), row));
    } catch (BadCell e) {
      return new InputRow.Faulty(row.line(), id(row, number), String.valueOf(e.getMessage()));
    }
  }

  private EventDraft draft(RawRow row, long number) throws BadCell {
    Long earliest = time("earliest", cell(EARLIEST, row));
    Long latest = time("latest", cell(LATEST, row));
    String timeHeader = mapping.timeHeader();
    if (timeHeader != null) {
      String text = cell(ColumnMap.TIME, row);
      if (text == null) {
        throw new BadCell(timeHeader, "", "With --time, every row needs a time there.");
      } else if (earliest != null || latest != null) {
        throw new BadCell(
            timeHeader,
            text,
            "The row has a stamp too. Leave out --time, or add --ignore earliest --ignore latest.");
      }
      long micros = withTimeOfDay(timeHeader, text, row);
      earliest = micros - mapping.uncertaintyMicros() / 2;
      latest = micros + mapping.uncertaintyMicros() / 2;
    }
    String amount = cell(AMOUNT, row);
    return new EventDraft(
        text("id", id(row, number)),
        text("key", cell(KEY, row)),
        kind(cell(KIND, row)),
        amount == null ? null : CellNumbers.amount(amount, mapping.scale()),
        text("device", cell(DEVICE, row)),
        time("sent", cell(SENT, row)),
        earliest,
        latest);
  }

  private long withTimeOfDay(String header, String date, RawRow row) throws BadCell {
    String option = mapping.timeOfDay();
    if (option == null) {
      return mapping.times().micros(header, date);
    }
    String time = cell(ColumnMap.TIME_OF_DAY, row);
    if (time == null) {
      throw new BadCell(option, "", "With --time-of-day, every row needs a time there.");
    }
    return mapping.times().micros(header, date, time);
  }

  private Event withFields(Event event, RawRow row) throws BadCell {
    List<Field> fields = columns.fields();
    if (fields.isEmpty()) {
      return event;
    }
    @Nullable Object[] values = new Object[fields.size()];
    for (int i = 0; i < values.length; i++) {
      Field field = fields.get(i);
      String text = columns.text(ColumnMap.FIRST_FIELD + i, row);
      if (field.type() == Field.Type.STRING) {
        values[i] = text(field.name(), text);
      } else if (text != null && !text.isEmpty()) {
        values[i] =
            field.type() == Field.Type.BOOLEAN
                ? truth(field.name(), text)
                : CellNumbers.integer(field.name(), text);
      }
    }
    return event.withFields(Arrays.asList(values));
  }

  /** PostgreSQL writes t and f, and spreadsheets write capitals. */
  private static long truth(String column, String text) throws BadCell {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "1" -> 1;
      case "false", "f", "0" -> 0;
      default -> throw new BadCell(column, text, "Give true or false.");
    };
  }

  private @Nullable String id(RawRow row, long number) {
    return mapping.idPrefix() == null ? cell(ID, row) : mapping.idPrefix() + number;
  }

  boolean isKind(String text) {
    return text.equalsIgnoreCase(settings.authorizationKind())
        || text.equalsIgnoreCase(settings.signalKind());
  }

  private @Nullable String kind(@Nullable String text) {
    if (text == null
        || text.equals(settings.authorizationKind())
        || text.equals(settings.signalKind())) {
      return text;
    } else if (text.equalsIgnoreCase(settings.authorizationKind())) {
      return settings.authorizationKind();
    }
    return text.equalsIgnoreCase(settings.signalKind()) ? settings.signalKind() : text;
  }

  private @Nullable String cell(int member, RawRow row) {
    String text = columns.text(member, row);
    return text == null || text.isEmpty() ? null : text;
  }

  private @Nullable Long time(String column, @Nullable String text) throws BadCell {
    return text == null ? null : mapping.times().micros(column, text);
  }

  private @Nullable String text(String column, @Nullable String text) throws BadCell {
    if (text == null) {
      return null;
    }
    boolean ascii = true;
    for (int i = 0; i < text.length(); i++) {
      ascii &= (char) (text.charAt(i) - 1) < 0x7F;
    }
    if (!ascii && !Field.isWhole(text)) {
      throw new BadCell(
          column,
          text,
          "That is not %s text. Name the input's encoding, as in --encoding windows-1252."
              .formatted(mapping.encoding().charset()));
    } else if ((ascii ? text.length() : text.getBytes(UTF_8).length) > Field.MAX_TEXT_BYTES) {
      throw new BadCell(column, text, "It may have at most " + Field.MAX_TEXT_BYTES + " bytes.");
    }
    return text;
  }
}
