package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
@Tag("slow")
class ViewCallsTest {
  private static final String VIEW = "/v1/views/spree";
  private static final String SQL =
      """
      CREATE VIEW spree AS SELECT device, amount, COUNT(*) AS n, COUNT(DISTINCT key) AS shops
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
      WHERE device IN ('a/b', 'z') GROUP BY device, amount, window_start, window_end HAVING shops >= 2
      """;

  private final HttpTestClient node = SharedClusters.node(0);
  private final HttpTestClient other = SharedClusters.node(SharedClusters.NODES - 1);
  private final OpenApiDescription description = OpenApiDescription.of(node);

  @Test
  void aScriptThatChangedNothingDoesNothingWhenRepeatedUnderItsKey() {
    String drop = "DROP VIEW IF EXISTS later";
    SavedEventsFixture.runSql(node, drop, "once");
    SavedEventsFixture.runSql(node, SQL.replace("spree", "later"));
    SavedEventsFixture.runSql(other, drop, "once");
    HttpTestClient.Response views = node.get("/v1/views");
    SavedEventsFixture.runSql(node, drop);

    assertThat(views.status()).isEqualTo(200);
    assertThat(views.json().findValuesAsText("name")).contains("later");
  }

  @Test
  void aViewIsMadeReadFollowedAndDropped() {
    SavedEventsFixture.runSql(node, SQL);
    JsonNode first =
        description.checked(
            "getViewResult",
            other
                .get(VIEW + "/keys/idle/1?wait=60s&window_end=" + (since() + Micros.SECOND))
                .json());
    assertThat(first.get("partial").asBoolean()).isTrue();
    assertThat(
            SharedClusters.nodeBehind(node).get("/metrics").body() + other.get("/metrics").body())
        .contains("tidemark_view_lag_seconds{view=\"spree\"}");
    long start = SavedEventsFixture.holdFreshWindow(node, "spree");
    long end = start + Micros.SECOND;
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int shop = 0; shop < 2; shop++) {
      SavedEventsFixture.add(events, "shop" + shop, "a1", start, 100, 104)
          .put("amount", 7)
          .put("device", "z");
      SavedEventsFixture.add(events, "shop" + shop, "a2", start, 700, 900 + 200 * shop)
          .put("amount", -5)
          .put("device", "a/b");
    }
    SavedEventsFixture.save(node, events);
    String path = VIEW + "/keys/a%2Fb/-5?window_end=" + end;
    assertThat(description.checked("getViewResult", other.get(path).json()).get("status").asText())
        .isEqualTo("provisional");
    SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/spree", "");

    JsonNode straddling =
        description.checked("getViewResult", other.get(path + "&wait=60s").json());
    assertThat(straddling)
        .isEqualTo(
            HttpTestClient.parse(
                """
                {"view": "spree", "version": 1, "key": ["a/b", -5], "window_start": %d, "window_end": %d, "status": "final", "grade": "likely",
                 "values": {"n": {"value": 2, "low": 1, "high": 2}, "shops": {"value": 2, "low": 1, "high": 2}}}
                """
                    .formatted(end - 2 * Micros.SECOND, end)));
    assertThat(other.get(VIEW + "/keys/idle/1?wait=60s").json().at("/values/n/high").asText())
        .isEqualTo("0");

    String stream = VIEW + "/alerts?from=0&to=" + (end + 4 * Micros.SECOND);
    List<HttpTestClient.SentEvent> alerts = node.firstEvents(99, stream);
    assertThat(alerts.get(0).data()).isEqualTo(straddling);
    assertThat(
            alerts.stream()
                .map(alert -> summary(description.checked("streamAlerts", alert.data()), start)))
        .containsExactly("1 a/b likely", "1 z certain", "2 a/b certain", "3 a/b none", "3 z none");
    assertThat(other.firstEvents(99, stream, "Last-Event-ID", alerts.get(0).id()))
        .isEqualTo(alerts.subList(1, 5));

    assertThat(node.get(VIEW + "/keys/z").problem()).isEqualTo("400 malformed");
    assertThat(node.get(VIEW + "/keys/z/seven").problem()).isEqualTo("400 malformed");
    assertThat(node.get(VIEW + "/keys/z/7?window_end=" + (end + 1)).problem())
        .isEqualTo("400 malformed");
    assertThat(node.get(VIEW + "/keys/z/7?window_end=0").problem()).isEqualTo("404 not-found");
    assertThat(node.get(VIEW + "/alerts", "Last-Event-ID", "1-00").problem())
        .isEqualTo("400 malformed");

    try (Stream<HttpTestClient.SentEvent> open =
        other.events(VIEW + "/alerts?from=" + (end + 4 * Micros.SECOND))) {
      SavedEventsFixture.runSql(node, "DROP VIEW spree");
      assertThat(open.map(event -> event.data().path("code").asText()))
          .containsExactly("not-found");
    }
    assertThat(other.get(path).problem()).isEqualTo("404 not-found");
  }

  @Test
  void theRaisedKeysComeInPagesFromAnyNodeAndOutliveANewVersionsStart() {
    String sql =
        """
    CREATE OR REPLACE VIEW listed AS SELECT id, COUNT(*) AS %s
    FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' %s, INTERVAL '1' DAY))
    WHERE key = 'listed' GROUP BY id, window_start, window_end HAVING SUM(amount) > 1""";
    String path = "/v1/views/listed/raised?wait=60s&limit=2";
    SavedEventsFixture.runSql(node, sql.formatted("n", "SECOND"));
    assertThat(description.checked("listRaisedKeys", node.get(path).json()).get("results"))
        .isEmpty();
    long start = SavedEventsFixture.holdFreshWindow(node, "listed");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int n = 0; n < 7; n++) {
      SavedEventsFixture.add(events, "listed", "a" + n, start, 100, 104).put("amount", n);
    }
    SavedEventsFixture.save(node, events);
    SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/listed", "");
    SharedClusters.await(() -> !node.get(path).json().path("results").isEmpty());
    // Until the new version's first window has ended, the old one's keys stay raised.
    SavedEventsFixture.runSql(node, sql.formatted("m", "DAY"));

    List<String> keys = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          description.checked(
              "listRaisedKeys",
              (keys.size() % 4 == 0 ? node : other).get(path + "&cursor=" + cursor).json());
      page.get("results")
          .forEach(
              one ->
                  keys.add(
                      one.at("/key/0").asText()
                          + " "
                          + one.get("grade").asText()
                          + " "
                          + one.at("/values/n/value")));
      cursor = page.get("next").textValue();
    }
    assertThat(keys)
        .containsExactly(
            "a2 certain 1", "a3 certain 1", "a4 certain 1", "a5 certain 1", "a6 certain 1");
    assertThat(node.get(path + "&cursor=1-").problem()).isEqualTo("400 malformed");
    SavedEventsFixture.runSql(node, "DROP VIEW listed");
    assertThat(node.get(path).problem()).isEqualTo("404 not-found");
  }

  @Test
  void aViewWithoutGroupByNamesEachEventAndClearsNone() {
    SavedEventsFixture.runSql(
        node,
        "CREATE VIEW large AS SELECT device, amount FROM events WHERE key = 'large' AND amount > 5");
    long start = SavedEventsFixture.holdFreshWindow(node, "large");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, "large", "a", start, 900, 1_100).put("amount", 7);
    SavedEventsFixture.add(events, "large", "a2", start, 100, 104).put("amount", 5);
    SavedEventsFixture.save(node, events);
    SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/large", "");
    String stream = "/v1/views/large/alerts?from=" + (start + 2 * Micros.SECOND);

    assertThat(
            other.firstEvents(99, stream + "&to=" + (start + 4 * Micros.SECOND)).stream()
                .map(alert -> description.checked("streamAlerts", alert.data())))
        .containsExactly(
            HttpTestClient.parse(
                """
    {"view": "large", "version": 1, "id": "a", "key": "large", "kind": "authorization", "earliest": %d, "latest": %d,
     "status": "final", "grade": "certain", "values": {"device": {"value": null}, "amount": {"value": 7, "low": 7, "high": 7}}}
    """
                    .formatted(start + 900_000, start + 1_100_000)));
    assertThat(node.get("/v1/views").json()).anyMatch(view -> view.path("per_event").asBoolean());
    assertThat(node.get("/v1/views/large/keys/large").problem()).isEqualTo("400 malformed");
    assertThat(node.get("/v1/views/large/keys/large?fresh=true").problem())
        .isEqualTo("400 malformed");
    try (Stream<HttpTestClient.SentEvent> open = other.events(stream)) {
      SavedEventsFixture.runSql(node, "DROP VIEW large");
      assertThat(open.map(event -> event.data().path("code").asText("alert")))
          .containsExactly("alert", "not-found");
    }
  }

  @Test
  void aReaderThatWasAwayGetsTheRestOfEachVersionAndAfterADropTheClosingAlerts() {
    String sql =
        """
        CREATE OR REPLACE VIEW handover AS SELECT id, COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        WHERE key = 'handover' GROUP BY id, window_start, window_end HAVING COUNT(*) > 0""";
    String stream = "/v1/views/handover/alerts";
    String away = null;
    for (String name : List.of("former", "latter")) {
      SavedEventsFixture.runSql(node, sql.formatted(name));
      try (Stream<String> ids = node.ids(stream + "?from=0")) {
        away = away == null ? ids.findFirst().orElseThrow() : away;
      }
      long start = SavedEventsFixture.holdFreshWindow(node, "handover");
      ArrayNode events = HttpTestClient.JSON.createArrayNode();
      SavedEventsFixture.add(events, "handover", name, start, 100, 104);
      SavedEventsFixture.save(node, events);
      SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/handover", "");
      SharedClusters.await(() -> SharedClusters.now() > start + Micros.SECOND);
    }
    SavedEventsFixture.runSql(node, "DROP VIEW handover");

    List<HttpTestClient.SentEvent> events = node.firstEvents(9, stream, "Last-Event-ID", away);

    List<HttpTestClient.SentEvent> alerts = events.subList(0, events.size() - 1);
    assertThat(alerts)
        .map(alert -> describe(description.checked("streamAlerts", alert.data())))
        .containsExactly(
            "1 former certain", "2 former none", "2 latter certain", "2 latter none closing");
    assertThat(events.get(4).data().path("code").asText()).isEqualTo("not-found");
    JsonNode closing = alerts.get(3).data();
    assertThat(closing.get("window_start")).isEqualTo(closing.get("window_end"));
    for (int seen = 0; seen < alerts.size(); seen++) {
      assertThat(other.firstEvents(9, stream, "Last-Event-ID", alerts.get(seen).id()))
          .map(HttpTestClient.SentEvent::data)
          .isEqualTo(events.stream().skip(seen + 1).map(HttpTestClient.SentEvent::data).toList());
    }
    String last = node.ids(stream + "?from=0").reduce((a, b) -> b).orElseThrow();
    assertThat(node.get(stream, "Last-Event-ID", last).problem()).isEqualTo("404 not-found");
    assertThat(node.get(stream).problem()).isEqualTo("404 not-found");
  }

  @Test
  void theWindowInWhichAViewIsReplacedHasOneFinalAndAnOpenStreamGoesOnThroughIt() {
    String view = "/v1/views/shared";
    List<Stream<HttpTestClient.SentEvent>> open = new ArrayList<>();
    SavedEventsFixture.Switch change =
        SavedEventsFixture.replaceViewWithinAStep(
            node, "shared", at -> open.add(node.events(view + "/alerts?from=" + at.endMicros())));
    long end = change.endMicros();
    String span = view + "/alerts?from=" + end + "&to=" + (end + change.stepMicros() + 1);

    List<HttpTestClient.SentEvent> alerts = open.get(open.size() - 1).limit(4).toList();
    open.forEach(Stream::close);

    assertThat(alerts)
        .map(
            alert ->
                alert.data().get("values").fieldNames().next()
                    + describe(alert.data()).replaceFirst("\\d+", ""))
        .containsExactly(
            "former 2 certain", "former 3 certain", "latter 1 certain", "latter 3 none");
    for (int seen = 0; seen < alerts.size(); seen++) {
      JsonNode alert = alerts.get(seen).data();
      String read =
          "%s/keys/%s?wait=60s&window_end=%s"
              .formatted(view, alert.at("/key/0"), alert.get("window_end"));
      assertThat(other.get(read).json()).isEqualTo(alert);
      assertThat(other.firstEvents(9, span, "Last-Event-ID", alerts.get(seen).id()))
          .isEqualTo(alerts.subList(seen + 1, 4));
    }
    for (long to : List.of(end, end + 1, end + change.stepMicros())) {
      String endOfSpan =
          node.ids(view + "/alerts?from=" + (end - 1) + "&to=" + to)
              .reduce((a, b) -> b)
              .orElseThrow();
      assertThat(node.firstEvents(9, span, "Last-Event-ID", endOfSpan))
          .isEqualTo(alerts.subList(to == end ? 0 : 2, 4));
    }
    SavedEventsFixture.runSql(node, "DROP VIEW shared");
  }

  private static String describe(JsonNode alert) {
    return "%s %s %s%s"
        .formatted(
            alert.get("version"),
            alert.at("/key/0").asText(),
            alert.get("grade").asText(),
            alert.has("closing") ? " closing" : "");
  }

  private long since() {
    return node.get("/v1/views").json().findParents("since").stream()
        .filter(view -> view.get("name").asText().equals("spree"))
        .findFirst()
        .orElseThrow()
        .get("since")
        .asLong();
  }

  private static String summary(JsonNode alert, long start) {
    return "%d %s %s"
        .formatted(
            (alert.get("window_end").asLong() - start) / Micros.SECOND,
            alert.at("/key/0").asText(),
            alert.get("grade").asText());
  }
}
