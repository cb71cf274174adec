package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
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

  @Test
  void asksForATokenWhereOneIsNeeded() {
    browser.get(SharedClusters.secure().address(0));
    awaitText("#trouble", "needs a token");

    type("token", "wrong\n");
    awaitText("#trouble", "does not know that token");
    awaitText("#token-form", "Enter a token");

    type("token", SharedClusters.secure().token() + "\n");

    awaitText("#frontier", "UTC");
  }
}
