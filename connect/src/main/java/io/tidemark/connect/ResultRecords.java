package io.tidemark.connect;

import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Totals;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;

/** A final or incomplete result as a record's value, with the contract's field names. */
final class ResultRecords {
  /** It is always set. A schema registry accepts a new field only if that is optional. */
  private static final String STATUS = "status";

  private static final Schema TOTALS =
      numbers("Totals", "count", "sum", "sum_low", "sum_high", "signals")
          .field(STATUS, Schema.OPTIONAL_STRING_SCHEMA)
          .build();
  private static final Schema PAIRS =
      numbers("Pairs", "certain", "likely", "possible")
          .field("digest", Schema.STRING_SCHEMA)
          .field(STATUS, Schema.OPTIONAL_STRING_SCHEMA)
          .optional()
          .build();

  static final Schema RESULT =
      SchemaBuilder.struct()
          .name("io.tidemark.Result")
          .field("key", Schema.STRING_SCHEMA)
          .field("window", Schema.INT64_SCHEMA)
          .field("totals", TOTALS)
          .field("pairs", PAIRS)
          .build();

  /** Takes the place of a final that {@link #RESULT} can't carry. */
  private static final Schema ERROR =
      SchemaBuilder.struct()
          .name("io.tidemark.ResultError")
          .field("key", Schema.STRING_SCHEMA)
          .field("window", Schema.INT64_SCHEMA)
          .field("error", Schema.STRING_SCHEMA)
          .field(STATUS, Schema.OPTIONAL_STRING_SCHEMA)
          .build();

  private static final Schema SPAN =
      numbers("IncompleteSpan", "from", "until")
          .field("totals_status", Schema.STRING_SCHEMA)
          .optional()
          .build();
  private static final Schema PROGRESS =
      numbers("Progress", "complete_before").field("incomplete", SPAN).build();

  private ResultRecords() {}

  /** Says that all finals of the windows before {@code window} have been written. */
  static Struct toProgress(long window) {
    return new Struct(PROGRESS).put("complete_before", window);
  }

  /** Says that these windows come next, and are incomplete. */
  static Struct toProgress(IncompleteSpan next) {
    return toProgress(next.fromMicros())
        .put(
            "incomplete",
            new Struct(SPAN)
                .put("from", next.fromMicros())
                .put("until", next.untilMicros())
                .put("totals_status", next.totalsStatus().text()));
  }

  static Struct toValue(Result result, boolean withPairs) {
    if (!result.totals().fitsInLongs()) {
      return new Struct(ERROR)
          .put("key", result.key())
          .put("window", result.window())
          .put("error", "The sums do not fit in 64 bits: " + result.totals() + ".")
          .put(STATUS, result.totalsStatus().text());
    }
    return new Struct(RESULT)
        .put("key", result.key())
        .put("window", result.window())
        .put("totals", toStruct(result.totals()).put(STATUS, result.totalsStatus().text()))
        .put(
            "pairs",
            withPairs ? toStruct(result.pairs()).put(STATUS, result.pairsStatus().text()) : null);
  }

  private static Struct toStruct(Totals totals) {
    return new Struct(TOTALS)
        .put("count", totals.count())
        .put("sum", totals.sum())
        .put("sum_low", totals.sumLow())
        .put("sum_high", totals.sumHigh())
        .put("signals", totals.signals());
  }

  private static Struct toStruct(PairCounts pairs) {
    return new Struct(PAIRS)
        .put("certain", pairs.certain())
        .put("likely", pairs.likely())
        .put("possible", pairs.possible())
        .put("digest", HexFormat.of().toHexDigits(pairs.digest()));
  }

  static SchemaBuilder numbers(String name, String... fields) {
    SchemaBuilder struct = SchemaBuilder.struct().name("io.tidemark." + name);
    Arrays.stream(fields).forEach(field -> struct.field(field, Schema.INT64_SCHEMA));
    return struct;
  }
}
