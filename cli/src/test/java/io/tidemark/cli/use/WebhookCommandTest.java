package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.Main;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.OnCluster;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster's alerts go to an endpoint that answers as scripted, and then with 204. */
@OnCluster
@Tag("slow")
class WebhookCommandTest {
  private static final int HANG = 0;
  private static final int HANG_UP = 1;

  private record Call(Headers headers, String body) {}

  private static String to;
  private static List<String> alerts;

  @TempDir private Path dir;
  private final Queue<Integer> answers = new ConcurrentLinkedQueue<>();
  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private HttpServer endpoint;

  /** Two keys are raised, and cleared again. */
  @BeforeAll
  static void send() {
    HttpTestClient node = SharedClusters.node(0);
    SavedEventsFixture.runSql(
        node,
        """
        CREATE VIEW hooked AS SELECT key, COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        WHERE key LIKE 'hooked%' GROUP BY key, window_start, window_end HAVING n > 0""");
    long start = SavedEventsFixture.holdFreshWindow(node, "hooked");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (String key : List.of("hooked", "hooked café")) {
      SavedEventsFixture.add(events, key, "a1", start, 100, 104).put("amount", 7);
    }
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/hooked", "");
    to = "--to=" + (start + 3 * Micros.SECOND);
    var out = new StringWriter();
    views(out, "alerts", "hooked", "--from=0", to, "--json", "--url=" + node.url);
    alerts = out.toString().lines().toList();
    assertThat(alerts).hasSize(4);
  }

  @BeforeEach
  void listen() throws IOException {
    endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext("/hidden", this::answer);
    endpoint.start();
  }

  @AfterEach
  void stop() {
    endpoint.stop(0);
  }

  @Test
  void noFailureSkipsAnAlertOrLetsAnotherPassIt() throws IOException {
    answers.addAll(List.of(500, 200, HANG_UP, 302, 202, 400, 200));
    var said = new StringWriter();
    Path secret = Files.writeString(dir.resolve("secret"), "whsec_" + "YWFh".repeat(8) + "\n");
    Path headers = Files.writeString(dir.resolve("headers"), "Authorization: Bearer hidden\n");

    int exit = deliver(said, 0, "--secret-file=" + secret, "--header-file=" + headers);

    assertThat(exit).as(said.toString()).isZero();
    assertDelivered(0, 0, 1, 1, 1, 2, 2, 3);
    for (Call call : calls) {
      assertThat(call.headers.getFirst("Authorization")).isEqualTo("Bearer hidden");
      assertThat(call.headers.getFirst("webhook-signature")).startsWith("v1,");
    }
    assertThat(said.toString()).contains("HTTP 400").doesNotContain("hidden");
  }

  @Test
  void anEndpointThatHangsIsAskedAgain() {
    answers.add(HANG);

    assertThat(deliver(new StringWriter(), 0, "--timeout=1s")).isZero();

    assertThat(calls.stream().map(Call::body).distinct()).isEqualTo(alerts);
    assertThat(calls.get(1).body).isEqualTo(alerts.get(0));
  }

  @Test
  void eachRunGoesOnAtTheAlertThatWasNotConfirmedWhicheverNodeItAsks() throws Exception {
    answers.addAll(List.of(200, HANG, 200, 410));
    var stopped = new Thread(() -> deliver(new StringWriter(), 0));
    stopped.start();
    SharedClusters.await(() -> calls.size() == 2);
    stopped.interrupt();
    stopped.join();

    assertThat(deliver(new StringWriter(), 1)).isEqualTo(ExitCodes.NO);
    assertThat(deliver(new StringWriter(), 2)).isZero();
    assertThat(deliver(new StringWriter(), 3)).isZero();

    assertDelivered(0, 1, 1, 2, 2, 3);
  }

  /** Two calls have the same key exactly if they have the same alert. */
  private void assertDelivered(Integer... numbers) {
    assertThat(calls).map(call -> alerts.indexOf(call.body)).containsExactly(numbers);
    List<String> keys = calls.stream().map(call -> call.headers.getFirst("webhook-id")).toList();
    assertThat(keys).map(keys.stream().distinct().toList()::indexOf).containsExactly(numbers);
  }

  private void answer(HttpExchange call) throws IOException {
    int answer = Objects.requireNonNullElse(answers.poll(), 204);
    String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
    calls.add(new Call(call.getRequestHeaders(), body));
    if (answer == HANG) {
      return;
    } else if (answer != HANG_UP) {
      call.getResponseHeaders().add("Location", "/hidden/elsewhere");
      call.sendResponseHeaders(answer, -1);
    }
    call.close();
  }

  private int deliver(StringWriter said, int node, String... more) {
    List<String> words = new ArrayList<>(List.of("webhook", "hooked", "--from=0", to));
    words.add("http://127.0.0.1:" + endpoint.getAddress().getPort() + "/hidden");
    words.add("--position=" + dir.resolve("position"));
    words.add("--url=" + SharedClusters.plain().address(node));
    words.addAll(List.of(more));
    return views(said, words.toArray(String[]::new));
  }

  private static int views(StringWriter said, String... words) {
    return Main.commandLine()
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute(Stream.concat(Stream.of("views"), Stream.of(words)).toArray(String[]::new));
  }
}
