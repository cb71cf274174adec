package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.views.sql.SqlScript;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "sql",
    description =
        "Adds fields, and makes and drops views, on a running cluster. All of the statements take effect, or none. It returns once they are in force on every node, and lists the fields and views.",
    footer = {
      "%nExamples:",
      "  tidemark sql --dir /tmp/six rules.sql",
      "  echo 'ALTER TABLE events ADD COLUMN card STRING' | tidemark sql --dir /tmp/six -"
    })
public final class SqlCommand implements Runnable {
  @Mixin private ClusterOptions options;

  @Parameters(paramLabel = "FILE", description = "The statements, or - for standard input.")
  private Path file;

  @Override
  public void run() {
    byte[] script = read();
    MembersClient client = MembersCommand.connect(options);
    // Fails at once if no node answers.
    client.list();
    JsonNode schema = client.runSql(script, UUID.randomUUID().toString(), options.err());
    if (options.json) {
      options.out().println(schema);
    } else {
      for (JsonNode field : schema.get("fields")) {
        options
            .out()
            .printf("field  %s %s%n", field.get("name").asText(), field.get("type").asText());
      }
      for (JsonNode view : schema.get("views")) {
        options
            .out()
            .printf(
                "view   %s, version %d, since %s%n",
                view.get("name").asText(),
                view.get("version").asInt(),
                instant(view.get("since").asLong()));
        if (schema.path("restarted").valueStream().anyMatch(view.get("name")::equals)) {
          options
              .out()
              .printf(
                  "       Its counts start again. Its first window ends at %s, and windows are partial until %s.%n",
                  instant(view.get("first_window_end").asLong()),
                  instant(view.get("since").asLong() + view.get("size").asLong()));
        }
        for (JsonNode gap : schema.path("ungraded")) {
          if (gap.get("view").equals(view.get("name"))) {
            options
                .out()
                .printf(
                    "       No version grades the events from %s up to %s.%n",
                    instant(gap.get("from").asLong()), instant(gap.get("until").asLong()));
          }
        }
      }
      options.out().println("The statements are in force.");
    }
    options.out().flush();
  }

  private static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  private byte[] read() {
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] script = in.readNBytes(SqlScript.MAX_LENGTH + 1);
      if (script.length > SqlScript.MAX_LENGTH) {
        throw new SetupException(
            "%s has over %d bytes. Run fewer statements at a time."
                .formatted(file, SqlScript.MAX_LENGTH));
      }
      return script;
    } catch (IOException e) {
      throw new SetupException("Can't read " + file + ". Is there such a file?", e);
    }
  }
}
