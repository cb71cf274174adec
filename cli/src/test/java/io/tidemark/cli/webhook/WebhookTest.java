package io.tidemark.cli.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookTest {
  @TempDir private Path dir;

  /** The expected signatures are those of the specification's library for JavaScript. */
  @Test
  void eachSecretSigns() {
    var signer = new WebhookSigner("whsec_" + "YWFh".repeat(8) + "\r\n\n" + "YmJi".repeat(8));

    assertThat(signer.sign("alert_1", 1_799_000_000, "{\"key\":[\"café\"]}"))
        .isEqualTo(
            "v1,h5HAdWJ6v4IQBvhLx22tpSaiwgJC1FFo99mjlr5tofI= v1,BBPsovesYivgGcCO9XnoFRL03lGiT6s1L5E5D9oHL5s=");
  }

  @Test
  void mistakesAreNamedWithoutTheirSecrets() {
    for (String secret : List.of("", "whsec_hidden00", "hidden!".repeat(8))) {
      assertThatThrownBy(() -> new WebhookSigner(secret))
          .hasMessageContaining("Base64")
          .hasMessageNotContaining("hidden");
    }
    for (String url : List.of("hidden", "ftp://a/hidden", "http://a/hid den", "http://u:hid@a/")) {
      assertThatThrownBy(() -> webhook(url, ""))
          .hasMessageContaining("URL")
          .hasMessageNotContaining("hid");
    }
    for (String header : List.of("Bearer hidden", "Host: hidden", "A: hidden\u0001x")) {
      assertThatThrownBy(() -> webhook("http://127.0.0.1/", header))
          .hasMessageContaining("Line 2")
          .hasMessageNotContaining("hidden");
    }
  }

  @Test
  void retryAfterHasSecondsOrADateAndIsBounded() {
    Instant now = Instant.parse("2027-01-04T13:40:00Z");

    assertThat(
            List.of(
                "7",
                "Mon, 04 Jan 2027 13:40:09 GMT",
                "Mon, 04 Jan 2027 13:00:00 GMT",
                "999999999",
                "soon",
                ""))
        .map(header -> Webhook.retryAfterMillis(header, now))
        .containsExactly(7_000L, 9_000L, 0L, 3_600_000L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "204 No Content\r\nContent-Length: 4",
        "204 No Content\r\nTransfer-Encoding: chunked",
        "200 OK\r\nContent-Length: 4"
      })
  void aSuccessCountsThoughTheBodyThatItAnnouncesNeverComes(String head) throws Exception {
    try (var server = new ServerSocket(Ports.findFree(1), 1, InetAddress.getByName("127.0.0.1"))) {
      var receiver =
          new FutureTask<>(
              () -> {
                try (Socket socket = server.accept()) {
                  var request = new Scanner(socket.getInputStream(), UTF_8);
                  String body = request.findWithinHorizon("\\{}", 0);
                  socket.getOutputStream().write(("HTTP/1.1 " + head + "\r\n\r\n").getBytes(UTF_8));
                  socket.shutdownOutput();
                  return body;
                }
              });
      new Thread(receiver).start();
      String url = "http://127.0.0.1:" + server.getLocalPort();

      new Webhook(url, List.of(), null, null, Duration.ofMinutes(1), Assertions::fail)
          .deliver("a", "{}");

      assertThat(receiver.get()).isEqualTo("{}");
    }
  }

  @Test
  void aPositionServesOneProcessAndOneView() throws IOException {
    Path path = dir.resolve("position");
    try (var first = new PositionFile(path, "big")) {
      assertThat(first.read()).isEmpty();
      first.save("5-0a-3");
      assertThatThrownBy(() -> new PositionFile(path, "big")).hasMessageContaining("Another");
    }
    try (var again = new PositionFile(path, "BIG")) {
      assertThat(again.read()).hasValue("5-0a-3");
    }
    try (var other = new PositionFile(path, "small")) {
      assertThatThrownBy(other::read).hasMessageContaining("\"big\"");
    }
  }

  @Test
  void aDamagedPositionIsNotTakenForAFirstStart() throws IOException {
    for (String text :
        List.of("", "{\"view\": \"big\", \"id", "{\"view\": \"big\", \"id\": \"\"}")) {
      try (var position = new PositionFile(Files.writeString(dir.resolve("p"), text), "big")) {
        assertThatThrownBy(position::read).hasMessageContaining("holds no position");
      }
    }
  }

  private static Webhook webhook(String url, String header) {
    return new Webhook(url, List.of("", header), null, null, Duration.ofSeconds(1), text -> {});
  }
}
