package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.Main;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code tail}, against a server on which the test plays the nodes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TailCommandTest {
  private static final String FULL = "{\"detail\": \"Too many streams.\"}";
  private static final String FIRST = "id: 1000000-6d\ndata: {\"window\":1000000}\n\n";
  private static final String SECOND = "id: 9000000-6d\ndata: {\"window\":9000000}\n\n";

  private final List<String> resumedFrom = new CopyOnWriteArrayList<>();

  @Test
  void itGoesOnFromAPlaceThatCameWithoutAFinalButNotFromOneThatWasCutShort() throws IOException {
    assertThat(tail(FIRST + "id: 8000000-\n\n: still here\n\nid: 90", SECOND)).isZero();
    assertThat(resumedFrom).last().isEqualTo("8000000-");
  }

  @Test
  void aNodeWithoutRoomDoesNotEndIt() throws IOException {
    assertThat(tail(FIRST, FULL, SECOND)).isZero();
  }

  /** As from an unset variable in a script. A node takes an empty parameter for none. */
  @Test
  void anEmptyKeyDoesNotMeanAllKeys() throws IOException {
    HttpServer node = node(FIRST + SECOND);
    try {
      assertThat(run("--url=127.0.0.1:" + node.getAddress().getPort(), "")).isEqualTo(1);
      assertThat(resumedFrom).isEmpty();
    } finally {
      node.stop(0);
    }
  }

  @Test
  void itFindsTheNodesThatHaveReplacedAllThoseInItsFolder(@TempDir Path dir) throws IOException {
    HttpServer successor = node(SECOND);
    HttpServer founder = node(FIRST);
    founder.removeContext("/v1/status");
    founder.createContext(
        "/v1/status",
        call -> {
          describe(dir, successor);
          reply(call, "{\"frontier\": 0}");
        });
    describe(dir, founder);
    try {
      assertThat(run("--dir=" + dir)).isZero();
    } finally {
      founder.stop(0);
      successor.stop(0);
    }
  }

  @Test
  void withOneAddressItGoesOnAtAnotherMember() throws IOException {
    HttpServer other = node(SECOND);
    HttpServer named = node(FIRST);
    String members = "{\"nodes\": [{\"http\": \"http://127.0.0.1:%d\"}]}";
    named.createContext(
        "/v1/members", call -> reply(call, members.formatted(other.getAddress().getPort())));
    try {
      assertThat(run("--url=127.0.0.1:" + named.getAddress().getPort())).isZero();
      assertThat(resumedFrom).last().isEqualTo("1000000-6d");
    } finally {
      named.stop(0);
      other.stop(0);
    }
  }

  private int tail(String... streams) throws IOException {
    HttpServer node = node(streams);
    try {
      return run("--url=127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }

  private static int run(String... arguments) {
    var all = Stream.concat(Stream.of("tail", "--json", "--count=2"), Stream.of(arguments));
    return Main.commandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(new StringWriter()))
        .execute(all.toArray(String[]::new));
  }

  /** After its last stream, it hangs up on every call for another. */
  private HttpServer node(String... streams) throws IOException {
    Iterator<String> next = List.of(streams).iterator();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/status", call -> reply(call, "{\"frontier\": 0}"));
    node.createContext(
        "/v1/results",
        call -> {
          resumedFrom.add(String.valueOf(call.getRequestHeaders().getFirst("Last-Event-ID")));
          reply(call, next.next());
        });
    node.start();
    return node;
  }

  private static void describe(Path dir, HttpServer node) throws IOException {
    HostPort client = HostPort.loopback(node.getAddress().getPort());
    var entry = new NodeEntry(HostPort.loopback(1), client, null, dir.resolve("data"), null);
    new ClusterFile(
            "id", Cluster.standard(1, Settings.DEFAULTS), List.of(entry), false, false, 0, null)
        .write(dir.resolve(ClusterFile.NAME));
  }

  private static void reply(HttpExchange call, String body) throws IOException {
    try (call) {
      if (body.equals(FULL)) {
        call.getResponseHeaders().set("Content-Type", "application/problem+json");
      }
      call.sendResponseHeaders(body.equals(FULL) ? 429 : 200, 0);
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
