package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.server.http.HttpTestClient.SentEvent;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
class ResultStreamTest {
  /** Every key touches two windows. */
  private static final int FINALS = 2 * SavedEventsFixture.KEYS.size();

  private static final int MORE_THAN_BUFFERS_HOLD = 40_000;

  private final String path =
      "/v1/results?from=0"
          + SavedEventsFixture.KEYS.stream()
              .map(key -> "&key=" + HttpTestClient.encode(key))
              .collect(Collectors.joining());

  @Test
  void aSubscriberCanMoveAfterEveryEventAndMissOrRepeatNothing() {
    long window = SavedEventsFixture.window();
    List<SentEvent> unbroken = SharedClusters.node(0).firstEvents(FINALS, path);
    List<HttpTestClient> nodes =
        IntStream.range(0, SharedClusters.NODES).mapToObj(SharedClusters::node).toList();

    List<String> moving = new ArrayList<>(List.of(unbroken.get(0).id()));
    while (moving.size() < FINALS) {
      HttpTestClient next = nodes.get(moving.size() % nodes.size());
      String last = moving.get(moving.size() - 1);
      moving.add(next.firstEvents(1, path, "Last-Event-ID", last).get(0).id());
    }

    assertThat(unbroken).map(SentEvent::id).doesNotHaveDuplicates().isEqualTo(moving);
    assertThat(unbroken.subList(0, SavedEventsFixture.KEYS.size()))
        .allMatch(event -> event.data().get("window").asLong() == window)
        .allMatch(event -> event.data().get("totals").equals(SavedEventsFixture.TOTALS));
  }

  @Test
  void aStreamWithAnEndSaysWhenItHasSentAllAndIsNotResumedAfterThat() {
    HttpTestClient node = SharedClusters.node(0);
    long second = SavedEventsFixture.window() + Micros.SECOND;

    String one = node.get(path + "&to=" + second).body();
    String both = node.get(path + "&provisional=true&to=" + (second + 1)).body();

    assertThat(one).endsWith("id: " + second + "-\nevent: end\ndata:{}\n\n");
    assertThat(one.lines()).filteredOn(line -> line.startsWith("data: ")).hasSize(FINALS / 2);
    assertThat(both.lines()).filteredOn(line -> line.matches("id: \\d+-.+")).hasSize(FINALS);
    assertThat(node.get(path + "&to=" + second, "Last-Event-ID", second + "-").status())
        .isEqualTo(204);
    assertThat(node.get("/v1/results?from=" + second + "&to=" + (second - 1)).problem())
        .startsWith("400 malformed");
  }

  @Test
  void aResumedStreamGivesItsIdAgainBeforeAnEventWithoutOne() {
    long yesterday = SavedEventsFixture.window() - 86_400 * Micros.SECOND;
    String id = yesterday + "-6d";

    String events =
        SharedClusters.node(0)
            .get("/v1/results?to=" + (yesterday + Micros.SECOND), "Last-Event-ID", id)
            .body();

    assertThat(events)
        .startsWith("id: " + id + "\nevent: position\ndata:{}\n\n")
        .contains("event: problem");
  }

  @Test
  void everyEventHasDataAndASpanBeforeTheClustersStartHasNoEnd() {
    HttpTestClient node = SharedClusters.node(0);
    long window = SavedEventsFixture.window();
    long yesterday = window - 86_400 * Micros.SECOND;

    String quiet = "/v1/results?key=quiet&from=%d&to=%d";
    String[] events =
        node.get(quiet.formatted(window, SharedClusters.now() + 2 * Micros.SECOND))
            .body()
            .split("\n\n", -1);

    assertThat(events)
        .filteredOn(event -> event.startsWith("id: "))
        .anyMatch(event -> event.contains("event: position"))
        .allMatch(event -> event.endsWith("\ndata:{}"));
    assertThat(node.get(quiet.formatted(yesterday, yesterday + Micros.SECOND)).body())
        .contains("event: problem", "not-found")
        .doesNotContain("event: end");
  }

  @Test
  void aProvisionalSubscriberSeesEachStageInTurnAndOnlyTheLastHasAnId() {
    HttpTestClient node = SharedClusters.node(0);
    long window = SavedEventsFixture.holdFreshWindow(node, "stages");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, "stages", "a1", window, 800, 1100).put("amount", 5);
    SavedEventsFixture.add(events, "stages", "s1", window, 900, 910);

    try (Stream<SentEvent> stream =
        SharedClusters.node(3).events("/v1/results?key=stages&provisional=true")) {
      Iterator<String> seen =
          stream
              .filter(event -> event.data().get("window").asLong() == window)
              .map(ResultStreamTest::describe)
              .distinct()
              .iterator();
      SavedEventsFixture.save(node, events);
      assertThat(seen.next()).isEqualTo("[provisional, provisional] 1 pair, no id");

      // The window has ended, but a signal could still pair with a1.
      node.call("PUT", "/v1/holds/stages", "{\"from\": " + (window + Micros.SECOND) + "}");
      assertThat(seen.next()).isEqualTo("[final, provisional] 1 pair, no id");

      node.call("DELETE", "/v1/holds/stages", "");
      assertThat(seen.next()).isEqualTo("[final, final] 1 pair, an id");
    }
  }

  @Test
  @Tag("slow")
  void aStuckSubscriberHoldsUpNobodyAndMissesNothing() {
    HttpTestClient node = SharedClusters.node(1);
    String everything = "/v1/results?from=" + (SharedClusters.now() - Micros.SECOND);
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int i = 0; i < MORE_THAN_BUFFERS_HOLD; i++) {
      events
          .addObject()
          .put("id", "s")
          .put("key", "stuck-" + i)
          .put("kind", "signal")
          .put("sent", SharedClusters.now());
    }

    try (Stream<SentEvent> stuck = node.events(everything)) {
      SavedEventsFixture.save(node, events);
      try (Stream<SentEvent> lively = SharedClusters.node(1).events(everything)) {
        List<String> seen = keysWithSignals(lively);

        assertThat(seen).hasSize(events.size()).doesNotHaveDuplicates();
        assertThat(keysWithSignals(stuck)).isEqualTo(seen);
      }
    }
  }

  private static List<String> keysWithSignals(Stream<SentEvent> events) {
    return events
        .filter(event -> event.data().at("/totals/signals").asInt() > 0)
        .map(event -> event.data().get("key").asText())
        .filter(key -> key.startsWith("stuck-"))
        .limit(MORE_THAN_BUFFERS_HOLD)
        .toList();
  }

  @Test
  void aQuietStreamSaysHowFarItHasComeAndAnyNodeGoesOnFromThere() {
    long window = SavedEventsFixture.window();
    String place;
    try (Stream<String> ids = SharedClusters.node(0).ids("/v1/results?key=never-used")) {
      place = ids.filter(id -> windowOf(id) > window).findFirst().orElseThrow();
    }
    try (Stream<String> ids =
        SharedClusters.node(1).ids("/v1/results?key=never-used", "Last-Event-ID", place)) {
      List<String> first = ids.limit(2).toList();
      assertThat(first.get(0)).isEqualTo(place);
      assertThat(windowOf(first.get(1))).isGreaterThan(windowOf(place));
    }

    assertThat(SharedClusters.node(2).firstEvents(FINALS, path, "Last-Event-ID", window + "-"))
        .map(SentEvent::id)
        .isEqualTo(
            SharedClusters.node(0).firstEvents(FINALS, path).stream().map(SentEvent::id).toList());
  }

  private static long windowOf(String id) {
    return Long.parseLong(id.substring(0, id.lastIndexOf('-')));
  }

  @Test
  void aForeignIdIsAProblem() {
    assertThat(SharedClusters.node(0).get(path, "Last-Event-ID", "17").problem())
        .isEqualTo("400 malformed");
  }

  private static String describe(SentEvent event) {
    return "%s %s pair, %s id"
        .formatted(
            event.data().findValuesAsText("status"),
            event.data().at("/pairs/possible"),
            event.id() == null ? "no" : "an");
  }
}
