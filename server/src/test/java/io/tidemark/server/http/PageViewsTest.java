package io.tidemark.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** Views, their alerts and their raised keys on the web page. */
@OnCluster
class PageViewsTest extends BrowserFixture {
  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  @Test
  @Tag("slow")
  void showsAnAlertWhoseKeyIsMarkupAndPlotsItsBounds(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      SavedEventsFixture.runSql(
          node,
          """
          CREATE VIEW twice AS SELECT key, amount, COUNT(*) AS n
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
          WHERE id <> '<img src=z>' GROUP BY key, amount, window_start, window_end HAVING n >= 2
          """);
      browser.get(node.url);
      awaitText("#alerts-note", "No grade has changed");
      long start = SavedEventsFixture.holdFreshWindow(node, "twice");
      ArrayNode events = HttpTestClient.JSON.createArrayNode();
      SavedEventsFixture.add(events, SavedEventsFixture.MARKUP, "a1", start, 1, 2).put("amount", 7);
      SavedEventsFixture.add(events, SavedEventsFixture.MARKUP, "a2", start, 700, 1100)
          .put("amount", 7);
      SavedEventsFixture.save(node, events);
      node.call("DELETE", "/v1/holds/twice", "");

      awaitText("#alerts", "certain");
      assertThat(text("#alerts")).contains(SavedEventsFixture.MARKUP + ", 7", "likely");
      assertThat(count("#alerts tr")).isEqualTo(2);
      awaitText("#plot-result", "n 2 final certain");
      SharedClusters.await(() -> count("#plot rect.likely") == 1);
      assertThat(
              (String) browser.executeScript("return document.getElementById('plot').textContent"))
          .contains("2 (1 to 2), likely, final");
      assertThat(count("#plot .band")).isOne();
      assertThat(count("main img")).isZero();

      browser.findElement(By.cssSelector("#plot-key [placeholder=amount]")).sendKeys("x\n");
      awaitText("#plot-note", "give a whole number");
      SavedEventsFixture.runSql(node, "DROP VIEW twice");
      SharedClusters.await(() -> text("#views-part").isEmpty());
    }
  }

  @Test
  @Tag("slow")
  void showsAnAlertAtLocalMidnightWithItsDecimalAndItsNull(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      long daySeconds = Duration.ofDays(1).toSeconds();
      long midnightSeconds = 0;
      String dropLast = "";
      // A busy machine gets more time, until the payment is saved before midnight.
      for (long ahead = 4;
          SharedClusters.now() / Micros.SECOND + 1 >= midnightSeconds;
          ahead *= 2) {
        midnightSeconds = SharedClusters.now() / Micros.SECOND + ahead;
        SavedEventsFixture.runSql(
            node,
            """
            %s CREATE VIEW daily%d AS
            SELECT key, AVG(amount / 2) AS half, SUM(amount) FILTER (WHERE amount < 0) AS refunded
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY, INTERVAL '%d' SECOND))
            GROUP BY key, window_start, window_end HAVING half > 1
            """
                .formatted(dropLast, ahead, midnightSeconds % daySeconds));
        // A new version would take over a key that this one has raised, and give no alert for it.
        dropLast = "DROP VIEW daily%d;".formatted(ahead);
        SharedClusters.await(
            () -> {
              ArrayNode events = HttpTestClient.JSON.createArrayNode();
              events
                  .addObject()
                  .put("id", "a" + SharedClusters.now())
                  .put("key", "shop")
                  .put("kind", "authorization")
                  .put("amount", 15)
                  .put("sent", SharedClusters.now());
              return node.post("/v1/events", events).status() == 200;
            });
      }

      browser.get(node.url);

      awaitText("#alerts", "certain");
      awaitText("#plot-result", "half 7.5; refunded NULL final certain");
    }
  }

  @Test
  @Tag("slow")
  void listsTheAlertsOfTwelveKeysAndCountsThoseThatDoNotFit(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      HttpTestClient node = watchTwelveKeysBeRaised(cluster);

      payOnceEach(node, "many", 100);
      awaitText("#alerts-note", "The newest 100 of 112 alerts since");
      assertThat(count("#alerts tr")).isEqualTo(100);
    }
  }

  @Test
  @Tag("slow")
  void aPageThatIsOpenedLaterListsTheRaisedKeysWithoutTheirAlerts(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      HttpTestClient node = watchTwelveKeysBeRaised(cluster);

      browser.get(node.url);
      awaitText("#show-raised", "List all keys");
      browser.executeScript("document.getElementById('show-raised').click()");
      awaitText("#raised-note", "12 keys are raised");
      assertThat(count("#raised tr")).isEqualTo(12);

      payOnceEach(node, "many", 101);
      awaitText("#raised-note", "The first 100 keys");
      assertThat(count("#raised tr")).isEqualTo(100);
    }
  }

  @Test
  @Tag("slow")
  void listsTheAlertsOfEarlierVersionsAndKeepsTheChosenKey(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      String sql =
          """
          CREATE OR REPLACE VIEW seen AS SELECT COUNT(*) AS n
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
          GROUP BY %s, window_start, window_end HAVING n >= %d""";
      SavedEventsFixture.runSql(node, sql.formatted("key", 1));
      payOnceEach(node, "few", 2);
      browser.get(node.url);
      awaitText("#alerts-note", "2 alerts since");
      browser.executeScript(
          "[...document.querySelectorAll('#alerts button')].find(one => one.textContent.includes('few0')).click()");
      awaitText("#plot-result", "few0");

      SavedEventsFixture.runSql(node, sql.formatted("key", 1) + " AND n < 9");
      browser.executeScript("document.getElementById('view-sql').parentNode.open = true");
      awaitText("#view-sql", "n < 9");
      awaitText("#plot-result", "few0");

      SavedEventsFixture.runSql(node, sql.formatted("key, id", 1));
      awaitText("#alerts-note", "4 alerts since");
      browser.get(node.url);
      awaitText("#alerts-note", "4 alerts since");
      assertThat(text("#alerts")).contains("certain", "none");
    }
  }

  /** The first version has a step of a minute, so its last window is mostly cut short. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void listsWhatTheStreamGivesAcrossAReplacement(boolean isThroughAGateway, @TempDir Path dir) {
    LocalSpec spec = new LocalSpec(dir).nodes(3).perProcess(3).gateways(isThroughAGateway ? 1 : 0);
    try (var cluster = LocalCluster.start(spec).awaitReady()) {
      var node = new HttpTestClient(cluster.address(0), null);
      String page = isThroughAGateway ? cluster.gateways().address(0) : node.url;
      String sql =
          """
          CREATE OR REPLACE VIEW seen AS SELECT COUNT(*) AS n
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '1' HOUR))
          GROUP BY %s, window_start, window_end HAVING n >= 1""";
      SavedEventsFixture.runSql(node, sql.formatted(60, "key"));
      browser.get(page);
      awaitText("#alerts-note", "No grade has changed");
      payOnceEach(node, "old", 2);
      SharedClusters.await(
          () -> node.get("/v1/keys/old1/events/a1").json().path("status").asText().equals("final"));

      SavedEventsFixture.runSql(node, sql.formatted(5, "key, id"));
      payOnceEach(node, "new", 1);

      List<String> expected = new ArrayList<>();
      SharedClusters.await(
          () -> {
            expected.clear();
            expected.addAll(alertsSoFar(node));
            return expected.size() == 5;
          });
      SharedClusters.await(() -> listedAlerts().equals(expected));
      browser.get(page);
      SharedClusters.await(() -> listedAlerts().equals(expected));
    }
  }

  /** As the page writes them, the newest first. */
  private static List<String> alertsSoFar(HttpTestClient node) {
    long frontier = node.get("/v1/status").json().get("frontier").asLong();
    List<String> rows = new ArrayList<>();
    for (String line : node.get("/v1/views/seen/alerts?from=0&to=" + frontier).body().split("\n")) {
      if (line.startsWith("data: ") && line.contains("\"grade\"")) {
        JsonNode alert = HttpTestClient.parse(line.substring("data: ".length()));
        rows.add(
            0,
            "%s %s %s"
                .formatted(
                    alert.get("key").valueStream().map(JsonNode::asText).collect(joining(", ")),
                    TIME_OF_DAY.format(
                        Instant.ofEpochMilli(alert.get("window_end").asLong() / Micros.MILLI)),
                    alert.get("grade").asText()));
      }
    }
    return rows;
  }

  private static Object listedAlerts() {
    return browser.executeScript(
        "return [...document.querySelectorAll('#alerts tr')].map(row => [...row.cells].map(cell => cell.textContent).join(' '))");
  }

  private static HttpTestClient watchTwelveKeysBeRaised(LocalCluster cluster) {
    var node = new HttpTestClient(cluster.address(0), null);
    SavedEventsFixture.runSql(
        node,
        """
        CREATE VIEW seen AS SELECT key, COUNT(*) AS n
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        GROUP BY key, window_start, window_end HAVING n >= 1
        """);
    browser.get(node.url);
    awaitText("#alerts-note", "No grade has changed");

    payOnceEach(node, "few", 12);
    awaitText("#alerts-note", "12 alerts since");
    assertThat(count("#alerts tr")).isEqualTo(12);
    return node;
  }

  private static void payOnceEach(HttpTestClient node, String prefix, int keys) {
    long start = SavedEventsFixture.holdFreshWindow(node, prefix);
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int key = 0; key < keys; key++) {
      SavedEventsFixture.add(events, prefix + key, "a1", start, 1, 2).put("amount", 7);
    }
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/" + prefix, "");
  }
}
