package io.tidemark.server.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** {@code nodes.json}: where a local cluster's nodes are, for scripts and for later commands. */
final class NodesFile {
  /** Nodes with the same {@code process} start and end together. A stopped node keeps its pid. */
  record Row(
      String name, String region, String http, long pid, String data, int process, String log) {
    Row started(long newPid, Path newLog) {
      return new Row(name, region, http, newPid, data, process, newLog.toString());
    }
  }

  interface Change {
    List<Row> apply(List<Row> rows) throws IOException;
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path path;

  NodesFile(Path dir) {
    this(dir, "nodes.json");
  }

  /** Gateways have a file of the same form. */
  NodesFile(Path dir, String name) {
    path = dir.resolve(name);
  }

  static Row describe(ClusterFile file, int node, int process) {
    Cluster cluster = file.listed();
    return new Row(
        cluster.name(node),
        cluster.regions().names().get(cluster.region(node)),
        file.clientUrl(node),
        0,
        file.node(node).data().toString(),
        process,
        "");
  }

  /** Empty if the cluster has never run. */
  List<Row> read() {
    try {
      List<Row> rows = new ArrayList<>();
      for (JsonNode row : JSON.readTree(Files.readString(path))) {
        rows.add(
            new Row(
                row.path("name").asText(),
                row.path("region").asText(),
                row.path("http").asText(),
                row.path("pid").asLong(),
                row.path("data").asText(),
                row.path("process").asInt(),
                row.path("log").asText()));
      }
      return rows;
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new SetupException("Can't read " + path + ": " + e.getMessage(), e);
    }
  }

  /** One change at a time, among all threads and processes. */
  void update(Change change) {
    synchronized (NodesFile.class) {
      try (FileChannel lock =
          FileChannel.open(
              path.resolveSibling(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        lock.lock();
        AtomicFile.write(
            path,
            change.apply(read()).stream()
                .map(NodesFile::json)
                .collect(Collectors.joining(",\n  ", "[\n  ", "\n]\n")));
      } catch (IOException e) {
        throw new SetupException("Can't start nodes in " + path.getParent() + ": " + e, e);
      }
    }
  }

  private static String json(Row row) {
    return JSON.createObjectNode()
        .put("name", row.name)
        .put("region", row.region)
        .put("http", row.http)
        .put("pid", row.pid)
        .put("data", row.data)
        .put("process", row.process)
        .put("log", row.log)
        .toString();
  }
}
