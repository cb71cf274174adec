package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@OnCluster
class ReadTest {
  private final HttpTestClient node = SharedClusters.node(3);

  @Test
  void everyNodeGivesTheSameFinalForAnyPrintableKey() {
    for (int number = 0; number < SharedClusters.NODES; number++) {
      HttpTestClient asked = SharedClusters.node(number);
      for (String key : SavedEventsFixture.KEYS) {
        JsonNode result = asked.get(SavedEventsFixture.path(key) + "?wait=100s").json();
        assertThat(result.get("key").asText()).isEqualTo(key);
        assertThat(result.get("totals")).isEqualTo(SavedEventsFixture.TOTALS);
        assertThat(counts(result.get("pairs"))).isEqualTo("final 1 2 3");
      }
    }
    assertThat(
            node.get(SavedEventsFixture.path("a+b c").replace("%2B", "+"))
                .json()
                .get("key")
                .asText())
        .isEqualTo("a+b c");
  }

  @Test
  void aListOfEventsGoesOnAtAnyNode() {
    String path = SavedEventsFixture.path("m42") + "/events?wait=100s&limit=2&cursor=";
    List<List<String>> pages = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = SharedClusters.node(pages.size()).get(path + cursor).json();
      pages.add(page.findValuesAsText("id"));
      cursor = page.get("next").textValue();
    }

    assertThat(pages)
        .containsExactly(
            List.of("s-likely", "a/1"), List.of("s-certain", "s-possible"), List.of("a2"));
    String ofPairs =
        node.get(SavedEventsFixture.path("m42") + "/pairs?limit=1").json().get("next").asText();
    assertThat(node.get(path + ofPairs).problem()).startsWith("400 malformed");
  }

  @Test
  void onlyProvisionalAnswersSayHowFarTheyAreComplete() {
    long past = SavedEventsFixture.window();
    long future = past + 3_600 * Micros.SECOND;
    for (String rest : List.of("/keys/m42", "/keys/m42/pairs", "/keys/m42/events")) {
      assertThat(node.get("/v1/windows/" + future + rest).json().path("complete_before").asLong())
          .isBetween(past, SharedClusters.now());
      assertThat(node.get("/v1/windows/" + past + rest + "?wait=100s").body())
          .contains("final")
          .doesNotContain("complete_before");
    }
    assertThat(Long.parseLong(node.get("/v1/windows/" + future).header("Tidemark-Complete-Before")))
        .isBetween(past, SharedClusters.now());
  }

  @Test
  void aNullMemberOfABodyIsAbsentUnlessItIsUnknown() {
    String path = "/v1/faults/clock";
    assertThat(node.call("POST", path, "{\"reset\": true, \"jump_ms\": null}").status())
        .isEqualTo(204);
    assertThat(node.call("POST", path, "{\"reset\": true, \"jump\": null}").status())
        .isEqualTo(400);
  }

  @Test
  void aTimeInAnotherUnitIsRefusedByName() {
    for (String start :
        List.of("/v1/keys/m42/events/a2?sent=", "/v1/results?from=", "/v1/results?from=0&to=")) {
      assertThat(node.get(start + "1799070000").body()).contains("malformed", "looks like seconds");
      assertThat(node.get(start + "1799070000000").body()).contains("looks like milliseconds");
    }
    assertThat(
            SharedClusters.nodeBehind(node)
                .call("PUT", "/v1/holds/unit", "{\"from\": 1799070000}")
                .body())
        .contains("looks like seconds");
  }

  @Test
  void onlyOwnersAnswerLocally() {
    List<String> answers = new ArrayList<>();
    for (int number = 0; number < SharedClusters.NODES; number++) {
      var response =
          SharedClusters.node(number).get(SavedEventsFixture.path("m42") + "?local=true&wait=100s");
      boolean own =
          response
              .json()
              .path("computed_by")
              .asText()
              .equals(SharedClusters.plain().cluster().name(number));
      answers.add(own ? "own" : response.problem());
    }
    assertThat(answers).containsExactlyInAnyOrder("own", "own", "own", "421 not-an-owner");
  }

  @Test
  void aWindowListsEveryKeyThatTouchesIt() {
    long next = SavedEventsFixture.window() + Micros.SECOND;

    List<JsonNode> results = node.get("/v1/windows/" + next + "?wait=100s").lines();

    assertThat(results.stream().filter(result -> result.at("/totals/sum_high").asLong() == 3500))
        .map(result -> result.get("key").asText())
        .containsExactlyInAnyOrderElementsOf(SavedEventsFixture.KEYS);
  }

  @Test
  void anIdleKeyHasZerosAndTheFutureIsProvisional() {
    long future = SavedEventsFixture.window() + 3_600 * Micros.SECOND;

    assertThat(counts(node.get(SavedEventsFixture.path("idle") + "?wait=100s").json().get("pairs")))
        .isEqualTo("final 0 0 0");
    assertThat(node.get("/v1/windows/" + future + "/keys/m42").json().findValuesAsText("status"))
        .containsExactly("provisional", "provisional");
  }

  @Test
  void aWindowFromBeforeTheClusterIsNotFound() {
    long secondsForMicros =
        SavedEventsFixture.window() / Micros.SECOND / Micros.SECOND * Micros.SECOND;
    for (String rest : List.of("", "/keys/m42", "/keys/m42/pairs", "/keys/m42/events")) {
      assertThat(node.get("/v1/windows/" + secondsForMicros + rest).problem())
          .isEqualTo("404 not-found");
    }
  }

  @Test
  void pairsComeInPagesAndByGrade() {
    String path = SavedEventsFixture.path("a/b") + "/pairs";
    List<String> signals = new ArrayList<>();
    String cursor = "";
    while (cursor != null) {
      JsonNode page =
          node.get(path + "?grade=&limit=1&cursor=" + HttpTestClient.encode(cursor)).json();
      signals.addAll(page.findValuesAsText("signal"));
      cursor = page.get("next").textValue();
    }

    assertThat(signals).containsExactly("s-likely", "s-certain", "s-possible");
    assertThat(node.get(path + "?grade=likely").json().findValuesAsText("grade"))
        .containsExactly("likely", "certain");
    assertThat(node.get(path + "?authorization=a2").json().get("pairs")).isEmpty();
  }

  @Test
  void unpairedAuthorizationsAndTheEventsOfPairsAreListed() {
    String path = SavedEventsFixture.path("a/b") + "/pairs?wait=100s&";
    JsonNode events = node.get(SavedEventsFixture.path("a/b") + "/events").json().get("events");

    assertThat(node.get(path + "unpaired=possible").json().get("pairs"))
        .hasToString("[{\"authorization\":\"a2\",\"signal\":null,\"grade\":\"certain\"}]");
    assertThat(
            node.get(path + "unpaired=certain&events=true")
                .json()
                .at("/pairs/0/authorization_event"))
        .isEqualTo(events.get(4));
    JsonNode pair = node.get(path + "grade=certain&events=true").json().at("/pairs/0");
    assertThat(pair.get("authorization_event")).isEqualTo(events.get(1));
    assertThat(pair.get("signal_event")).isEqualTo(events.get(2));
    for (String bad : List.of("unpaired=true", "unpaired=likely&grade=likely", "events=all")) {
      assertThat(node.get(path + bad).problem()).isEqualTo("400 malformed");
    }
  }

  @Test
  void anEventIsFoundByKeyKindAndId() {
    String path = "/v1/keys/a%2Fb/events/";
    String sent = "?sent=" + SavedEventsFixture.window();

    JsonNode found = node.get(path + "a%2F1" + sent + "&wait=100s").json();

    assertThat(found.get("earliest").asLong()).isEqualTo(SavedEventsFixture.window() + 100_000);
    assertThat(found.get("window").asLong()).isEqualTo(SavedEventsFixture.window());
    assertThat(counts(found.get("pairs"))).isEqualTo("final 1 2 3");
    assertThat(node.get(path + "s-likely" + sent + "&kind=signal").json().fieldNames())
        .toIterable()
        .containsExactly("id", "key", "kind", "earliest", "latest", "window", "status");
    assertThat(node.get(path + "s-likely" + sent).problem()).isEqualTo("404 not-found");
  }

  @Test
  void aLookUpWithoutSentSaysHowFarBackItLooked() {
    AtomicReference<HttpTestClient.Response> last = new AtomicReference<>();
    // On a busy machine no owner may be up to date for a moment, which gives 503.
    SharedClusters.await(
        () -> last.updateAndGet(old -> node.get("/v1/keys/m42/events/never")).status() != 503);
    JsonNode problem = last.get().json();

    assertThat(problem.get("looked_from").asLong()).isLessThan(SharedClusters.now());
    assertThat(problem.get("detail").asText())
        .contains(problem.get("looked_from").asText(), "Older events were not searched");
  }

  @Test
  void aLookUpSaysWhetherACopyCanStillBeSaved() {
    JsonNode soFar = denialOfOneSentAt(SharedClusters.now() + 3_600 * Micros.SECOND);
    JsonNode forGood = denialOfOneSentAt(SharedClusters.now() - 3_600 * Micros.SECOND);

    assertThat(soFar.path("final").toString()).isEqualTo("false");
    assertThat(soFar.path("retry").toString()).isEqualTo("true");
    assertThat(forGood.path("final").toString()).isEqualTo("true");
    assertThat(forGood.path("retry").toString()).isEqualTo("false");
  }

  private JsonNode denialOfOneSentAt(long sent) {
    AtomicReference<HttpTestClient.Response> last = new AtomicReference<>();
    SharedClusters.await(
        () ->
            last.updateAndGet(old -> node.get("/v1/keys/m42/events/never?sent=" + sent)).status()
                != 503);
    assertThat(last.get().problem()).isEqualTo("404 not-found");
    return last.get().json();
  }

  @Test
  void aListOfEventsSaysWhetherItIsFinal() {
    long future = SavedEventsFixture.window() + 3_600 * Micros.SECOND;

    assertThat(
            node.get(SavedEventsFixture.path("m42") + "/events?wait=100s")
                .json()
                .path("status")
                .asText())
        .isEqualTo("final");
    assertThat(
            node.get("/v1/windows/" + future + "/keys/m42/events").json().path("status").asText())
        .isEqualTo("provisional");
  }

  @Test
  void aBadParameterIsAProblem() {
    String result = SavedEventsFixture.path("m42");
    for (String path :
        List.of(
            "/v1/windows/" + (SavedEventsFixture.window() + 1),
            "/v1/windows/soon/keys/m42",
            "/v1/windows/9223372036854000000/keys/m42",
            SavedEventsFixture.path("k".repeat(257)),
            result + "?wait=5",
            result + "?wait=1s&wait=2s",
            result + "?local=perhaps",
            result + "/pairs?grade=sure",
            result + "/pairs?limit=0",
            result + "/pairs?cursor=forged",
            "/v1/keys/m42/events/a2?kind=refund",
            "/v1/results?from=today")) {
      assertThat(node.get(path).problem()).as(path).isEqualTo("400 malformed");
    }
  }

  private static String counts(JsonNode pairs) {
    return Stream.of("status", "certain", "likely", "possible")
        .map(field -> pairs.get(field).asText())
        .collect(Collectors.joining(" "));
  }
}
