package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Events with their own stamps, so that their results are known beforehand. They are saved once,
 * under a hold, and every key has the same ones.
 */
public final class SavedEventsFixture {
  public static final String MARKUP = "<img src=x onerror=\"document.title='owned'\">";
  public static final List<String> KEYS =
      List.of(
          "m42",
          "a/b",
          "a+b c",
          "100%",
          "%2F",
          ".",
          "..",
          " edge ",
          "?&=#;\\",
          "pairs",
          MARKUP,
          "Caf\u00e9 \ud83d\ude00",
          "\uff21".repeat(85) + "w");

  /** What each key's final is, in the story's window. */
  public static final JsonNode TOTALS =
      HttpTestClient.parse(
          """
          {"status": "final", "count": 2, "sum": 4700, "sum_low": 1200, "sum_high": 4700, "signals": 3}
          """);

  private static final Map<String, Long> WINDOW_BY_ADDRESS = new HashMap<>();

  private SavedEventsFixture() {}

  public static synchronized long window() {
    String address = SharedClusters.plain().address(0);
    return WINDOW_BY_ADDRESS.computeIfAbsent(address, unused -> tell(SharedClusters.node(0)));
  }

  public static String path(String key) {
    return "/v1/windows/" + window() + "/keys/" + HttpTestClient.encode(key);
  }

  /** Places a hold at the start of a window that has no events yet, and waits until it is past. */
  public static long holdFreshWindow(HttpTestClient node, String hold) {
    while (true) {
      long start = (SharedClusters.now() / Micros.SECOND + 2) * Micros.SECOND;
      var held =
          SharedClusters.nodeBehind(node)
              .call("PUT", "/v1/holds/" + hold, "{\"from\": " + start + "}");
      if (held.status() == 200) {
        SharedClusters.await(() -> SharedClusters.now() > start + Micros.SECOND);
        return start;
      }
      // On a busy machine the frontier may get there first, or the node lose its lane for a moment.
      if (SharedClusters.now() < start || held.status() != 409) {
        assertThat(held.problem()).isEqualTo("503 unavailable");
      } else {
        assertThat(held.problem()).isEqualTo("409 frontier-passed");
      }
      SharedClusters.await(() -> node.get("/readyz").status() == 200);
    }
  }

  /** Sends again what a busy machine refused or left open, as any producer would. */
  public static void save(HttpTestClient node, ArrayNode events, String... headers) {
    SharedClusters.await(
        () -> {
          HttpTestClient.Response response = node.post("/v1/events", events, headers);
          assertThat(response.json().findValuesAsText("code"))
              .isSubsetOf("clock-untrusted", "overloaded", "unavailable");
          return response.status() == 200;
        });
  }

  /** Asks again under the same key after a 503, as that answer says to. */
  public static void runSql(HttpTestClient node, String statements) {
    runSql(node, statements, UUID.randomUUID().toString());
  }

  public static void runSql(HttpTestClient node, String statements, String key) {
    SharedClusters.await(
        () -> {
          var response = node.post("/v1/sql", statements, "Idempotency-Key", key);
          assertThat(response.status()).as(response::body).isIn(200, 503);
          return response.status() == 200;
        });
  }

  public static ObjectNode add(
      ArrayNode events, String key, String id, long window, int fromMs, int toMs) {
    return events
        .addObject()
        .put("id", id)
        .put("key", key)
        .put("kind", id.startsWith("a") ? "authorization" : "signal")
        .put("earliest", window + fromMs * Micros.MILLI)
        .put("latest", window + toMs * Micros.MILLI);
  }

  private static long tell(HttpTestClient node) {
    long start = holdFreshWindow(node, "story");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (String key : KEYS) {
      add(events, key, "a/1", start, 100, 104).put("amount", 1200).put("device", "phone");
      add(events, key, "a2", start, 700, 1100).put("amount", 3500);
      add(events, key, "s-certain", start, 102, 106);
      add(events, key, "s-likely", start, 60, 150);
      add(events, key, "s-possible", start, 110, 200);
    }
    save(node, events);
    assertThat(SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/story", "").status())
        .isEqualTo(204);
    node.get("/v1/windows/" + (start + Micros.SECOND) + "?wait=100s");
    return start;
  }

  /** The end of a replaced view's last window, and the step of both views. */
  public record Switch(long endMicros, long stepMicros) {}

  /**
   * Replaces a view within a step, and then saves the amounts 1 to 3 in that step. The view with
   * the column {@code former} takes 2 and 3, and that with {@code latter} 1 and 2.
   */
  public static Switch replaceViewWithinAStep(
      HttpTestClient node, String name, Consumer<Switch> between) {
    String sql =
        """
        CREATE OR REPLACE VIEW %s AS SELECT amount, COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '1' DAY))
        WHERE key = '%s' AND amount <> %d GROUP BY amount, window_start, window_end HAVING COUNT(*) > 0""";
    for (int seconds = 6; ; seconds *= 2) {
      long step = seconds * Micros.SECOND;
      runSql(node, "DROP VIEW IF EXISTS " + name);
      runSql(node, sql.formatted(name, "former", seconds, name, 1));
      long end = (SharedClusters.now() / step + 2) * step;
      between.accept(new Switch(end, step));
      SharedClusters.await(() -> SharedClusters.now() > end - step);
      runSql(node, sql.formatted(name, "latter", seconds, name, 3));
      long start = holdFreshWindow(node, name);
      ArrayNode events = HttpTestClient.JSON.createArrayNode();
      for (int amount = 1; amount <= 3; amount++) {
        add(events, name, "a" + amount, start, 100, 104).put("amount", amount);
      }
      if (start < end) {
        save(node, events);
      }
      SharedClusters.nodeBehind(node).call("DELETE", "/v1/holds/" + name, "");
      // On a busy machine the step may have been too short for all that.
      if (start < end) {
        return new Switch(end, step);
      }
    }
  }
}
