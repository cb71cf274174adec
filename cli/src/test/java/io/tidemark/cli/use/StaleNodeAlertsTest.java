package io.tidemark.cli.use;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.UnavailableException;
import io.tidemark.query.AlertPosition;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node was cut off, and has missed that a daily view gave way to one with a step of a second. */
@Tag("slow")
@Timeout(180)
class StaleNodeAlertsTest {
  private static final String ALERTS = "/v1/views/v/alerts";
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT key, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' %s))
      GROUP BY key, window_start, window_end HAVING n > 0""";

  private static LocalCluster cluster;
  private static HttpTestClient sound;
  private static HttpTestClient stale;
  private static long formerId;

  /** A span of the new view that is over, and the id at its end. */
  private static long from;

  private static long to;
  private static String endId;

  @BeforeAll
  @Timeout(180)
  static void replaceBehindACut(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(1)).awaitReady();
    sound = new HttpTestClient(cluster.address(0), null);
    stale = new HttpTestClient(cluster.address(2), null);
    SavedEventsFixture.runSql(sound, SQL.formatted("DAY"));
    SharedClusters.await(() -> stale.get("/v1/views").json().has(0));
    try (Stream<String> ids = stale.ids(ALERTS)) {
      formerId = AlertPosition.parse(ids.findFirst().orElseThrow()).view();
    }
    cluster.faults().cut(Set.of(2));
    SharedClusters.await(() -> stale.get("/v1/views").status() == 503);
    SavedEventsFixture.runSql(sound, SQL.formatted("SECOND"));
    from = SharedClusters.now() + 2 * SECOND;
    to = from + 2 * SECOND;
    endId = sound.ids(ALERTS + "?from=" + from + "&to=" + to).reduce((a, b) -> b).orElseThrow();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void itSendsAReaderOfTheNewViewAway() {
    assertThat(stale.get(ALERTS, "Last-Event-ID", endId).status()).isEqualTo(503);
  }

  @Test
  void itGivesNoIdThatLeadsToBeforeTheReadersStart() {
    List<String> ids =
        Stream.concat(
                stale.ids(ALERTS + "?from=" + from), stale.ids(ALERTS, "Last-Event-ID", from + "-"))
            .toList();
    for (String id : ids) {
      assertThat(sound.ids(ALERTS + "?to=" + to, "Last-Event-ID", id))
          .isNotEmpty()
          .allMatch(next -> AlertPosition.parse(next).endMicros() >= from);
    }
  }

  @Test
  void itDoesNotEndASpanInWhichTheNewViewHasWindows() {
    assertThat(stale.get(ALERTS + "?from=" + from + "&to=" + to).body())
        .contains("behind")
        .doesNotContain("event: end");
  }

  @Test
  void itDoesNotCallASpanOverWhoseLastWindowTheNewViewMayShare() {
    String id = AlertPosition.before(to).in(formerId).format();

    assertThat(stale.get(ALERTS + "?to=" + to, "Last-Event-ID", id).body()).contains("behind");
    assertThat(sound.get(ALERTS + "?to=" + to, "Last-Event-ID", endId).status()).isEqualTo(204);
  }

  @Test
  void aNodeThatIsALittleBehindDoesNotReopenAStreamThatHasEnded(@TempDir Path dir)
      throws IOException {
    try (var late = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      var http = new HttpTestClient(late.address(0), null);
      SavedEventsFixture.runSql(http, SQL.formatted("DAY"));
      // To this node, the end that another has given lies ahead.
      long end = SharedClusters.now() / SECOND * SECOND + 4 * SECOND + 1;

      assertThat(http.get(ALERTS + "?to=" + end, "Last-Event-ID", end + "-").status())
          .isEqualTo(204);
    }
  }

  @Test
  void aClientThatIsUnsureGivesNoOlderViewThanThatOfAPosition(@TempDir Path dir)
      throws IOException {
    try (var single = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(List.of(single.address(0))))) {
      SavedEventsFixture.runSql(new HttpTestClient(single.address(0), null), SQL.formatted("DAY"));
      AlertPosition later = AlertPosition.before(to).in(client.view("v").outline().id() + 1);
      single.kill(0);

      assertThatThrownBy(() -> client.view("v", later)).isInstanceOf(UnavailableException.class);
    }
  }
}
