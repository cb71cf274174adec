package io.tidemark.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cluster.Settings;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.SqlScript;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

record ReplayRun(ReplayReport report, List<JsonNode> rows, List<JsonNode> alerts) {
  static final ObjectMapper JSON = new ObjectMapper();

  static ReplayRun of(String sql, String events, InputMapping mapping, ReplayResources resources)
      throws IOException {
    ViewCatalog catalog = SqlScript.apply(sql, ViewCatalog.EMPTY, Replay.limits(Settings.DEFAULTS));
    Path file = Files.writeString(resources.scratch().resolve("events"), events);
    var rows = new ByteArrayOutputStream();
    var alerts = new ByteArrayOutputStream();
    try (var replay =
        new Replay(catalog, Settings.DEFAULTS, resources, (stage, done, total) -> {})) {
      ReplayReport report = replay.read(new InputFile(file), mapping).run(rows, alerts);
      return new ReplayRun(report, parse(rows.toByteArray()), parse(alerts.toByteArray()));
    }
  }

  static List<JsonNode> parse(byte[] lines) throws IOException {
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
  }
}
