package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

/** The web page in a real browser. */
@OnCluster
class PageTest extends BrowserFixture {
  @Test
  void showsProgressClocksAndAMerchantWhoseNameIsMarkup() {
    String window = String.valueOf(SavedEventsFixture.window());
    String url = SharedClusters.plain().address(3);
    browser.get(url);
    awaitText("#frontier", "UTC");
    SharedClusters.await(() -> count(".clock.good") == SharedClusters.NODES);
    SharedClusters.await(
        () -> count(".clock rect.own") + count(".clock rect.narrowed") == 2 * SharedClusters.NODES);

    awaitText("#fatal", "none");
    awaitText("#missing", "none");

    type("key", SavedEventsFixture.MARKUP);
    type("window", window + "\n");

    awaitText("#merchant-result", "2 authorizations for 4,700");
    assertThat(text("#merchant-result"))
        .contains(SavedEventsFixture.MARKUP, "totals final", "pairs final");
    assertThat(
            Stream.of("g.authorization", "g.signal", ".pair", ".pair.certain").map(PageTest::count))
        .containsExactly(2, 3, 3, 1);
    assertThat(count("main img")).isZero();
    assertThat(
            (List<?>)
                browser.executeScript(
                    "return performance.getEntriesByType('resource').map(r => r.name)"))
        .isNotEmpty()
        .allMatch(name -> name.toString().startsWith(url));
  }

  @Test
  void showsTheWindowOfATypedTimeOrSaysThatItIsNone() {
    Instant inside = Instant.ofEpochMilli(SavedEventsFixture.window() / 1000 + 250);
    browser.get(SharedClusters.plain().address(3));
    awaitText("#frontier", "UTC");
    type("key", "m42");

    for (Object time :
        List.of(
            inside,
            inside.atOffset(ZoneOffset.ofHours(9)),
            inside.atOffset(ZoneOffset.UTC).toLocalTime())) {
      type("window", "2027-02-30T10:00:00Z\n");
      awaitText("#merchant-note", "is not a time");
      assertThat(text("#merchant-result")).isEmpty();
      type("window", time + "\n");
      awaitText("#merchant-result", "2 authorizations for 4,700");
    }
    type("window", inside.getEpochSecond() + "\n");
    awaitText("#merchant-note", "looks like seconds");
    type("window", inside.plus(Duration.ofHours(1)) + "\n");
    awaitText("#merchant-result", "It has every event stamped before 20");
  }

  @Test
  void listsABusyMerchantWhoseNameIsMarkupAsText() {
    String key = "<b><img src=y></b>";
    HttpTestClient node = SharedClusters.node(1);
    browser.get(node.url);
    SharedClusters.await(
        () -> {
          ArrayNode events = HttpTestClient.JSON.createArrayNode();
          events
              .addObject()
              .put("id", "s" + System.nanoTime())
              .put("key", key)
              .put("kind", "signal")
              .put("sent", SharedClusters.now());
          node.post("/v1/events", events);
          return text("#busiest").contains(key);
        });

    assertThat(count("main img")).isZero();
  }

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
      // A busy machine gets more time, until the payment is saved before midnight.
      for (long ahead = 4;
          SharedClusters.now() / Micros.SECOND + 1 >= midnightSeconds;
          ahead *= 2) {
        midnightSeconds = SharedClusters.now() / Micros.SECOND + ahead;
        SavedEventsFixture.runSql(
            node,
            """
            CREATE OR REPLACE VIEW daily AS
            SELECT key, AVG(amount / 2) AS half, SUM(amount) FILTER (WHERE amount < 0) AS refunded
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY, INTERVAL '%d' SECOND))
            GROUP BY key, window_start, window_end HAVING half > 1
            """
                .formatted(midnightSeconds % daySeconds));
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
      awaitText("#plot-result", "half 7.5; refunded null final certain");
    }
  }

  @Test
  @Tag("slow")
  void listsTheAlertsOfTwelveKeysAndCountsThoseThatDoNotFit(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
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

      payOnceEach(node, "many", 100);
      awaitText("#alerts-note", "The newest 100 of 112 alerts since");
      assertThat(count("#alerts tr")).isEqualTo(100);
    }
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

  @Test
  void buttonsBreakAndHealAnotherNodesClock() {
    browser.get(SharedClusters.plain().address(0));
    awaitText("#fault-buttons", "Heal everything");

    browser.findElement(By.xpath("//option[.='london-0']")).click();
    browser.findElement(By.xpath("//button[.='Jump clock +1 h']")).click();
    awaitText("#clocks-note", "london-0: +60 min");
    SharedClusters.await(() -> count(".clock.bad[data-node='london-0']") == 1);

    browser.findElement(By.xpath("//button[.='Heal everything']")).click();
    SharedClusters.await(() -> count(".clock.good") == SharedClusters.NODES);
  }

  @Test
  @Tag("slow")
  void theHeaderTellsOfARegionThatIsDownAndTimeToFinalOfAStall() {
    var cluster = SharedClusters.plain();
    browser.get(cluster.address(0));
    awaitText("#ready", "all 4 nodes ready");
    try {
      // Both go at once. One that went alone would soon be replaced, and then nothing would stall.
      cluster.faults().cut(Set.of(2, 3));
      awaitText("#ready", "finals are waiting");
      SharedClusters.await(() -> text("#to-final").matches("over [\\d.]+ s"));

      cluster.faults().cut(Set.of(3));
      awaitText("#ready", "no answer from frankfurt-0");
      awaitText("#diagnosis", "Start frankfurt-0");
      awaitText("#diagnosis", "tidemark members remove --gone --url " + cluster.address(0));
      awaitText("#waiting", "with 1 down");
    } finally {
      cluster.faults().heal();
      cluster.awaitReady();
    }
  }

  @Test
  @Tag("slow")
  void aGraceIsNoStall(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of("grace", "3s"))) {
      browser.get(cluster.address(0));
      awaitText("#ready", "all 3 nodes ready");

      awaitText("#lag-note", "Finals are flowing, 3.0 s late by the grace setting.");
      SharedClusters.await(() -> text("#to-final").matches("[\\d.]+ s"));
    }
  }

  @Test
  @Tag("slow")
  void aFrontierThatIsAheadOfTheClocksIsNotCalledFlowing(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of("window", "1m", "horizon", "1h"))) {
      var node = new HttpTestClient(cluster.address(0), null);
      browser.get(node.url);
      awaitText("#ready", "all 3 nodes ready");
      cluster.nodes().forEach(one -> cluster.faults().jumpClock(one, 30 * 60_000));
      long aheadMicros = SharedClusters.now() + 25 * 60_000_000L;
      SharedClusters.await(
          () -> node.get("/v1/status").json().get("frontier").asLong() > aheadMicros);
      cluster.nodes().forEach(cluster.faults()::resetClock);

      awaitText("#lag", "min ahead");
      awaitText("#lag-note", "Finals wait until the clocks have caught up.");
      awaitText("#ready", "finals are waiting");
      awaitText("#waiting", "the clocks");
    }
  }

  @Test
  @Tag("slow")
  void nobodyStandsInForANodeThatWasAddedAndNotStarted(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      var addresses = cluster.freeAddresses(1, List.of()).get(0);
      var body = HttpTestClient.JSON.createObjectNode();
      body.putArray("nodes")
          .addObject()
          .put("name", "newcomer")
          .put("region", "tokyo")
          .put("peer", addresses.peer().toString())
          .put("client", addresses.client().toString());
      SharedClusters.await(() -> node.post("/v1/members/add", body).status() == 200);
      browser.get(node.url);

      awaitText("#ready", "joining, with no answer yet: newcomer");
      awaitText("#waiting-note", "No node is holding finals back.");
    }
  }

  @Test
  void aClickOutlastsTheRedrawingOfItsRow() {
    browser.get(SharedClusters.plain().address(3));
    awaitText("#frontier", "UTC");
    browser.executeAsyncScript(
        """
        const done = arguments[0];
        import('/page/redraw.js').then(({redraw}) => {
          document.body.insertAdjacentHTML('afterbegin', '<div id="rows"></div>');
          window.draw = (name) => redraw('rows', [Object.assign(document.createElement('button'),
              {textContent: name, onclick: () => (window.clicked = name)})]);
          draw('first');
          done();
        });
        """);

    new Actions(browser)
        .clickAndHold(browser.findElement(By.cssSelector("#rows button")))
        .perform();
    browser.executeScript("draw('second')");
    new Actions(browser).release().perform();

    awaitText("#rows", "second");
    assertThat(browser.executeScript("return window.clicked")).isEqualTo("first");
  }

  @Test
  void opensKeysThatAreDotsAndSpellsOutAnOverrideOfDirection() {
    long window = SavedEventsFixture.window();
    browser.get(SharedClusters.plain().address(3));
    awaitText("#missing", "none");

    for (String key : List.of(".", "..")) {
      showMerchant(key, window);
      SharedClusters.await(() -> text("#merchant-result").startsWith(key + " from"));
      awaitText("#merchant-result", "2 authorizations for 4,700");
    }
    showMerchant("shop\u202e", window);
    awaitText("#merchant-result", "shop\u2039U+202E\u203a from");
  }

  @Test
  @Tag("slow")
  void drawsAllPairsOfOneAuthorizationAndGivesATypedMerchantTheNewestWindow(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      long start = SavedEventsFixture.holdFreshWindow(node, "crowd");
      ArrayNode events = HttpTestClient.JSON.createArrayNode();
      for (int i = 0; i < 127; i++) {
        int fromMs = i < 107 ? 100 : 601;
        SavedEventsFixture.add(events, "crowd", "s" + i, start, fromMs, fromMs + 2);
      }
      SavedEventsFixture.add(events, "crowd", "a1", start, 600, 602).put("amount", 1);
      SavedEventsFixture.save(node, events);
      node.call("DELETE", "/v1/holds/crowd", "");
      browser.get(node.url);
      awaitText("#missing", "none");

      showMerchant("crowd", start);
      awaitText("#merchant-result", "pairs final");
      awaitText("#merchant-note", "12 of 20 pairs are drawn");
      browser.executeScript(
          "document.querySelector('g.authorization').dispatchEvent(new Event('click'))");
      awaitText("#merchant-note", "Only the pairs of a1: all 20.");
      assertThat(count(".pair")).isEqualTo(20);

      SharedClusters.await(
          () -> {
            type("key", "crowd\n");
            return text("#merchant-note").contains("No events are filed");
          });
    }
  }

  private static LocalCluster start(Path dir, Map<String, String> settings) {
    return LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3).settings(settings))
        .awaitReady();
  }

  @Test
  void asksForATokenWhereOneIsNeeded() {
    browser.get(SharedClusters.secure().address(0));
    awaitText("#trouble", "needs a token");

    type("token", "wrong\n");
    awaitText("#trouble", "does not know that token");
    awaitText("#token-form", "Enter a token");

    browser.executeScript(
        "document.getElementById('token').value = arguments[0];"
            + " document.getElementById('token-form').requestSubmit()",
        SharedClusters.secure().token());

    awaitText("#frontier", "UTC");
  }
}
