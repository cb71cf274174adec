package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.server.http.ingest.FileProgress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FileTableTest {
  private static final byte[] EMPTY =
      "{\"now\": 7, \"losses\": 0, \"token\": \"till\", \"entries\": []}".getBytes(UTF_8);

  private final List<HttpServer> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.stop(0));
  }

  /** Events go on at another node within moments, and rows wait only 3 s for the table. */
  @Test
  @Tag("slow")
  void aNodeThatIsCutOffIsPassedOverBeforeItGivesUp() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    String cutOff = start(call -> calls.add("unanswered " + call.getRequestURI().getQuery()));
    String sound =
        start(
            call -> {
              calls.add(call.getRequestMethod());
              call.sendResponseHeaders(200, EMPTY.length);
              call.getResponseBody().write(EMPTY);
              call.close();
            });
    var http = new NodeHttp(new ClusterAccess(List.of(cutOff), null, null));
    PrefixClaim.Table table =
        new FileTable.OverHttp(http.withMembers(List.of(cutOff, sound))).ofPrefix("p-");

    long beganNanos = System.nanoTime();
    assertThat(table.read().nowMicros()).isEqualTo(7);
    assertThat(table.add(new FileProgress(1, 1, 0, 0, 0, 0, 0, 0)).nowMicros()).isEqualTo(7);

    assertThat(System.nanoTime() - beganNanos)
        .as("less than a silent node is waited for")
        .isLessThan(8_000_000_000L);
    assertThat(calls).containsExactlyInAnyOrder("unanswered prefix=true", "GET", "POST");
  }

  private String start(HttpHandler handler) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", handler);
    node.start();
    nodes.add(node);
    return "http://127.0.0.1:" + node.getAddress().getPort();
  }
}
