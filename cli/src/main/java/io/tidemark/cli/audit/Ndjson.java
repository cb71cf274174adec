package io.tidemark.cli.audit;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Totals;
import java.util.Map;
import java.util.function.Function;

/** The lines that {@code reference/results.py} reads and writes, down to its spacing. */
final class Ndjson {
  private final Function<Event, Map<String, Object>> fieldsOf;

  Ndjson(Function<Event, Map<String, Object>> fieldsOf) {
    this.fieldsOf = fieldsOf;
  }

  String record(Event copy) {
    return "{\"id\": "
        + quote(copy.id())
        + ", \"key\": "
        + quote(copy.key())
        + (copy.kind() == Kind.SIGNAL
            ? ", \"kind\": \"signal\""
            : ", \"kind\": \"authorization\", \"amount\": " + copy.amount())
        + (copy.device() == null ? "" : ", \"device\": " + quote(copy.device()))
        + fields(copy)
        + ", \"earliest\": "
        + copy.savedStamp().earliest()
        + ", \"latest\": "
        + copy.savedStamp().latest()
        + "}\n";
  }

  static String result(Result result) {
    Totals totals = result.totals();
    PairCounts pairs = result.pairs();
    return "{\"key\": "
        + quote(result.key())
        + ", \"window\": "
        + result.window()
        + ", \"totals\": {\"count\": "
        + totals.count()
        + ", \"sum\": "
        + totals.exactSum()
        + ", \"sum_low\": "
        + totals.exactSumLow()
        + ", \"sum_high\": "
        + totals.exactSumHigh()
        + ", \"signals\": "
        + totals.signals()
        + "}, \"pairs\": {\"certain\": "
        + pairs.certain()
        + ", \"likely\": "
        + pairs.likely()
        + ", \"possible\": "
        + pairs.possible()
        + "}}\n";
  }

  private String fields(Event copy) {
    StringBuilder members = new StringBuilder();
    fieldsOf
        .apply(copy)
        .forEach(
            (name, value) ->
                members
                    .append(", ")
                    .append(quote(name))
                    .append(": ")
                    .append(value instanceof String text ? quote(text) : value));
    return members.toString();
  }

  private static String quote(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString();
  }
}
