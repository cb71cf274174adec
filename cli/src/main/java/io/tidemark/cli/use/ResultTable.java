package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;

/** Prints results as they come: as a table's rows, or as the JSON that they came in. */
final class ResultTable {
  private static final String ROW = "%-24s  %-18s %-11s %7s %13s %7s  %-11s %7s %7s %9s%n";

  private final PrintWriter out;
  private final boolean json;
  private long rows;

  ResultTable(PrintWriter out, boolean json) {
    this.out = out;
    this.json = json;
  }

  void add(String line) throws IOException {
    JsonNode result = NodeHttp.JSON.readTree(line);
    if (json) {
      out.println(line);
    } else {
      if (rows == 0) {
        out.printf(
            ROW,
            (Object[])
                "WINDOW KEY TOTALS COUNT SUM SIGNALS PAIRS CERTAIN LIKELY POSSIBLE".split(" "));
      }
      printRow(result, result.get("totals"), result.get("pairs"));
    }
    rows++;
  }

  long rows() {
    return rows;
  }

  private void printRow(JsonNode result, JsonNode totals, JsonNode pairs) {
    out.printf(
        ROW,
        TextFormats.instant(result.get("window").asLong()),
        result.get("key").asText(),
        totals.get("status").asText(),
        TextFormats.count(totals.get("count").asLong()),
        TextFormats.money(totals.get("sum").bigIntegerValue()),
        TextFormats.count(totals.get("signals").asLong()),
        pairs.get("status").asText(),
        TextFormats.count(pairs.get("certain").asLong()),
        TextFormats.count(pairs.get("likely").asLong()),
        TextFormats.count(pairs.get("possible").asLong()));
  }
}
