package io.tidemark.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.audit.Audit;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cli.audit.Report;
import io.tidemark.cli.use.Text;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Holds three independent accounts side by side: receipts, finals and a replay of the logs. */
final class Verdict {
  private static final String ROW = "  %-34s %9s authorizations for %16s%n";

  private Verdict() {}

  /** Returns whether they match. The cluster has stopped, and all its events are final. */
  static boolean announce(Load.Ledger receipts, Takings finals, Path dir, PrintWriter out)
      throws IOException {
    Path replayed = dir.resolve("replayed.ndjson");
    Report report = new Audit(DataFolders.find(List.of(dir))).results(replayed).run();
    long count = 0;
    long cents = 0;
    try (var results =
        new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(replayed.toFile())) {
      while (results.hasNextValue()) {
        JsonNode totals = results.nextValue().get("totals");
        count += totals.get("count").asLong();
        cents += totals.get("sum").asLong();
      }
    }
    print(out, "The producer's receipts", receipts.saved(), receipts.cents());
    if (receipts.doubtful() > 0) {
      print(out, "  and with no receipt either way", receipts.doubtful(), receipts.doubtfulCents());
    }
    print(out, "A subscriber's finals", finals.count(), finals.cents());
    print(out, "A replay of the logs", count, cents);
    out.printf(
        "  %s finals stored by the nodes were compared with the replay: %s differ.%n",
        Text.count(report.finalsCompared()), Text.count(report.differences()));
    report.findings().forEach(finding -> out.println("  " + finding.detail()));
    boolean match =
        report.ok()
            && count == finals.count()
            && cents == finals.cents()
            && cents >= receipts.cents()
            && cents <= receipts.cents() + receipts.doubtfulCents();
    out.println(match ? "The audit matches to the cent." : "THE AUDIT DOES NOT MATCH.");
    return match;
  }

  private static void print(PrintWriter out, String account, long count, long cents) {
    out.printf(ROW, account, Text.count(count), Text.money(cents));
  }
}
