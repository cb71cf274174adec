package io.tidemark.views;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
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

  /** Writes a final. */
  public void write(JsonGenerator out, List<Object> key, long endMicros, ViewTotals totals)
      throws IOException {
    out.writeStartObject();
    writeMembers(
        out, key, endMicros, Status.FINAL, totals.grade(view.having()), view.values(totals));
    out.writeEndObject();
  }

  /** {@code completeBeforeMicros} is written only if the result is provisional. */
  public void write(
      JsonGenerator out, ViewResult result, long sinceMicros, long completeBeforeMicros)
      throws IOException {
    out.writeStartObject();
    writeMembers(
        out,
        result.key().values(),
        result.endMicros(),
        result.status(),
        result.grade(),
        result.values());
    if (view.hop().startOf(result.endMicros()) < sinceMicros) {
      out.writeBooleanField("partial", true);
    }
    if (result.status() == Status.PROVISIONAL) {
      out.writeNumberField("complete_before", completeBeforeMicros);
    }
    out.writeEndObject();
  }

  private void writeMembers(
      JsonGenerator out,
      List<Object> key,
      long endMicros,
      Status status,
      AlertGrade grade,
      List<Bounds> values)
      throws IOException {
    out.writeStringField("view", view.name());
    out.writeArrayFieldStart("key");
    for (Object value : key) {
      out.writeObject(value);
    }
    out.writeEndArray();
    out.writeNumberField("window_start", view.hop().startOf(endMicros));
    out.writeNumberField("window_end", endMicros);
    out.writeStringField("status", status.text());
    out.writeStringField("grade", grade.code());
    out.writeObjectFieldStart("values");
    for (int aggregate = 0; aggregate < valueNames.size(); aggregate++) {
      out.writeFieldName(valueNames.get(aggregate));
      out.writeStartObject();
      writeNumber(out, VALUE, values.get(aggregate).value());
      writeNumber(out, LOW, values.get(aggregate).low());
      writeNumber(out, HIGH, values.get(aggregate).high());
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
