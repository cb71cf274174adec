package io.tidemark.server.http;

import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls to a node whose clock is wrong, or that is stopping. */
@Tag("slow")
@Timeout(180)
class TroubledNodeTest {
  @TempDir Path dir;

  @Test
  void aViewBeginsAfterItsStatementThoughTheNodesClockIsWrongAndTheFrontierIsBehind() {
    var spec = new LocalSpec(dir).nodes(3).perProcess(2).alone(Set.of(0));
    try (var cluster = LocalCluster.start(spec.settings(Map.of("grace", "8s"))).awaitReady()) {
      var node = new HttpTestClient(cluster.addresses().get(0), null);
      cluster.faults().jumpClock(0, 3_600_000);
      SharedClusters.await(() -> !node.get("/v1/status").json().at("/clock/trusted").asBoolean());
      long sentMicros = SharedClusters.now();

      SavedEventsFixture.runSql(
          node,
          "CREATE VIEW v AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY key, window_start, window_end");

      SharedClusters.await(() -> node.get("/v1/views").status() == 200);
      assertThat(node.get("/v1/views").json().at("/0/since").asLong())
          .isGreaterThan(sentMicros - SECOND);
    }
  }

  @Test
  void aHeadRequestIsSentAwayLikeAnyOtherRead() throws Exception {
    try (var cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        Socket socket = new HttpTestClient(cluster.addresses().get(0), null).connect()) {
      long far = (SharedClusters.now() / SECOND + 3_600) * SECOND;
      String rest = " HTTP/1.1\r\nHost: localhost\r\n\r\n";
      String requests = "HEAD /healthz" + rest + "HEAD /v1/windows/" + far + "?wait=100s" + rest;
      socket.getOutputStream().write(requests.getBytes(US_ASCII));
      var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      assertThat(replies.readLine()).contains(" 200 ");

      cluster.terminate(0);

      assertThat(replies.lines()).anyMatch(line -> line.startsWith("HTTP/1.1 503"));
    }
  }
}
