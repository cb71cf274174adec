package io.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code stall-in-small-heaps.json} on real processes, with a shorter stall in smaller heaps. */
@Tag("slow")
class SmallHeapsTest {
  private static final String SHORTER =
      """
      {"seconds": 75, "warmup_seconds": 5, "rate": [[0, 5000], [10, 60000]],
       "faults": [{"at": 15, "for": 45, "do": "kill", "region": 2},
                  {"at": 15, "for": 45, "do": "kill", "region": 3}]}""";

  @Test
  void noNodeRunsOutOfHeapInAStallOrInTheCatchUpAfterIt(@TempDir Path dir) throws Exception {
    var json = new ObjectMapper();
    var workload =
        (ObjectNode) json.readTree(Path.of("../workloads/stall-in-small-heaps.json").toFile());
    workload.setAll((ObjectNode) json.readTree(SHORTER));
    Path file = Files.writeString(dir.resolve("workload.json"), workload.toString());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    var bench =
        new ProcessBuilder(
                java,
                "-cp",
                classes,
                Main.class.getName(),
                file.toString(),
                "--wan",
                "--keep-data",
                "--dir",
                dir.toString())
            .redirectError(dir.resolve("bench.txt").toFile());
    bench
        .environment()
        .merge("TIDEMARK_JAVA_OPTS", "-Xmx191m", (usual, more) -> usual + " " + more);

    Process process = bench.start();
    JsonNode report = json.readTree(process.getInputStream().readAllBytes());
    process.waitFor();

    try (Stream<Path> logs =
        Files.find(dir, 3, (path, unused) -> path.getParent().endsWith("logs"))) {
      assertThat(logs)
          .hasSize(6)
          .allSatisfy(
              log ->
                  assertThat(Files.readString(log).contains("OutOfMemoryError"))
                      .as("%s ran out of heap", log.getFileName())
                      .isFalse());
    }
    String progress = Files.readString(dir.resolve("bench.txt"));
    assertThat(List.of("wrong", "lost", "doubled", "disagreements", "missing_finals"))
        .allSatisfy(
            field ->
                assertThat(report.path(field).asLong(-1))
                    .as("%s, in %s", field, progress)
                    .isZero());
  }
}
