package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster
class IngestTest {
  private final HttpTestClient node = SharedClusters.node(1);
  private final long sent = SharedClusters.now();
  private final String signal =
      "{\"id\":\"s\",\"key\":\"ingest\",\"kind\":\"signal\",\"sent\":" + sent + "}";

  @Test
  void eachMisshapenEventIsRefusedAloneAndCounted() {
    List<String> bad =
        Stream.of(
                "'kind':'authorization'",
                "'kind':'authorization','amount':'5'",
                "'kind':'authorization','amount':5.0",
                "'kind':'authorization','amount':1e2",
                "'kind':'authorization','amount':null",
                "'kind':'authorization','amount':[1,{'id':'inner'}]",
                "'kind':'authorization','amount':100000000000",
                "'kind':'authorization','amount':-9223372036854775808",
                "'kind':'authorization','amount':9223372036854775808",
                "'kind':'authorization','amount':" + "9".repeat(5_000),
                "'kind':'signal','amount':0",
                "'kind':'refund'",
                "'kind':'authorization','amount':5,'currency':'JPY'",
                "'kind':'authorization','amount':5,'amount':6",
                "'kind':'signal','extra':{'id':[null]}",
                "'kind':'signal','device':''",
                "'kind':'signal','device':'caf\u0085'",
                "'kind':'signal','device':'\\ud800'",
                "'kind':'signal','device':'" + "d".repeat(257) + "'",
                "'kind':'signal','sent':true",
                "'kind':'signal','earliest':5",
                "'kind':'signal','earliest':5,'latest':4")
            .map(fields -> fields.contains("'sent'") ? fields : fields + ",'sent':" + sent)
            .map(fields -> ("{'key':'ingest'," + fields + ",'id':'bad'}").replace('\'', '"'))
            .toList();
    long before = malformedSoFar();

    var response =
        node.post(
            "/v1/events", "[null,[" + signal + "],7," + String.join(",", bad) + "," + signal + "]");

    assertThat(response.status()).isEqualTo(207);
    List<JsonNode> receipts = response.json().valueStream().toList();
    assertThat(receipts).hasSize(bad.size() + 4);
    List<JsonNode> refused = receipts.subList(0, bad.size() + 3);
    assertThat(refused).allMatch(receipt -> receipt.path("code").asText().equals("malformed"));
    assertThat(refused.subList(0, 3)).allMatch(receipt -> receipt.get("id").isNull());
    assertThat(refused.subList(3, refused.size()))
        .allMatch(r -> r.get("id").asText().equals("bad"));
    assertThat(receipts.get(receipts.size() - 1).get("status").asText()).isEqualTo("saved");
    assertThat(malformedSoFar() - before).isEqualTo(refused.size());
  }

  @Test
  void anOptionalMemberThatIsNullIsAbsent() {
    String nulls = ",\"amount\":null,\"device\":null,\"earliest\":null,\"latest\":null}";

    assertThat(node.post("/v1/events", "[" + signal.replace("}", nulls) + "]").status())
        .isEqualTo(200);
  }

  @Test
  void aTimeInAnotherUnitIsRefusedByThatUnitsName() {
    String seconds = signal.replace("" + sent, "" + sent / 1_000_000);
    String millis = signal.replace("" + sent, "" + sent / 1_000);

    JsonNode receipts = node.post("/v1/events", "[" + seconds + "," + millis + "]").json();

    assertThat(receipts.get(0).get("detail").asText())
        .contains("looks like seconds", "microseconds");
    assertThat(receipts.get(1).get("detail").asText()).contains("looks like milliseconds");
  }

  @Test
  void anEventWithNoTimeIsRefusedAndToldWhatToAdd() {
    String timeless = "{\"id\":\"timeless\",\"key\":\"ingest\",\"kind\":\"signal\"}";

    JsonNode receipts = node.post("/v1/events", "[" + timeless + "," + signal + "]").json();

    assertThat(receipts.findValuesAsText("status")).containsExactly("refused", "saved");
    assertThat(receipts.at("/0/code").asText()).isEqualTo("malformed");
    assertThat(receipts.at("/0/detail").asText()).contains("Add \"sent\"", "date +%s000000");
  }

  @Test
  void extremeTimesAreRefusedByTheirOwnRules() {
    String event = "{\"id\":\"t\",\"key\":\"ingest\",\"kind\":\"signal\",%s}";
    String body =
        Stream.of(
                "\"earliest\":%d,\"latest\":%d".formatted(Long.MIN_VALUE, Long.MAX_VALUE),
                "\"earliest\":%d,\"latest\":%1$d".formatted(Long.MIN_VALUE),
                "\"earliest\":%d,\"latest\":%1$d".formatted(Long.MAX_VALUE),
                "\"sent\":" + Long.MIN_VALUE,
                "\"sent\":" + Long.MAX_VALUE)
            .map(event::formatted)
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(node.post("/v1/events", body).json().findValuesAsText("status"))
        .containsOnly("refused")
        .hasSize(5);
  }

  @Test
  void aBodyThatIsNoArrayFailsAsAWhole() {
    for (String body :
        List.of("", "{}", signal, "[" + signal, "[" + signal + ",]", "[] x", "[][]")) {
      assertThat(node.post("/v1/events", body).problem()).as(body).isEqualTo("400 malformed");
    }
    assertThat(node.post("/v1/events", "[]").status()).isEqualTo(200);
  }

  @Test
  void receiptsOfAHugeBatchKeepItsOrder() {
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int i = 0; i < 40_000; i++) {
      ObjectNode event = events.addObject().put("id", "s" + i).put("key", "bulk-" + i % 7);
      event.put("kind", i % 1_000 == 0 ? "wrong" : "signal");
      event.put("sent", i % 1_000 == 1 ? 0 : sent);
    }

    SharedClusters.await(() -> judgesAllInOrder(node.post("/v1/events", events).json(), events));
  }

  /** False if a starved node turned some away. Every other receipt must be right even then. */
  private static boolean judgesAllInOrder(JsonNode receipts, ArrayNode events) {
    boolean all = true;
    for (int i = 0; i < events.size(); i++) {
      assertThat(receipts.get(i).get("id").asText()).isEqualTo("s" + i);
      String code = receipts.get(i).path("code").asText(receipts.get(i).get("status").asText());
      if (List.of("unavailable", "overloaded", "unknown").contains(code)) {
        all = false;
      } else {
        assertThat(code)
            .as("%s", receipts.get(i))
            .isEqualTo(i % 1_000 == 0 ? "malformed" : i % 1_000 == 1 ? "past-horizon" : "saved");
      }
    }
    return all;
  }

  @Test
  void aHoldBehindTheFrontierIsRefused() {
    assertThat(
            node.call("PUT", "/v1/holds/late", "{\"from\": " + SavedEventsFixture.window() + "}")
                .status())
        .isEqualTo(409);
    assertThat(node.call("PUT", "/v1/holds/late", "{\"from\": \"now\"}").problem())
        .isEqualTo("400 malformed");
    assertThat(node.call("PUT", "/v1/holds/late", "{\"from\": 0, \"until\": 9}").problem())
        .isEqualTo("400 malformed");
    assertThat(node.call("DELETE", "/v1/holds/late", "").status()).isEqualTo(204);
  }

  @Test
  void aHugeNameOrIdSpoilsOnlyItsEventAndIsNotSentBack() {
    String huge = "n".repeat(100_000);
    String good =
        "{'id':'s','key':'ingest','kind':'signal','sent':" + System.currentTimeMillis() + "000}";
    String body = "[{'%s':1},{'id':'%1$s'},%s]".formatted(huge, good).replace('\'', '"');

    JsonNode receipts = node.post("/v1/events", body).json();

    assertThat(receipts.findValuesAsText("status")).containsExactly("refused", "refused", "saved");
    assertThat(receipts.toString()).hasSizeLessThan(2_000);
  }

  @Test
  void aDeeplyNestedElementSpoilsOnlyItself() {
    String deep = "[{'a\\'[':".repeat(100_000) + "']\\\\'" + "}]".repeat(100_000);
    String good =
        "{'id':'[d','key':'ingest','kind':'signal','sent':" + System.currentTimeMillis() + "000}";
    String body = "[%s,%s,{'id':'x','device':%2$s},%1$s]".formatted(good, deep).replace('\'', '"');

    assertThat(node.post("/v1/events", body).json().findValuesAsText("status"))
        .containsExactly("saved", "refused", "refused", "saved");
  }

  @Test
  void noMemberOfAnOperatorsBodyIsPassedOver() {
    assertThat(node.post("/v1/clock/accept", "{\"dry_run\": true}").problem())
        .isEqualTo("400 malformed");
    assertThat(node.call("PUT", "/v1/holds/twice", "{\"from\": 0, \"from\": 1}").problem())
        .isEqualTo("400 malformed");
  }

  private long malformedSoFar() {
    return node.get("/v1/status").json().at("/refused/malformed").asLong();
  }
}
