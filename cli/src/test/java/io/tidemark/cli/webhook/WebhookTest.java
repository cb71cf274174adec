package io.tidemark.cli.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
