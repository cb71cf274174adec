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
        described(
            "getViewResult",
            other
                .get(VIEW + "/keys/idle/1?wait=60s&window_end=" + (since() + Micros.SECOND))
                .json());
    assertThat(first.get("partial").asBoolean()).isTrue();
    assertThat(node.get("/metrics").body() + other.get("/metrics").body())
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
    assertThat(described("getViewResult", other.get(path).json()).get("status").asText())
        .isEqualTo("provisional");
    node.call("DELETE", "/v1/holds/spree", "");

    JsonNode straddling = described("getViewResult", other.get(path + "&wait=60s").json());
    assertThat(straddling)
        .isEqualTo(
            HttpTestClient.parse(
                """
                {"view": "spree", "key": ["a/b", -5], "window_start": %d, "window_end": %d, "status": "final", "grade": "likely",
                 "values": {"n": {"value": 2, "low": 1, "high": 2}, "shops": {"value": 2, "low": 1, "high": 2}}}
                """
                    .formatted(end - 2 * Micros.SECOND, end)));
    assertThat(other.get(VIEW + "/keys/idle/1?wait=60s").json().at("/values/n/high").asText())
        .isEqualTo("0");

    String stream = VIEW + "/alerts?from=0&to=" + (end + 4 * Micros.SECOND);
    List<HttpTestClient.SentEvent> alerts = node.firstEvents(99, stream);
    assertThat(alerts.get(0).data()).isEqualTo(straddling);
    assertThat(
            alerts.stream().map(alert -> summary(described("streamAlerts", alert.data()), start)))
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
  void aReaderThatWasAwayWhileItsViewWasReplacedGetsTheRestOfItAndThenTheNewOne() {
    String sql =
        """
        CREATE OR REPLACE VIEW handover AS SELECT key, COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        WHERE key = 'handover' GROUP BY key, window_start, window_end HAVING COUNT(*) > 0""";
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
      node.call("DELETE", "/v1/holds/handover", "");
    }
    String upToNow = stream + "?to=" + (SharedClusters.now() + 2 * Micros.SECOND);

    List<HttpTestClient.SentEvent> alerts = node.firstEvents(9, upToNow, "Last-Event-ID", away);

    assertThat(alerts)
        .map(alert -> alert.data().get("values").fieldNames().next())
        .containsExactly("former", "latter");
    assertThat(node.firstEvents(9, upToNow, "Last-Event-ID", alerts.get(0).id()))
        .isEqualTo(alerts.subList(1, 2));
    SavedEventsFixture.runSql(node, "DROP VIEW handover");
  }

  @Test
  void anIdTellsAViewFromItsSuccessorInTheWindowThatTheyShare() {
    String stream = "/v1/views/shared/alerts";
    long end = SavedEventsFixture.replaceViewWithinAStep(node, "shared", shared -> {});
    String span = stream + "?to=" + (end + 1);

    List<String> got = new ArrayList<>();
    String id = "0-";
    for (int turn = 0; turn < 4; turn++) {
      HttpTestClient.SentEvent alert = other.firstEvents(1, span, "Last-Event-ID", id).get(0);
      got.add(alert.data().get("values").fieldNames().next() + alert.data().at("/key/0").asText());
      id = alert.id();
    }
    assertThat(got).containsExactly("former2", "former3", "latter1", "latter2");

    String endOfSpan =
        node.ids(stream + "?to=" + end, "Last-Event-ID", "0-").reduce((a, b) -> b).orElseThrow();
    assertThat(node.firstEvents(9, span, "Last-Event-ID", endOfSpan)).hasSize(4);
    SavedEventsFixture.runSql(node, "DROP VIEW shared");
  }

  @Test
  void aSpanDoesNotEndWithoutTheAlertsOfAViewThatTookTheNameMeanwhile() {
    String stream = "/v1/views/spanned/alerts";
    List<Stream<String>> open = new ArrayList<>();
    long end =
        SavedEventsFixture.replaceViewWithinAStep(
            node,
            "spanned",
            shared -> open.add(node.ids(stream + "?from=0&to=" + (shared + Micros.SECOND))));
    String last = open.get(open.size() - 1).reduce((a, b) -> b).orElseThrow();

    assertThat(other.firstEvents(9, stream + "?to=" + (end + Micros.SECOND), "Last-Event-ID", last))
        .map(alert -> alert.data().get("values").fieldNames().next())
        .containsExactly("latter", "latter");
    SavedEventsFixture.runSql(node, "DROP VIEW spanned");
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

  private JsonNode described(String operation, JsonNode value) {
    description.check(
        description.operations().stream()
            .filter(one -> one.id().equals(operation))
            .findFirst()
            .orElseThrow(),
        200,
        operation.equals("streamAlerts") ? "text/event-stream" : "application/json",
        List.of(value));
    return value;
  }
}
