package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.Frame;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class OldViewReadersTest {
  @Test
  void oneThatKnowsNoVersionsIsToldToUpgrade(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(1).secure(true);
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady()) {
      assertThat(alerts(cluster, 3))
          .isInstanceOf(Answer.Invalid.class)
          .asString()
          .contains("Upgrade");
      assertThat(alerts(cluster, Frame.VERSION)).asString().doesNotContain("Upgrade");
    }
  }

  @Test
  void oneThatKnowsNoBooleansIsToldToUpgradeOnceThereIsSuchAField(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      SavedEventsFixture.runSql(
          new HttpTestClient(cluster.address(0), null), "ALTER TABLE events ADD vpn BOOLEAN");

      try (RawClient client = new RawClient(cluster)) {
        client.write(Frame.HELLO, 0, new WireWriter().varint(3).optional(null));
        assertThat(client.readError(0)).contains("UNSUPPORTED_VERSION", "BOOLEAN", "Upgrade");
      }
    }
  }

  @Test
  void oneThatWouldSkipAWindowThatIsCutShortIsToldToUpgrade(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      var node = new HttpTestClient(cluster.address(0), null);
      long farEdgeSeconds = (SharedClusters.now() / Micros.SECOND + 1_800) % 3_600;
      String sql =
          """
          CREATE OR REPLACE VIEW v AS SELECT COUNT(*) AS %s
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))
          GROUP BY key, window_start, window_end HAVING COUNT(*) > 0""";
      SavedEventsFixture.runSql(node, sql.formatted("a", 3_600, farEdgeSeconds));
      SavedEventsFixture.runSql(node, sql.formatted("b", 3_600, farEdgeSeconds));
      long view;
      try (Stream<String> ids = node.ids("/v1/views/v/alerts?from=0")) {
        view = AlertPosition.parse(ids.findFirst().orElseThrow()).view();
      }
      assertThat(alerts(cluster, 4, null, view)).asString().doesNotContain("Upgrade");

      SavedEventsFixture.runSql(node, sql.formatted("c", 1, 0));
      assertThat(alerts(cluster, 4, null, view)).asString().contains("Upgrade");
      assertThat(alerts(cluster, Frame.VERSION, null, view)).asString().doesNotContain("Upgrade");
    }
  }

  @Test
  void oneReadsTheClosingAlertsOfAVersionThatHadNoWindow(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      var node = new HttpTestClient(cluster.address(0), null);
      String sql =
          """
          CREATE OR REPLACE VIEW v AS SELECT COUNT(*) AS %s
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))
          GROUP BY key, window_start, window_end HAVING COUNT(*) > 0""";
      long farEdgeSeconds = (SharedClusters.now() / Micros.SECOND + 1_800) % 3_600;
      SavedEventsFixture.runSql(node, sql.formatted("a", 1, 0));
      SavedEventsFixture.runSql(node, sql.formatted("b", 3_600, farEdgeSeconds));
      long view;
      String later = "/v1/views/v/alerts?from=" + (SharedClusters.now() + 60 * Micros.SECOND);
      try (Stream<String> ids = node.ids(later)) {
        view = AlertPosition.parse(ids.findFirst().orElseThrow()).view();
      }
      SavedEventsFixture.runSql(node, "DROP VIEW v");

      assertThat(alerts(cluster, 4, null, view)).asString().doesNotContain("closing alerts");
    }
  }

  private static Answer alerts(LocalCluster cluster, long version) throws IOException {
    return alerts(cluster, version, new Credentials(cluster.dir()).token(Permission.READ), 1);
  }

  private static Answer alerts(
      LocalCluster cluster, long version, @Nullable String token, long view) throws IOException {
    try (RawClient client = new RawClient(cluster)) {
      client.write(Frame.HELLO, 0, new WireWriter().varint(version).optional(token));
      client.read(Frame.WELCOME, 0);
      Query query = new Query.Alerts(0, view, AlertPosition.before(0));
      client.write(Frame.ASK, 1, QueryCodec.write(new WireWriter().varint(0).varint(0), query));
      return AnswerCodec.read(client.read(Frame.ANSWER, 1));
    }
  }
}
