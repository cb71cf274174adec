package io.tidemark.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.audit.Audit;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cli.audit.Report;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.use.Text;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Holds three independent accounts side by side: receipts, finals and a replay of the logs. */
final class Verdict {
  private static final String ROW = "  %-34s %9s authorizations for %16s%n";

  private Verdict() {}

  /**
   * Returns whether they match up to {@code lastWindow}, which is final. The cluster has stopped.
   * The demo has no receipts for what the user has sent, so those events get a row of their own.
   */
  static boolean announce(
      Load.Ledger receipts,
      Predicate<Event> fromDemo,
      Takings takings,
      long lastWindow,
      LocalCluster local,
      PrintWriter out)
      throws IOException {
    long window = local.cluster().settings().window();
    Path replayed = local.dir().resolve("replayed.ndjson");
    AtomicReference<Tally> fromUser = new AtomicReference<>(Tally.NONE);
    Report report =
        new Audit(DataFolders.find(List.of(local.dir())))
            .results(replayed)
            .onCounted(
                event -> {
                  if (event.kind() == Kind.AUTHORIZATION
                      && !fromDemo.test(event)
                      && event.stamp().window(window) <= lastWindow) {
                    fromUser.accumulateAndGet(new Tally(1, event.amount()), Tally::plus);
                  }
                })
            .run();
    Tally replay = sum(replayed, lastWindow);
    Tally finals = takings.upTo(lastWindow);
    print(out, "The producer's receipts", receipts.saved(), receipts.cents());
    if (receipts.doubtful() > 0) {
      print(out, "  and with no receipt either way", receipts.doubtful(), receipts.doubtfulCents());
    }
    Tally others = fromUser.get();
    if (others.count() > 0) {
      print(out, "  and what you sent", others.count(), others.cents());
    }
    print(out, "A subscriber's finals", finals.count(), finals.cents());
    print(out, "A replay of the logs", replay.count(), replay.cents());
    out.printf(
        "  %s finals stored by the nodes were compared with the replay: %s differ.%n",
        Text.count(report.finalsCompared()), Text.count(report.differences()));
    report.findings().forEach(finding -> out.println("  " + finding.detail()));
    long cents = replay.cents() - others.cents();
    boolean match =
        report.ok()
            && replay.equals(finals)
            && cents >= receipts.cents()
            && cents <= receipts.cents() + receipts.doubtfulCents();
    out.println(match ? "The audit matches to the cent." : "THE AUDIT DOES NOT MATCH.");
    return match;
  }

  private static Tally sum(Path results, long lastWindow) throws IOException {
    Tally sum = Tally.NONE;
    try (var lines =
        new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(results.toFile())) {
      while (lines.hasNextValue()) {
        JsonNode result = lines.nextValue();
        if (result.get("window").asLong() <= lastWindow) {
          sum =
              sum.plus(
                  new Tally(
                      result.at("/totals/count").asLong(), result.at("/totals/sum").asLong()));
        }
      }
    }
    return sum;
  }

  private static void print(PrintWriter out, String account, long count, long cents) {
    out.printf(ROW, account, Text.count(count), Text.money(cents));
  }
}
