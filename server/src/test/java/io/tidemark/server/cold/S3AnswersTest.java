package io.tidemark.server.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.server.local.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Answers that S3's documents allow, and that a small server does not give by itself. */
@Tag("slow")
class S3AnswersTest {
  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
  private final List<String> queries = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void start() throws IOException {
    S3Server.requireSealedOff();
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", Ports.findFree(1)), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
          script.remove().handle(exchange);
        });
    server.start();
    store =
        ObjectStores.at(
            ColdUrl.parse(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stop() {
    server.stop(0);
    assertThat(script).as("answers that nobody asked for").isEmpty();
  }

  private void answer(int status, String body) {
    script.add(exchange -> send(exchange, status, body, body.length()));
  }

  private void refuse(int status, String code) {
    answer(
        status,
        "<Error><Code>%s</Code><Message>%s</Message></Error>"
            .formatted(code, System.getenv("AWS_SECRET_ACCESS_KEY")));
  }

  private static void send(HttpExchange exchange, int status, String body, int statedBytes)
      throws IOException {
    exchange.sendResponseHeaders(status, statedBytes == 0 ? -1 : statedBytes);
    exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    exchange.getResponseBody().flush();
    exchange.getResponseBody().close();
  }

  @Test
  void aListingGoesOnAfterShortAndEmptyPages() {
    String page =
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>";
    answer(200, page.formatted("one", ""));
    answer(
        200,
        page.formatted(
            "two", "<Contents><Key>m/</Key></Contents><Contents><Key>m/1</Key></Contents>"));
    answer(200, page.formatted("three", "<Contents><Key>m/2</Key></Contents>"));

    assertThat(store.list("m/", 2)).containsExactly("m/1", "m/2");
    assertThat(queries.get(2)).contains("continuation-token=two");
  }

  @Test
  void aListingOfAnotherPrefixIsRefused() {
    answer(200, "<ListBucketResult><Contents><Key>other</Key></Contents></ListBucketResult>");

    assertThatThrownBy(() -> store.list("m/", 2)).hasMessageContaining("another prefix");
  }

  @Test
  void aWriteIsRepeatedAfterAConflictOrARequestToSlowDown() {
    refuse(409, "ConditionalRequestConflict");
    refuse(503, "SlowDown");
    refuse(412, "PreconditionFailed");

    assertThat(store.create("a", new byte[1], 1)).isFalse();
  }

  @Test
  void aBodyThatBreaksOffIsReadAgain() {
    script.add(exchange -> send(exchange, 206, "ab", 4));
    answer(206, "abcd");

    assertThat(store.read("a", 0, 4)).hasValue("abcd".getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void aRefusalIsNoAbsenceAndRepeatsNothingOfTheServersText() {
    refuse(403, "AccessDenied");

    assertThatThrownBy(() -> store.read("a", 0, 4))
        .isInstanceOf(ColdStoreException.class)
        .hasMessage("GetObject on the cold store's bucket bucket fails: HTTP 403 AccessDenied.")
        .hasStackTraceContaining("403")
        .satisfies(e -> assertThat(e.getCause()).hasNoCause());
  }
}
