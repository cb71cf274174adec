package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
class TotalsTest {
  private final HttpTestClient node = SharedClusters.node(3);

  @Test
  void aThousandOfTheLongestKeysFitWithEveryByteEscaped() {
    List<String> keys =
        IntStream.range(0, 1_000).mapToObj(n -> Character.toString(0x100 + n).repeat(128)).toList();
    String query =
        keys.stream()
            .map(HttpTestClient::encode)
            .collect(Collectors.joining("&key=", "?last=2&key=", ""));

    List<JsonNode> lines = read(node, query);

    assertThat(lines)
        .map(line -> line.get("key").asText())
        .isEqualTo(keys.stream().flatMap(key -> Stream.of(key, key)).toList());
    assertThat(lines.stream().map(line -> line.get("window")).distinct()).hasSize(2);
  }

  @Test
  void aCallerThatAsksForJsonGetsAnArray() {
    OpenApiDescription described = OpenApiDescription.of(node);
    // The second is long enough to go in chunks.
    for (int keys : List.of(2, 600)) {
      List<String> names = IntStream.range(0, keys).mapToObj(n -> "k" + n).toList();
      String query = "?last=2&key=" + String.join("&key=", names);
      read(node, query);

      var reply = node.get("/v1/totals" + query, "Accept", "application/json");

      assertThat(reply.header("Content-Type")).isEqualTo("application/json");
      assertThat(described.checked("listTotals", reply.json()).findValuesAsText("key"))
          .isEqualTo(names.stream().flatMap(key -> Stream.of(key, key)).toList());
    }
  }

  @Test
  void listingsOfAWindowAreArraysTooAndKeepTheirStatus() {
    OpenApiDescription described = OpenApiDescription.of(node);
    String window = "/v1/windows/" + SharedClusters.now() / 1_000_000 * 1_000_000 + "?wait=60s";

    var listing = node.get(window, "Accept", "application/json");
    var busiest = node.get("/v1/busiest", "Accept", "application/json");

    assertThat(described.checked("getWindow", listing.json()).findValuesAsText("key"))
        .containsExactlyInAnyOrderElementsOf(
            node.get(window).lines().stream().map(line -> line.get("key").asText()).toList());
    assertThat(listing.header("Tidemark-Totals-Status")).isEqualTo("final");
    assertThat(described.checked("listBusiest", busiest.json()).isArray()).isTrue();
    assertThat(busiest.header("Tidemark-Totals-Status")).isEqualTo("final");
  }

  @Test
  void readsPastALimitAreRefusedByName() {
    for (String query :
        List.of(
            "",
            "?key=",
            "?key=a&key=&key=b",
            "?key=%01",
            "?key=" + "k".repeat(257),
            "?key=a" + "&key=a".repeat(1_000),
            "?key=a" + "&key=a".repeat(99_000))) {
      assertRefused(query, "key");
    }
    for (String last : List.of("0", "-1", "31", "5s", "9".repeat(30), "1&last=2")) {
      assertRefused("?key=a&last=" + last, "last");
    }
    assertThat(node.get("/v1/results?from=0&to=0&key=").problem()).isEqualTo("400 malformed");
    assertThat(node.get("/v1/results?key=" + "a&key=".repeat(3_000)).problem())
        .isEqualTo("400 malformed");
  }

  @Test
  @Tag("slow")
  void everyNodeGivesFinalsAndThenTheOpenWindow() {
    long window = SavedEventsFixture.holdFreshWindow(node, "scored");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, "scored & read", "a1", window, 100, 104).put("amount", 1_250);
    SavedEventsFixture.save(node, events);
    SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/scored", "");

    for (int number = 0; number < SharedClusters.NODES; number++) {
      HttpTestClient asked = SharedClusters.node(number);
      SharedClusters.await(
          () -> {
            List<JsonNode> lines = read(asked, "?key=scored+%26+read&key=idle&key=idle&last=30");
            assertThat(lines).hasSize(60);
            for (JsonNode line : lines) {
              boolean isFinal = line.at("/totals/status").asText().equals("final");
              boolean hasEvent =
                  line.get("window").asLong() == window && !line.get("key").asText().equals("idle");
              assertThat(line.has("complete_before")).isNotEqualTo(isFinal);
              assertThat(line.has("pairs")).isFalse();
              assertThat(line.at("/totals/sum").asInt())
                  .isIn(hasEvent ? 1_250 : 0, hasEvent && isFinal ? 1_250 : 0);
            }
            return lines.get(29).path("complete_before").asLong() > window + Micros.SECOND;
          });
    }
  }

  private void assertRefused(String query, String field) {
    HttpTestClient.Response response = node.get("/v1/totals" + query);
    assertThat(response.problem()).isEqualTo("400 malformed");
    assertThat(response.json().get("field").asText()).isEqualTo(field);
  }

  private static List<JsonNode> read(HttpTestClient node, String query) {
    HttpTestClient.Response response = node.get("/v1/totals" + query);
    assertThat(response.status()).as(response::body).isEqualTo(200);
    return response.lines();
  }
}
