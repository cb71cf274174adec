package io.tidemark.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DemoTest {
  private final StringBuilder transcript = new StringBuilder();
  private Process demo;
  private BufferedReader screen;

  @AfterEach
  void stop() {
    demo.destroyForcibly();
  }

  @Test
  @Tag("slow")
  void survivesAKilledNodeAndEndsOnASignalWithAMatchingAudit(@TempDir Path temporary)
      throws Exception {
    start(temporary, "--nodes=3", "--rate=300");
    String curl = readUntil("Read a result");
    readUntil("FINAL");
    try (InputStream result = URI.create(curl.split("'")[1]).toURL().openStream()) {
      assertThat(new String(result.readAllBytes(), StandardCharsets.UTF_8)).contains("\"totals\"");
    }

    String paid =
        "[{'id': 'a1', 'key': 'corner-cafe', 'kind': 'authorization', 'amount': 4200, 'sent': %d}]"
            .formatted(System.currentTimeMillis() * 1000)
            .replace('\'', '"');
    var send =
        HttpRequest.newBuilder(URI.create(curl.split("'")[1]).resolve("/v1/events"))
            .POST(HttpRequest.BodyPublishers.ofString(paid))
            .build();
    for (int saved = 0; saved < 2; ) {
      saved +=
          HttpClient.newHttpClient().send(send, BodyHandlers.discarding()).statusCode() == 200
              ? 1
              : 0;
    }

    type("kill");
    readUntil("Killed london-0");
    type("a");
    assertThat(readUntil("ALERT, certain")).contains("pixel-games");
    readUntil("provisional");
    readUntil("FINAL");
    demo.toHandle().destroy();

    assertThat(readUntil("what you sent")).containsPattern(" 1 authorizations for +42.00");
    readUntil("The audit matches to the cent.");
    assertThat(demo.waitFor()).isZero();
    assertThat(temporary).isEmptyDirectory();
  }

  private void start(Path temporary, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "demo"));
    command.addAll(List.of(options));
    demo = new ProcessBuilder(command).redirectErrorStream(true).start();
    screen = demo.inputReader();
  }

  private void type(String line) throws IOException {
    demo.outputWriter().write(line + "\n");
    demo.outputWriter().flush();
  }

  private String readUntil(String wanted) throws IOException {
    for (String line; (line = screen.readLine()) != null; ) {
      transcript.append(line).append('\n');
      if (line.contains(wanted)) {
        return line;
      }
    }
    throw new AssertionError("The demo ended without saying '" + wanted + "':\n" + transcript);
  }
}
