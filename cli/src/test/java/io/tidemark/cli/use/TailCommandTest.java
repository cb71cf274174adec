package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  private int tail(String... streams) throws IOException {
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
    try {
      return Main.commandLine()
          .setOut(new PrintWriter(new StringWriter()))
          .setErr(new PrintWriter(new StringWriter()))
          .execute("tail", "--url=127.0.0.1:" + node.getAddress().getPort(), "--json", "--count=2");
    } finally {
      node.stop(0);
    }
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
