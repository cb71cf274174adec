package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@OnCluster
class ConnectionTest {
  private static final String LAST =
      "GET /healthz HTTP/1.1\r\nHost: n\r\nConnection: close\r\n\r\n";

  private final HttpTestClient node = SharedClusters.node(2);

  @Test
  void headersAreAsHttpDemands() throws IOException {
    assertThat(node.get("/healthz").header("Date"))
        .matches("[A-Z][a-z]{2}, \\d\\d [A-Z][a-z]{2} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT");
    assertThat(node.raw(LAST.replace("Host: n\r\n", ""))).startsWith("HTTP/1.1 400");
    assertThat(node.raw(LAST.replace("Host: n", "Host: n\r\nHost: m"))).startsWith("HTTP/1.1 400");
    assertThat(node.raw("GET /healthz HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    var zipped = node.post("/v1/events", "[]", "Content-Encoding", "gzip");
    assertThat(zipped.status()).isEqualTo(415);
    assertThat(zipped.header("Accept-Encoding")).isEqualTo("identity");
  }

  @Test
  void pipelinedRepliesKeepTheirOrderBehindASlowOne() throws IOException {
    long future = SavedEventsFixture.window() + 3_600 * Micros.SECOND;
    String replies =
        node.raw(
            "GET /v1/windows/%d/keys/k?wait=200ms HTTP/1.1\r\nHost: n\r\n\r\n".formatted(future)
                + "POST /nowhere HTTP/1.1\r\nHost: n\r\nContent-Length: 2\r\n\r\n[]"
                + "GET /v1/windows/%d HTTP/1.1\r\nHost: n\r\n\r\n"
                    .formatted(SavedEventsFixture.window())
                + "DELETE /v1/events HTTP/1.1\r\nHost: n\r\n\r\n"
                + "GET /v1/keys/%zz/events/a HTTP/1.1\r\nHost: n\r\n\r\n"
                + "POST /v1/events HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n"
                + LAST);

    assertThat(statuses(replies)).containsExactly(200, 404, 200, 405, 400, 207, 200);
    assertThat(replies).contains("Allow: POST");
  }

  @Test
  void overHttp10AWindowsListingHasALengthSoThatAPartOfItShows() throws IOException {
    String reply =
        node.raw(
            "GET /v1/windows/%d?wait=100s HTTP/1.0\r\n\r\n".formatted(SavedEventsFixture.window()));

    String body = reply.substring(reply.indexOf("\r\n\r\n") + 4);
    assertThat(body.lines()).hasSizeGreaterThanOrEqualTo(SavedEventsFixture.KEYS.size());
    assertThat(reply).containsIgnoringCase("Content-Length: " + body.length() + "\r\n");
  }

  @Test
  void aClientThatAsksFirstIsToldToGoOn() throws IOException {
    try (Socket socket = node.connect()) {
      BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream()));
      write(
          socket,
          "POST /v1/events HTTP/1.1\r\nHost: n\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
      assertThat(in.readLine()).isEqualTo("HTTP/1.1 100 Continue");

      write(socket, "[]" + LAST);
      assertThat(statuses(in.lines().collect(Collectors.joining("\n")))).containsExactly(200, 200);
    }
  }

  @Test
  void anOversizedBodyIsRefusedWhetherDeclaredOrNot() throws IOException {
    String spaces = " ".repeat(33 << 20);
    String post = "POST /v1/events HTTP/1.1\r\nHost: n\r\n";

    assertThat(node.raw(post + "Content-Length: " + spaces.length() + "\r\n\r\n" + spaces))
        .startsWith("HTTP/1.1 413")
        .contains("too-large");
    assertThat(
            node.raw(
                post + "Transfer-Encoding: chunked\r\n\r\n2100000\r\n" + spaces + "\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(node.post("/v1/events", " ".repeat(31 << 20) + "[]").status()).isEqualTo(200);
  }

  @RepeatedTest(20)
  void aClientThatHasFinishedTalkingStillGetsItsReplies() throws IOException {
    try (Socket socket = node.connect()) {
      write(socket, "GET /v1/status HTTP/1.1\r\nHost: n\r\n\r\n".repeat(2));
      socket.shutdownOutput();

      String replies = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(statuses(replies)).containsExactly(200, 200);
    }
  }

  @Test
  void whatIsNotHttpGetsAProblem() throws IOException {
    assertThat(node.raw("hello there\r\n\r\n")).startsWith("HTTP/1.1 400").contains("malformed");
  }

  @Test
  void otherSitesCannotCallThroughABrowser() throws IOException {
    assertThat(node.post("/v1/events", "[]", "Origin", "https://evil.example").problem())
        .isEqualTo("403 cross-site");
    assertThat(node.get("/v1/status", "Sec-Fetch-Site", "same-site").problem())
        .isEqualTo("403 cross-site");
    assertThat(node.raw(LAST.replace("Host: n", "Host: evil.example:80")))
        .startsWith("HTTP/1.1 403");

    assertThat(node.post("/v1/events", "[]", "Origin", node.url).status()).isEqualTo(200);
    assertThat(node.get("/", "Sec-Fetch-Site", "cross-site").header("Content-Security-Policy"))
        .contains("default-src 'none'", "frame-ancestors 'none'");
    assertThat(node.get("/page/..%2Fsimplelogger.properties").status()).isEqualTo(404);
  }

  private static void write(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
  }

  private static List<Integer> statuses(String replies) {
    return Pattern.compile("(?<=HTTP/1.1 )\\d{3}")
        .matcher(replies)
        .results()
        .map(MatchResult::group)
        .map(Integer::valueOf)
        .toList();
  }
}
