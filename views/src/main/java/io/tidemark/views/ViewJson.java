package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a view's results as the contract spells them. */
public final class ViewJson {
  private static final SerializedString VALUE = new SerializedString("value");
  private static final SerializedString LOW = new SerializedString("low");
  private static final SerializedString HIGH = new SerializedString("high");

  private static final int LONG_DIGITS = 18;

  private final View view;
  private final List<SerializedString> valueNames;

  public ViewJson(View view) {
    this.view = view;
    valueNames = view.valueNames().stream().map(SerializedString::new).toList();
  }

  /** Writes a final of a view that has only ever had this version. */
  public void write(JsonGenerator out, List<Object> key, long endMicros, ViewTotals totals)
      throws IOException {
    out.writeStartObject();
    writeWindow(out, view.name(), 1, key, view.hop().startOf(endMicros), endMicros);
    writeOutcome(
        out, Status.FINAL, totals.grade(view.having()), valueNames, view.values(totals), Map.of());
    out.writeEndObject();
  }

  /** The same for one event's final. */
  public void write(JsonGenerator out, ViewResult result) throws IOException {
    out.writeStartObject();
    JudgedEvent event = requireNonNull(result.event());
    writeEvent(out, view.name(), result.version(), event);
    writeOutcome(out, result.status(), result.grade(), valueNames, result.values(), event.texts());
    out.writeEndObject();
  }

  /** {@code completeBeforeMicros} is written only if the result is provisional. */
  public static void write(
      JsonGenerator out, ViewOutline view, ViewResult result, long completeBeforeMicros)
      throws IOException {
    out.writeStartObject();
    JudgedEvent event = result.event();
    if (event == null) {
      writeWindow(
          out,
          view.name(),
          result.version(),
          result.key().values(),
          view.startMicros(result),
          result.endMicros());
    } else {
      writeEvent(out, view.name(), result.version(), event);
    }
    List<SerializedString> names =
        result.origin().valueNames().stream().map(SerializedString::new).toList();
    writeOutcome(
        out,
        result.status(),
        result.grade(),
        names,
        result.values(),
        event == null ? Map.of() : event.texts());
    if (view.isPartial(result)) {
      out.writeBooleanField("partial", true);
    }
    if (result.isClosing()) {
      out.writeBooleanField("closing", true);
    }
    if (result.status() == Status.PROVISIONAL) {
      out.writeNumberField("complete_before", completeBeforeMicros);
    }
    out.writeEndObject();
  }

  private static void writeWindow(
      JsonGenerator out,
      String name,
      int version,
      List<Object> key,
      long startMicros,
      long endMicros)
      throws IOException {
    out.writeStringField("view", name);
    out.writeNumberField("version", version);
    out.writeArrayFieldStart("key");
    for (Object value : key) {
      out.writeObject(value);
    }
    out.writeEndArray();
    out.writeNumberField("window_start", startMicros);
    out.writeNumberField("window_end", endMicros);
  }

  private static void writeEvent(JsonGenerator out, String name, int version, JudgedEvent event)
      throws IOException {
    out.writeStringField("view", name);
    out.writeNumberField("version", version);
    out.writeStringField("id", event.id());
    out.writeStringField("key", event.key());
    out.writeStringField("kind", event.kind());
    out.writeNumberField("earliest", event.stamp().earliest());
    out.writeNumberField("latest", event.stamp().latest());
  }

  private static void writeOutcome(
      JsonGenerator out,
      Status status,
      AlertGrade grade,
      List<SerializedString> valueNames,
      List<Bounds> values,
      Map<String, @Nullable String> texts)
      throws IOException {
    out.writeStringField("status", status.text());
    out.writeStringField("grade", grade.code());
    out.writeObjectFieldStart("values");
    for (Map.Entry<String, @Nullable String> text : texts.entrySet()) {
      out.writeObjectFieldStart(text.getKey());
      out.writeStringField("value", text.getValue());
      out.writeEndObject();
    }
    for (int aggregate = 0; aggregate < valueNames.size(); aggregate++) {
      out.writeFieldName(valueNames.get(aggregate));
      out.writeStartObject();
      writeNumber(out, VALUE, values.get(aggregate).decimalValue());
      writeNumber(out, LOW, values.get(aggregate).decimalLow());
      writeNumber(out, HIGH, values.get(aggregate).decimalHigh());
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static void writeNumber(
      JsonGenerator out, SerializedString name, @Nullable BigDecimal number) throws IOException {
    out.writeFieldName(name);
    if (number == null) {
      out.writeNull();
    } else if (number.scale() == 0 && number.precision() <= LONG_DIGITS) {
      out.writeNumber(number.longValue());
    } else {
      out.writeNumber(number.toPlainString());
    }
  }
}
