package io.tidemark.views;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;

/** Writes a view's results as the contract spells them. */
public final class ViewJson {
  private static final List<Measure> MEASURES = List.of(Measure.values());
  private static final List<SerializedString> MEASURE_NAMES =
      MEASURES.stream()
          .map(each -> new SerializedString(each.name().toLowerCase(Locale.ROOT)))
          .toList();

  private final View view;
  private final List<SerializedString> valueNames;

  public ViewJson(View view) {
    this.view = view;
    valueNames = view.valueNames().stream().map(SerializedString::new).toList();
  }

  public void write(
      JsonGenerator out, List<Object> key, long endMicros, String status, ViewTotals totals)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("view", view.name());
    out.writeArrayFieldStart("key");
    for (Object value : key) {
      out.writeObject(value);
    }
    out.writeEndArray();
    out.writeNumberField("window_start", endMicros - view.hop().sizeMicros());
    out.writeNumberField("window_end", endMicros);
    out.writeStringField("status", status);
    out.writeStringField("grade", totals.grade(view.having()).code());
    out.writeObjectFieldStart("values");
    for (int aggregate = 0; aggregate < valueNames.size(); aggregate++) {
      out.writeFieldName(valueNames.get(aggregate));
      out.writeStartObject();
      for (Measure measure : MEASURES) {
        out.writeFieldName(MEASURE_NAMES.get(measure.ordinal()));
        BigInteger number = totals.get(aggregate, measure);
        if (number.bitLength() < Long.SIZE) {
          out.writeNumber(number.longValue());
        } else {
          out.writeNumber(number);
        }
      }
      out.writeEndObject();
    }
    out.writeEndObject();
    out.writeEndObject();
  }
}
