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
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code pairs}, against a server on which the test plays the node. */
class PairsCommandTest {
  private static final String STATUS = "{'frontier': 0, 'settings': {'window': '1s'}}";
  private static final List<String> PAGES =
      List.of(
          "[], 'next': 'first'",
          "[], 'next': 'second'",
          "[{'authorization': 'a', 'signal': 's', 'grade': 'likely'}], 'next': null");

  /** An owner stops its work soon after the wait. A provisional page would use all of that up. */
  @ParameterizedTest
  @CsvSource({"final, 3", "provisional, 1"})
  void itGoesOnAfterEmptyPagesAndGivesEachFinalOneItsWait(String status, int withWait)
      throws IOException {
    List<String> queries = new CopyOnWriteArrayList<>();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/status", call -> reply(call, STATUS));
    node.createContext(
        "/v1/windows",
        call -> {
          String page = PAGES.get(queries.size());
          queries.add(call.getRequestURI().getQuery());
          reply(call, "{'status': '%s', 'pairs': %s}".formatted(status, page));
        });
    node.start();
    var out = new StringWriter();
    try {
      Main.commandLine()
          .setOut(new PrintWriter(out))
          .setErr(new PrintWriter(new StringWriter()))
          .execute(
              "pairs",
              "--url=127.0.0.1:" + node.getAddress().getPort(),
              "k",
              "--json",
              "--wait=50s");
    } finally {
      node.stop(0);
    }

    assertThat(out.toString()).hasLineCount(1);
    assertThat(queries).filteredOn(query -> query.contains("wait=50s")).hasSize(withWait);
  }

  /** As from an unset variable in a script. A node takes an empty parameter for none. */
  @Test
  void anEmptyAuthorizationDoesNotMeanAll() {
    var err = new StringWriter();

    Main.commandLine()
        .setErr(new PrintWriter(err))
        .execute("pairs", "--url=127.0.0.1:1", "k", "--authorization", "");

    assertThat(err.toString()).contains("--authorization can't be empty");
  }

  private static void reply(HttpExchange call, String json) throws IOException {
    try (call) {
      call.sendResponseHeaders(200, 0);
      call.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
