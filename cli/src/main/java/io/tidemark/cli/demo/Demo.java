package io.tidemark.cli.demo;

import io.tidemark.cli.use.TextFormats;
import io.tidemark.client.AlertStream;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ResultStream;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** The demo, from a ready cluster to its audit. */
final class Demo {
  private static final Duration MAX_CATCH_UP = Duration.ofMinutes(2);

  private final LocalCluster local;
  private final DemoInput keyboard;
  private final PrintWriter out;
  private final DemoFaults faults;

  Demo(LocalCluster local, DemoInput keyboard, PrintWriter out) {
    this.local = local;
    this.keyboard = keyboard;
    this.out = out;
    this.faults = new DemoFaults(local);
  }

  /** Returns whether the audit matches. {@code seconds} is 0 for as long as the user likes. */
  boolean run(int rate, int seconds) throws IOException, InterruptedException {
    CardTesting.makeView(local, out);
    var finalsSum = new FinalsSum();
    DemoLoad load;
    DemoLoad.ReceiptTotals receiptTotals;
    long last;
    try (var client = TidemarkClient.connect(new ClientConfig(entrances()))) {
      Settings settings = client.layout().settings();
      long now = System.currentTimeMillis() * Micros.MILLI;
      Position start = Position.at(settings.windowOf(now - settings.horizonMicros()));
      introduce(rate, settings.windowOf(now) + 2 * settings.windowMicros());
      client.subscribe(Interest.ALL_FINALS, start, finalsSum);
      load = new DemoLoad(client, local.gateways().entries().size(), rate);
      try (ResultStream rows = watch(client, start);
          AlertStream alerts = CardTesting.watch(client, keyboard::show)) {
        load.start();
        keyboard.listen(seconds, line -> out.println(">>> " + obey(line, load)), out::println);
      }
      out.println("\nStopping the load, and waiting for the last finals.");
      faults.heal();
      receiptTotals = load.stop();
      last = Math.max(receiptTotals.lastWindow(), System.currentTimeMillis() * Micros.MILLI);
      if (!finalsSum.awaitFinal(last, MAX_CATCH_UP)) {
        throw new SetupException("The last windows did not become final.");
      }
    }
    local.stop();
    out.println("Auditing the nodes' disks.\n");
    return Reconciliation.announce(receiptTotals, load::hasMade, finalsSum, last, local, out);
  }

  private List<String> entrances() {
    return local.gateways().entries().isEmpty() ? local.addresses() : local.gateways().addresses();
  }

  private String obey(String line, DemoLoad load) {
    return line.matches("a|attack") ? CardTesting.attack(load) : faults.obey(line);
  }

  /**
   * A screen that nobody reads must not hold up the client's thread, so lines go by the keyboard's.
   */
  private ResultStream watch(TidemarkClient client, Position start) {
    return client.subscribe(
        new Interest(Stage.FINAL, KeyFilter.only(List.of(DemoLoad.BUSIEST)), true),
        start,
        new MerchantRows(keyboard::show, local.cluster(), DemoFaults.MENU));
  }

  private void introduce(int rate, long window) {
    out.printf(
        """

        %s nodes, whose clocks disagree by up to 200 ms, are taking %s events a second.

        See it live:    %s/
        Read a result:  curl '%3$s/v1/windows/%s/keys/%s?wait=5s'
        Send an event:  curl %3$s/v1/events -d '[{"id":"s'$(date +%%s)'","key":"my-shop","kind":"signal","sent":'$(date +%%s000000)'}]'
        Look around:    ./tidemark status --dir %s

        To start a fraud, or to break something, type its letter and Enter:
        %s

        These are the one-second totals and likely pairs of the busiest merchant, %5$s.
        """,
        local.cluster().size(),
        TextFormats.count(rate),
        entrances().get(0),
        window,
        DemoLoad.BUSIEST,
        local.dir(),
        DemoFaults.MENU);
  }
}
