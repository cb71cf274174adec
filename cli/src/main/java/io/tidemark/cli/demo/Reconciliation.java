package io.tidemark.cli.demo;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.audit.Audit;
import io.tidemark.cli.audit.AuditReport;
import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cli.use.TextFormats;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.server.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Holds three independent accounts side by side: receipts, finals and a replay of the logs. */
final class Reconciliation {

  private Reconciliation() {}

  /**
   * Returns whether they match up to {@code lastWindow}, which is final. The cluster has stopped.
   * The demo has no receipts for what the user has sent, so those events get a row of their own.
   */
  static boolean announce(
      DemoLoad.ReceiptTotals receipts,
      Predicate<Event> fromDemo,
      FinalsSum finalsSum,
      long lastWindow,
      LocalCluster local,
      PrintWriter out)
      throws IOException {
    long window = local.cluster().settings().windowMicros();
    Path replayed = local.dir().resolve("replayed.ndjson");
    AtomicReference<CountAndSum> fromUser = new AtomicReference<>(CountAndSum.NONE);
    AuditReport report =
        new Audit(DataFolders.find(List.of(local.dir())))
            .results(replayed)
            .onCounted(
                event -> {
                  if (event.kind() == Kind.AUTHORIZATION
                      && !fromDemo.test(event)
                      && event.savedStamp().window(window) <= lastWindow) {
                    fromUser.accumulateAndGet(
                        new CountAndSum(1, event.amount()), CountAndSum::plus);
                  }
                })
            .outlastingSignals()
            .run();
    CountAndSum replay = sum(replayed, lastWindow);
    CountAndSum finals = finalsSum.upTo(lastWindow);
    print(out, "The producer's receipts", receipts.saved(), receipts.cents());
    if (receipts.doubtful() > 0) {
      print(out, "  and with no receipt either way", receipts.doubtful(), receipts.doubtfulCents());
    }
    CountAndSum others = fromUser.get();
    if (requireNonNull(others).count() > 0) {
      print(out, "  and what you sent", others.count(), others.cents());
    }
    print(out, "A subscriber's finals", finals.count(), finals.cents());
    print(out, "A replay of the logs", replay.count(), replay.cents());
    out.printf(
        "  %s finals stored by the nodes were compared with the replay: %s differ.%n",
        TextFormats.count(report.finalsCompared()), TextFormats.count(report.differences()));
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

  private static CountAndSum sum(Path results, long lastWindow) throws IOException {
    CountAndSum sum = CountAndSum.NONE;
    try (var lines =
        new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(results.toFile())) {
      while (lines.hasNextValue()) {
        JsonNode result = lines.nextValue();
        if (result.get("window").asLong() <= lastWindow) {
          sum =
              sum.plus(
                  new CountAndSum(
                      result.at("/totals/count").asLong(), result.at("/totals/sum").asLong()));
        }
      }
    }
    return sum;
  }

  private static void print(PrintWriter out, String account, long count, long cents) {
    out.printf(
        "  %-34s %9s authorizations for %16s%n",
        account, TextFormats.count(count), TextFormats.money(cents));
  }
}
