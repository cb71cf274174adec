package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.webhook.PositionFile;
import io.tidemark.cli.webhook.Webhook;
import io.tidemark.cli.webhook.WebhookSigner;
import io.tidemark.history.Hash;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "webhook",
    description =
        "Posts a view's alerts to a URL, one at a time, in order and at least once. A repeat has the same header webhook-id.",
    footer = {
      "%nExample:",
      "  tidemark views webhook --dir /tmp/six card_velocity https://risk.example/alerts --position velocity.json",
      "%nIt sends an alert again until the answer is a 2xx, and goes on at another node if its own fails.",
      "%nExits with 0 at --to; 3 if the webhook answers 410; 1 if the position can't be saved or used, or the view is dropped; 2 for a bad option."
    })
final class WebhookCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options;

  @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
  private String view;

  // A `defaultValue` would not do, since picocli expands each $ in the variable's value.
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "WEBHOOK",
      description = "Its URL. Default: $TIDEMARK_WEBHOOK, which other users can't see.")
  private @Nullable String url = System.getenv("TIDEMARK_WEBHOOK");

  @Option(
      names = "--position",
      required = true,
      paramLabel = "FILE",
      description = "Where it notes how far it has come. The next run goes on from there.")
  private Path positionFile;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description =
          "Where to begin if there is no such file yet. Microseconds, or like 2027-01-04T13:40:00Z. 0 gives all. Default: now.")
  private @Nullable Long from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description = "Stops after the last alert before this time. Default: never.")
  private @Nullable Long to;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "Signs each request with each line's secret, as Standard Webhooks says.")
  private @Nullable Path secretFile;

  @Option(
      names = "--header-file",
      paramLabel = "FILE",
      description = "Further headers, one to a line, such as Authorization: Bearer TOKEN.")
  private @Nullable Path headerFile;

  @Option(
      names = "--webhook-ca",
      paramLabel = "FILE",
      description = "The authority of the webhook's certificate, in PEM. Default: the system's.")
  private @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long the webhook may take to answer. Default: 30s.")
  private String timeout = "30s";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Webhook webhook = webhook();
    NodeHttp node = options.connect();
    try (PositionFile position = new PositionFile(positionFile, view)) {
      Optional<String> saved = position.read();
      String span =
          saved.isEmpty()
              ? EventFollower.span(options, node, from, to)
              : to == null ? "" : "to=" + to;
      log(
          saved.isEmpty()
              ? "There is no %s yet, so this is a first start.".formatted(positionFile)
              : "Going on from the position in %s.".formatted(positionFile));
      EventFollower.Listener delivery =
          new EventFollower.Listener() {
            @Override
            public void onResult(String id, String alert) throws InterruptedException {
              webhook.deliver(keyOf(id), alert);
            }

            @Override
            public void onPosition(String id) {
              position.save(id);
            }
          };
      new EventFollower(options, Long.MAX_VALUE, delivery, ViewsCommand.Alerts::describe)
          .startingBehind(saved.orElse(""))
          .follow(node, "/v1/views/%s/alerts?%s".formatted(NodeHttp.encode(view), span));
      return ExitCodes.OK;
    } catch (Webhook.Gone gone) {
      log(String.valueOf(gone.getMessage()));
      return ExitCodes.NO;
    }
  }

  /** Every node gives an alert the same id. That holds the alert's key, and may be long. */
  private String keyOf(String id) {
    byte[] named = (view.toLowerCase(Locale.ROOT) + "\n" + id).getBytes(UTF_8);
    return "alert_" + HexFormat.of().formatHex(Hash.sha256().digest(named), 0, 16);
  }

  private Webhook webhook() {
    if (url == null) {
      throw options.misspelt("Give the webhook's URL, or set TIDEMARK_WEBHOOK.");
    }
    try {
      long timeoutMicros = Micros.parse(timeout);
      if (timeoutMicros < Micros.MILLI) {
        throw new IllegalArgumentException("--timeout must be 1ms at least.");
      }
      return new Webhook(
          url,
          headerFile == null ? List.of() : textOf(headerFile).lines().toList(),
          secretFile == null ? null : new WebhookSigner(textOf(secretFile)),
          authority == null ? null : Credentials.trusting(authority),
          Duration.of(timeoutMicros, ChronoUnit.MICROS),
          this::log);
    } catch (IllegalArgumentException e) {
      throw options.misspelt(String.valueOf(e.getMessage()));
    }
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new IllegalArgumentException("Can't read the file " + file + ".", e);
    }
  }

  private void log(String text) {
    options.err().println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + text);
  }
}
