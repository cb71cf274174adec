package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.query.Answer;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyTotals;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.result.Totals;
import io.tidemark.server.http.call.Json;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.HexFormat;

/** Results in the contract's JSON. */
public final class ResultJson {
  private static final String COMPLETE_BEFORE = "complete_before";

  private ResultJson() {}

  /** No window starts before 0, so a span from the beginning is said to start there. */
  public static ObjectNode of(IncompleteSpan span) {
    ObjectNode json =
        Json.object().put("from", Math.max(0, span.fromMicros())).put("until", span.untilMicros());
    json.putObject("totals").put("status", span.totalsStatus().text());
    json.putObject("pairs").put("status", Status.INCOMPLETE.text());
    return json;
  }

  static void writeLine(JsonGenerator out, Result result, String computedBy) throws IOException {
    writeLine(out, result, computedBy, 0);
  }

  static void writeLine(JsonGenerator out, Result result, String computedBy, int trailingSpaces)
      throws IOException {
    begin(out, result.key(), result.window(), computedBy, result.completeBeforeMicros());
    write(out, result.totals(), result.totalsStatus());
    write(out, result.pairs(), result.pairsStatus());
    out.writeEndObject();
    for (int space = 0; space < trailingSpaces; space++) {
      out.writeRaw(' ');
    }
    out.writeRaw('\n');
  }

  static void writeLine(JsonGenerator out, KeyTotals result, String computedBy) throws IOException {
    begin(out, result.key(), result.window(), computedBy, result.completeBeforeMicros());
    write(out, result.totals(), result.status());
    out.writeEndObject();
    out.writeRaw('\n');
  }

  private static void begin(
      JsonGenerator out, String key, long window, String computedBy, long completeBeforeMicros)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("key", key);
    out.writeNumberField("window", window);
    out.writeStringField("computed_by", computedBy);
    writeCompleteBefore(out, completeBeforeMicros);
  }

  /** Only what is provisional has that member. */
  static void writeCompleteBefore(JsonGenerator out, long micros) throws IOException {
    if (micros != Micros.NEVER) {
      out.writeNumberField(COMPLETE_BEFORE, micros);
    }
  }

  static ObjectNode putStatus(ObjectNode json, Answer.WithStatus answer) {
    json.put("status", answer.status().text());
    return answer.status() == Status.PROVISIONAL
        ? json.put(COMPLETE_BEFORE, answer.completeBeforeMicros())
        : json;
  }

  private static void write(JsonGenerator out, Totals totals, Status status) throws IOException {
    out.writeObjectFieldStart("totals");
    out.writeStringField("status", status.text());
    out.writeNumberField("count", totals.count());
    if (totals.fitsInLongs()) {
      out.writeNumberField("sum", totals.sum());
      out.writeNumberField("sum_low", totals.sumLow());
      out.writeNumberField("sum_high", totals.sumHigh());
    } else {
      out.writeNumberField("sum", totals.exactSum());
      out.writeNumberField("sum_low", totals.exactSumLow());
      out.writeNumberField("sum_high", totals.exactSumHigh());
    }
    out.writeNumberField("signals", totals.signals());
    out.writeEndObject();
  }

  private static void write(JsonGenerator out, PairCounts pairs, Status status) throws IOException {
    out.writeObjectFieldStart("pairs");
    out.writeStringField("status", status.text());
    out.writeNumberField("certain", pairs.certain());
    out.writeNumberField("likely", pairs.likely());
    out.writeNumberField("possible", pairs.possible());
    out.writeStringField("digest", HexFormat.of().toHexDigits(pairs.digest()));
    out.writeEndObject();
  }
}
