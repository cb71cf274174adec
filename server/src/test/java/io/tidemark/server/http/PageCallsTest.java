package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the web page says if single calls fail, come late, or have unusual answers. */
@OnCluster
@Tag("slow")
class PageCallsTest extends BrowserFixture {
  private Map<String, Object> script = Map.of();

  /**
   * Opens the page with a function in the place of {@code fetch}.
   *
   * @param body may use {@code path}, {@code pass()} for the real answer, and {@code refuse()}
   */
  private void open(String url, String body) {
    String source =
        """
        const real = window.fetch;
        window.fetch = async (path, options) => {
          const pass = () => real(path, options);
          const refuse = () => new Response('{"detail": "Not now."}', {status: 503});
          %s
          return pass();
        };
        """
            .formatted(body);
    script =
        browser.executeCdpCommand(
            "Page.addScriptToEvaluateOnNewDocument", Map.of("source", source));
    browser.get(url);
  }

  @AfterEach
  void restoreFetch() {
    if (!script.isEmpty()) {
      browser.executeCdpCommand("Page.removeScriptToEvaluateOnNewDocument", script);
    }
  }

  @Test
  void theHeaderDoesNotVouchForNodesThatItCannotAskAbout() {
    open(
        SharedClusters.plain().address(0),
        "if (window.fails && path === '/v1/cluster') return refuse();");
    awaitText("#ready", "nodes ready");

    browser.executeScript("window.fails = true");
    awaitText("#ready", "unknown");
    assertThat(count("#ready.good")).isZero();

    browser.executeScript("window.fails = false");
    awaitText("#ready", "nodes ready");
  }

  @Test
  void itSaysWhyItHasNoViews() {
    open(
        SharedClusters.plain().address(0),
        "if (!window.works && path === '/v1/views') return refuse();");
    awaitText("#no-views", "Not now.");

    browser.executeScript("window.works = true");
    SharedClusters.await(() -> text("#no-views").isEmpty());
  }

  @Test
  void theLateRefusalOfAnEarlierTokenDoesNotBringTheFormBack() {
    open(
        SharedClusters.secure().address(0),
        "if (window.holds && !window.release) await new Promise((go) => (window.release = go));");
    awaitText("#token-form", "Enter a token");
    showMerchant("shop", "");
    awaitText("#merchant-note", "has not answered this page yet");
    browser.executeScript("window.holds = true");
    SharedClusters.await(() -> browser.executeScript("return !!window.release").equals(true));

    type("token", SharedClusters.secure().token() + "\n");
    browser.executeScript("window.release()");

    awaitText("#frontier", "UTC");
    assertThat(text("#token-form")).isEmpty();
    browser.executeScript("sessionStorage.clear()");
  }

  @Test
  void oldFiguresAreDatedByTheClustersClock() {
    open(
        SharedClusters.plain().address(0),
        """
        window.trueNow ??= Date.now;
        Date.now = () => trueNow() + 6 * 3600e3;
        if (window.fails) return refuse();""");
    awaitText("#missing", "none");

    browser.executeScript("window.fails = true");

    SharedClusters.await(() -> count("#answer[data-old]") == 1);
    var label =
        (String) browser.executeScript("return document.getElementById('answer').dataset.old");
    Duration age =
        Duration.between(
            LocalTime.parse(label.split(" ")[2]),
            LocalTime.ofInstant(Instant.now(), ZoneOffset.UTC));
    assertThat(Math.floorMod(age.plusMinutes(30).toMinutes(), 24 * 60)).isLessThan(60);
  }

  @Test
  void itGivesEveryDigitAndTellsSpacesApart() {
    long window = SavedEventsFixture.window();
    open(
        SharedClusters.plain().address(0),
        """
        if (path.endsWith('/keys/m42')) {
          const body = await (await pass()).text();
          return new Response(body.replace('"sum":4700', '"sum":9500000000000001').replace('"count":2', '"count":1'));
        }""");
    awaitText("#missing", "none");

    showMerchant("m42", window);
    awaitText("#merchant-result", "1 authorization for 9,500,000,000,000,001 cents");

    for (List<String> key :
        List.of(
            List.of("a b", "a b from"),
            List.of("a  b ", "a \u2039U+0020\u203ab\u2039U+0020\u203a from"))) {
      showMerchant(key.get(0), window);
      awaitText("#merchant-result", key.get(1));
    }
  }

  /** Only the cluster's first window, and the oldest that it keeps, are like that. */
  @Test
  void aWindowIsShownThoughThereIsNoneBeforeIt() {
    long window = SavedEventsFixture.window();
    open(
        SharedClusters.plain().address(0),
        "if (path.includes('/%d/')) return new Response('{}', {status: 404});"
            .formatted(window - 1_000_000));
    awaitText("#missing", "none");

    showMerchant("m42", window);

    awaitText("#merchant-result", "2 authorizations for 4,700");
  }

  @Test
  void aPlotGetsItsPastOnceThatCanBeRead(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      var node = new HttpTestClient(cluster.address(0), null);
      SavedEventsFixture.runSql(
          node,
          """
          CREATE VIEW seen AS SELECT key, COUNT(*) AS n
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
          GROUP BY key, window_start, window_end HAVING n >= 1""");
      long first = node.get("/v1/views").json().at("/0/first_window_end").asLong();
      SharedClusters.await(
          () -> node.get("/v1/views/seen/keys/shop").json().path("window_end").asLong() > first);
      open(
          node.url,
          """
          if (path.includes('window_end=%d') && !window.hasFailed) return (window.hasFailed = refuse());
          if (path.includes('window_end=%<d')) window.askedAgain = true;"""
              .formatted(first));
      awaitText("#alerts-note", "No grade has changed");

      browser.executeScript(
          "document.querySelector('#plot-key input').value = 'shop'; document.getElementById('plot-form').requestSubmit()");

      SharedClusters.await(() -> browser.executeScript("return !!window.askedAgain").equals(true));
    }
  }
}
