package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SecretsInVariablesTest {
  private static final String TOKEN = "a$$b${sys:user.name}";
  private static final String WEBHOOK = "http://127.0.0.1/k7$$Qz";

  /** Only a new process can be given variables. */
  public static void main(String[] none) {
    var command =
        new CommandLine(new WebhookCommand()).parseArgs("view", "--position=p").commandSpec();
    System.out.println(command.findOption("--token").<String>getValue());
    System.out.println(command.positionalParameters().get(1).<String>getValue());
  }

  @Test
  void theyAreTakenAsTheyAre() throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName());
    builder.environment().put("TIDEMARK_TOKEN", TOKEN);
    builder.environment().put("TIDEMARK_WEBHOOK", WEBHOOK);

    Process process = builder.redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .endsWith(TOKEN, WEBHOOK);
  }
}
