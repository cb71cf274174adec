package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source in a real worker that keeps a transaction open across polls. */
@Tag("slow")
@Timeout(280)
class IntervalBoundaryTest {
  private static final String VIEW =
      """
      CREATE VIEW busy AS SELECT key, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
      GROUP BY key, window_start, window_end HAVING n > 0""";

  @Test
  void aDroppedViewsClosingAlertsAreCommittedBeforeItsTaskFails(@TempDir Path dir)
      throws Exception {
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster =
            LocalCluster.start(new LocalSpec(dir.resolve("cluster")).nodes(1)).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("alerts", 1);
      kafka.startWorker();
      AlertsStartTest.runSql(cluster, VIEW, "make");
      kafka.add(
          "out",
          Map.of(
              "connector.class", TidemarkSourceConnector.class.getName(),
              "topic", "alerts",
              "tidemark.view", "busy",
              "tidemark.progress.topic", "",
              "tidemark.nodes", cluster.address(0),
              "transaction.boundary", "interval",
              "transaction.boundary.interval.ms", "15000"));
      client.send(Event.signal("first", "m42")).get();
      while (ledger.committedIn("alerts").isEmpty()) {
        Thread.sleep(100);
      }

      // A transaction has just ended, so the next has this key's alerts and the closing ones.
      var second = (Receipt.Saved) client.send(Event.signal("second", "m43")).get();
      long window = client.layout().settings().windowOf(second.stamp().latest());
      while (!ledger.isFinal(window, Duration.ofSeconds(5))) {
        Thread.sleep(100);
      }
      AlertsStartTest.runSql(cluster, "DROP VIEW busy", "drop");

      assertThat(kafka.awaitTask("out", "FAILED")).contains("was dropped");
      // Readers see a transaction a moment after its commit.
      while (!gradesIn(ledger).contains("m43 none")) {
        Thread.sleep(100);
      }
      // A key is possible first if its event's stamp reaches over a window's edge.
      assertThat(gradesIn(ledger))
          .doesNotHaveDuplicates()
          .filteredOn(grade -> !grade.endsWith("possible") && !grade.endsWith("likely"))
          .containsExactly("m42 certain", "m43 certain", "m42 none", "m43 none");
    }
  }

  private static List<String> gradesIn(Ledger ledger) {
    return ledger.committedIn("alerts").stream()
        .map(alert -> alert.key() + alert.value().replaceAll(".*\"grade\":\"(\\w+)\".*", " $1"))
        .toList();
  }
}
