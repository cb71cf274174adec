package io.tidemark.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.StoppedFolder;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folder of a cluster that an earlier release ran, and what that release said about it. {@code
 * check/record_release.py} makes them.
 *
 * @param name such as {@code 926ea8bf/accepted-loss}
 */
public record RecordedCluster(String name) {
  public static final Path RELEASES = Path.of("src/test/resources/releases");

  /** But for those from which {@code keep} has removed history, which have a test of their own. */
  public static List<RecordedCluster> all() throws IOException {
    try (Stream<Path> files = Files.walk(RELEASES)) {
      return files
          .map(file -> RELEASES.relativize(file).toString())
          .filter(file -> file.endsWith(".ndjson") && !file.contains("/removed-"))
          .sorted()
          .map(file -> new RecordedCluster(file.replace(".ndjson", "")))
          .toList();
    }
  }

  /** When it {@code stopped}, the times that were {@code lost}, and what the audit gave. */
  public JsonNode facts() throws IOException {
    return lines().get(0);
  }

  /** Calls and commands, each with its answer. */
  public List<JsonNode> answers() throws IOException {
    return lines().stream().skip(1).toList();
  }

  /**
   * Also sets the nodes' clocks to just after the cluster stopped, so today's date plays no part.
   */
  public void unpack(Path dir) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(RELEASES.resolve(name + ".zip"));
        Stream<Path> files = Files.walk(zip.getPath(""))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = dir.resolve(file.toString());
        Files.createDirectories(target.getParent());
        Files.write(target, Files.readAllBytes(file));
      }
    }
    long offsetMicros =
        facts().get("stopped").asLong() + Micros.SECOND - System.currentTimeMillis() * Micros.MILLI;
    Path clusterFile = dir.resolve("cluster.toml");
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile)
            .replaceAll("\\{ offset_us = -?\\d+", "{ offset_us = " + offsetMicros)
            .replaceAll("drift_ppm = -?\\d+", "drift_ppm = 0")
            .replace("file:./cold", "file:" + dir.resolve("cold")));
  }

  /** How a command finds its history. The folders name the store where it was recorded. */
  public String source(Path dir) {
    Path store = dir.resolve("cold");
    return Files.exists(store) ? "--cold=file:" + store : "--dir=" + dir;
  }

  /** Unpacks it, and gives the word that the folders were only moved. */
  public void moveTo(Path dir) throws IOException {
    unpack(dir);
    ClusterFile file = ClusterFile.read(dir.resolve(ClusterFile.NAME));
    for (int node : file.present()) {
      StoppedFolder folder =
          StoppedFolder.of(file, dir.resolve(ClusterFile.NAME), file.listed().name(node))
              .orElseThrow();
      assertThat(folder.adopt(false)).isEmpty();
    }
  }

  private List<JsonNode> lines() throws IOException {
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(Files.readString(RELEASES.resolve(name + ".ndjson")))
        .readAll();
  }
}
