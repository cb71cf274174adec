package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What HTTP says where one version of a view gives way to the next. */
@Tag("slow")
@Timeout(180)
class ViewVersionCallsTest {
  private static final long DAY_SECONDS = 86_400;

  /** So that no day ends during a test. */
  private static final long OFFSET_SECONDS =
      (SharedClusters.now() / Micros.SECOND + DAY_SECONDS / 2) % DAY_SECONDS;

  private static LocalCluster cluster;
  private static HttpTestClient node;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
    node = new HttpTestClient(cluster.address(0), null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aNewThresholdIsListedWithItsOwnFirstWindow() {
    define("listed", 1, "n", 1);
    long firstEnd = listed("listed").get("first_window_end").asLong();
    assertThat(versionAt("listed", firstEnd)).isEqualTo(1);
    define("listed", 1, "n", 2);

    long secondEnd = listed("listed").get("first_window_end").asLong();
    assertThat(versionAt("listed", secondEnd)).isEqualTo(2);
    assertThat(versionAt("listed", secondEnd - Micros.SECOND)).isEqualTo(1);
  }

  @Test
  void aDayThatGivesWayToASecondIsGradedUpToThereAndCanBeRead() {
    define("cut", DAY_SECONDS, "n", 0);
    pay("cut");
    define("cut", 1, "m", 0);
    long since = listed("cut").get("since").asLong();

    List<HttpTestClient.SentEvent> alerts = node.firstEvents(2, "/v1/views/cut/alerts?from=0");
    assertThat(alerts)
        .map(alert -> alert.data().get("version") + " " + alert.data().get("grade").asText())
        .containsExactly("1 certain", "2 none");
    assertThat(node.get("/v1/views/cut/keys/cut?wait=60s&window_end=" + since).json())
        .isEqualTo(alerts.get(0).data());
  }

  @Test
  void untilANewVersionHasAFinalAPlainReadGivesTheOldOnesWithItsOwnWindow() {
    define("plain", 1, "n", 0);
    pay("plain");
    JsonNode raised = node.firstEvents(1, "/v1/views/plain/alerts?from=0").get(0).data();
    define("plain", DAY_SECONDS, "m", 0);
    long since = listed("plain").get("since").asLong();
    JsonNode last = node.get("/v1/views/plain/keys/plain?wait=60s&window_end=" + since).json();

    assertThat(last.get("values")).isEqualTo(raised.get("values"));
    SharedClusters.await(() -> node.get("/v1/views/plain/keys/plain").json().equals(last));
  }

  @Test
  void aStreamWhoseSpanEndsWithinTheOpenStepBeginsWithItsPosition() {
    define("spanned", DAY_SECONDS, "n", 0);
    long to = SharedClusters.now() + 3_600 * Micros.SECOND;

    try (Stream<String> ids = node.ids("/v1/views/spanned/alerts?to=" + to)) {
      assertThat(Long.parseLong(ids.findFirst().orElseThrow().split("-", -1)[0]))
          .isLessThanOrEqualTo(SharedClusters.now());
    }
  }

  /** Its windows are a day long. */
  private static void define(String name, long stepSeconds, String value, int most) {
    SavedEventsFixture.runSql(
        node,
        """
        CREATE OR REPLACE VIEW %s AS SELECT key, COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time),
          INTERVAL '%d' SECOND, INTERVAL '1' DAY, INTERVAL '%d' SECOND))
        WHERE key = '%1$s' GROUP BY key, window_start, window_end HAVING COUNT(*) > %d"""
            .formatted(name, value, stepSeconds, OFFSET_SECONDS % stepSeconds, most));
  }

  private static void pay(String key) {
    long start = SavedEventsFixture.holdFreshWindow(node, key);
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, key, "a1", start, 100, 104).put("amount", 7);
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/" + key, "");
    SharedClusters.await(() -> SharedClusters.now() > start + Micros.SECOND);
  }

  private static JsonNode listed(String name) {
    return node.get("/v1/views")
        .json()
        .valueStream()
        .filter(view -> view.get("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static int versionAt(String name, long endMicros) {
    return node.get("/v1/views/%s/keys/m?wait=60s&window_end=%d".formatted(name, endMicros))
        .json()
        .get("version")
        .asInt();
  }
}
