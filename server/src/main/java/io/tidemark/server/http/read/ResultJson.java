package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import java.io.IOException;
import java.util.HexFormat;

/** Results in the contract's JSON. */
final class ResultJson {
  private ResultJson() {}

  static String status(boolean isFinal) {
    return isFinal ? "final" : "provisional";
  }

  static void writeLine(JsonGenerator out, Result result, String computedBy) throws IOException {
    out.writeStartObject();
    out.writeStringField("key", result.key());
    out.writeNumberField("window", result.window());
    out.writeStringField("computed_by", computedBy);
    write(out, result.totals(), result.stage() != Stage.PROVISIONAL);
    write(out, result.pairs(), result.stage() == Stage.FINAL);
    out.writeEndObject();
    out.writeRaw('\n');
  }

  private static void write(JsonGenerator out, Totals totals, boolean isFinal) throws IOException {
    out.writeObjectFieldStart("totals");
    out.writeStringField("status", status(isFinal));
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

  private static void write(JsonGenerator out, PairCounts pairs, boolean isFinal)
      throws IOException {
    out.writeObjectFieldStart("pairs");
    out.writeStringField("status", status(isFinal));
    out.writeNumberField("certain", pairs.certain());
    out.writeNumberField("likely", pairs.likely());
    out.writeNumberField("possible", pairs.possible());
    out.writeStringField("digest", HexFormat.of().toHexDigits(pairs.digest()));
    out.writeEndObject();
  }
}
