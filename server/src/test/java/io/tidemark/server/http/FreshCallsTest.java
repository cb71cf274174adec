package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.event.Event;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
@Tag("slow")
class FreshCallsTest {
  private static final String READ = "/v1/views/read";
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW %s AS SELECT %s, COUNT(*) AS n, SUM(amount) AS %s
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '1' HOUR))
      WHERE key LIKE 'fresh%%' GROUP BY %2$s, window_start, window_end HAVING n > 2;
      """;

  private final HttpTestClient node = SharedClusters.node(0);
  private final HttpTestClient other = SharedClusters.node(SharedClusters.NODES - 1);
  private final OpenApiDescription description = OpenApiDescription.of(node);

  @Test
  void aReadUnderAHoldHasTheSavedPaymentsAndTheOneInHandOnce() {
    SavedEventsFixture.runSql(
        node,
        SQL.formatted("by_till", "device", "total")
            + SQL.formatted("by_price", "key, amount", "total"));
    long start = SavedEventsFixture.holdFreshWindow(node, "fresh");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int shop = 0; shop < 2; shop++) {
      SavedEventsFixture.add(events, "fresh" + shop, "a1", start, 100, 104)
          .put("amount", 7)
          .put("device", "t/1");
    }
    SavedEventsFixture.save(node, events);
    String keys =
        """
        [{"view": "BY_TILL", "key": ["t/1"]}, {"view": "by_price", "key": ["fresh0", 7]}, {"view": "by_till", "key": ["idle"]}]""";
    String withEvent =
        """
        {"keys": %s, "event": {"id": "%s", "key": "fresh0", "kind": "authorization", "amount": 7, "device": "t/1"}}""";

    SharedClusters.await(
        () -> summary(read(keys)).equals(List.of("2 14 none", "1 7 none", "0 null none")));
    assertThat(summary(read(withEvent.formatted(keys, "a1"))))
        .containsExactly("2 14 none", "1 7 none", "0 null none");
    JsonNode third = read(withEvent.formatted(keys, "a2"));
    JsonNode plain = other.get("/v1/views/by_till/keys/t%2F1?fresh=true").json();
    SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/fresh", "");

    assertThat(summary(third)).containsExactly("3 21 certain", "2 14 none", "0 null none");
    assertThat(third.findValuesAsText("status")).containsOnly("provisional");
    assertThat(third.findValuesAsText("view")).containsExactly("by_till", "by_price", "by_till");
    assertThat(third.findValues("complete_before"))
        .hasSize(3)
        .allMatch(time -> time.asLong() <= start);
    assertThat(plain.at("/values/n/value").asInt()).isEqualTo(2);

    SavedEventsFixture.runSql(
        node, SQL.formatted("by_till", "device", "spent") + "DROP VIEW by_price");
    JsonNode renewed = read("[{\"view\": \"by_till\", \"key\": [\"t/1\"]}]").get(0);
    assertThat(renewed.get("version").asInt()).isEqualTo(2);
    assertThat(renewed.get("values").has("spent")).isTrue();
    assertThat(other.call("POST", READ, keys).problem()).isEqualTo("404 not-found");
    SavedEventsFixture.runSql(node, "DROP VIEW by_till");
  }

  @Test
  void eachMistakeIsNamed() {
    SavedEventsFixture.runSql(node, SQL.formatted("picky", "key, amount", "total"));
    String key = "{'view': 'picky', 'key': ['m', 7]}";
    String event =
        "{'keys': [" + key + "], 'event': {'id': 'a', 'key': 'm', 'kind': 'authorization', %s}}";
    Map<String, String> details = new LinkedHashMap<>();
    details.put("", "must be a JSON object");
    details.put("[", "not valid JSON");
    details.put("[]", "names 0 keys");
    details.put(Collections.nCopies(257, key).toString(), "give 1 to 256");
    details.put("{'key': []}", "no member 'key'");
    details.put("{}", "'keys' must be an array");
    details.put("[7]", "must be a JSON object");
    details.put("[{'key': ['m', 7]}]", "needs a view's name");
    details.put("[{'view': 'picky', 'key': 'm'}]", "[key, amount]");
    details.put("[{'view': 'picky', 'key': ['m', '7']}]", "'amount' must be a whole number");
    details.put("[{'view': 'picky', 'key': [7, 7]}]", "'key' must be a string");
    details.put("[{'view': 'picky', 'key': ['m', 99999999999999999999]}]", "give a whole number");
    details.put("[{'view': 'picky', 'key': ['m', 7], 'wait': 1}]", "no member 'wait'");
    details.put(event.formatted("'device': 'd'"), "'amount' is missing");
    details.put(event.formatted("'amount': 1, 'colour': 'red'"), "no member 'colour'");
    details.put(event.formatted("'amount': 100000000000"), "must be below");
    details.put(event.formatted("'amount': 1, 'sent': 1700000000000000"), "over a horizon");
    details.put(event.formatted("'amount': 1, 'earliest': 0, 'latest': 9000000"), "wide");
    details.put(
        event.formatted("'amount': 1, 'earliest': 4000000000000000, 'latest': 4000000000000000"),
        "in the future");

    details.forEach(
        (body, detail) -> {
          HttpTestClient.Response reply = node.call("POST", READ, body.replace('\'', '"'));
          assertThat(reply.problem()).as(body).isEqualTo("400 malformed");
          assertThat(reply.json().get("detail").asText()).contains(detail);
        });
    assertThat(node.get("/v1/views/picky/keys/m/7?fresh=true&wait=1s").problem())
        .isEqualTo("400 malformed");
    SavedEventsFixture.runSql(node, "DROP VIEW picky");
  }

  @Test
  void aKeyThatNoEventCanGiveIsRefusedAndAnIdleOneIsNot() {
    SavedEventsFixture.runSql(
        node,
        """
        CREATE VIEW spelt AS SELECT COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        WHERE key LIKE 'fresh%' GROUP BY key, kind, amount > 5, window_start, window_end""");
    Map<String, String> details =
        Map.of(
            "m/signal/True",
            "one of: 'false', 'true'",
            "m/SIGNAL/true",
            "one of: 'authorization', 'signal'",
            "m%09/signal/true",
            "control character",
            "m".repeat(Event.MAX_KEY_BYTES + 1) + "/signal/true",
            "bytes");

    for (String how : List.of("", "?fresh=true", "?fresh=true&allow_stale=true")) {
      SharedClusters.await(
          () -> other.get("/v1/views/spelt/keys/m/signal/true" + how).status() == 200);
      details.forEach(
          (key, detail) -> {
            HttpTestClient.Response reply = other.get("/v1/views/spelt/keys/" + key + how);
            assertThat(reply.problem()).as(key + how).isEqualTo("400 malformed");
            assertThat(reply.json().get("detail").asText()).contains(detail);
          });
    }
    String empty = "[{\"view\": \"spelt\", \"key\": [\"\", \"signal\", \"true\"]}]";
    assertThat(other.call("POST", READ + "?allow_stale=true", empty).body()).contains("0 bytes");
    assertThat(other.get("/v1/views/spelt/keys/m/signal/true?allow_stale=true").problem())
        .isEqualTo("400 malformed");
    SavedEventsFixture.runSql(node, "DROP VIEW spelt");
  }

  private JsonNode read(String body) {
    HttpTestClient.Response reply = other.call("POST", READ, body);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return description.checked("readViewsFresh", reply.json());
  }

  private static List<String> summary(JsonNode results) {
    return results
        .valueStream()
        .map(
            one ->
                "%s %s %s"
                    .formatted(
                        one.at("/values/n/value"),
                        one.at("/values/total/value"),
                        one.get("grade").asText()))
        .toList();
  }
}
