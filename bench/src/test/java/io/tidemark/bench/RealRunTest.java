package io.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.bench.load.WallClock;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Short runs on real processes. Each kills a paused node, which leaves copies in doubt. */
@Tag("slow")
class RealRunTest {
  private static final int VICTIM = 2;

  @TempDir Path dir;

  @Test
  void aRunChecksEveryAnswerAndLeavesNothingBehind() throws IOException {
    Path workload =
        workload(
            "'faults': [{'at': 1, 'for': 0.3, 'do': 'pause', 'region': 2}, {'at': 1.5, 'for': 0.5, 'do': 'kill', 'region': 2}]");

    JsonNode report = report(workload, "--per-process", 5, "--dir", dir);

    assertAllRight(report);
    assertThat(report.at("/faults/1/slowest_window_ms").isNumber()).isTrue();
    assertThat(report.at("/faults/1/current_after_s/0").asDouble())
        .isPositive()
        .isLessThanOrEqualTo(report.at("/faults/1/whole_after_s/0").asDouble());
    assertThat(report.at("/missed_pairs/of").asLong()).isPositive();
    assertThat(report.get("cpu_s_per_million").asDouble()).isPositive();
    assertThat(report.get("takeovers").asLong()).as("the victim's lane").isPositive();
    assertThat(report.get("disk_bytes_per_event").asDouble())
        .as("six copies of over 16 bytes")
        .isGreaterThan(6 * 16);
    if (!Files.getFileStore(dir).type().equals("tmpfs") && Files.exists(Path.of("/proc/self/io"))) {
      assertThat(report.get("written_bytes_per_event").asDouble())
          .as("three synced copies of over 16 bytes")
          .isGreaterThan(3 * 16);
    }
    assertThat(dir.toFile().list()).containsExactly("workload.json");
  }

  @Test
  void aRunThroughGatewaysChecksEveryAnswerWhileSomeArePausedAndKilled() throws IOException {
    Path workload =
        workload(
            "'gateways': 12, 'faults': [{'at': 1, 'for': 0.3, 'do': 'pause', 'tier': 'gateways', 'nodes': 2, 'pick': 1}, {'at': 1.5, 'for': 0.5, 'do': 'kill', 'tier': 'gateways', 'nodes': 2, 'pick': 1}]");

    JsonNode report =
        report(workload, "--per-process", 6, "--gateways-per-process", 12, "--dir", dir);

    assertAllRight(report);
    assertThat(report.at("/faults/1/tier").asText()).isEqualTo("gateways");
    assertThat(report.at("/gateways/cpu_s_per_million").asDouble())
        .isPositive()
        .isLessThan(report.get("cpu_s_per_million").asDouble());
    assertThat(report.at("/gateways/restamped_share").isNumber()).isTrue();
    assertThat(dir.toFile().list()).containsExactly("workload.json");
  }

  @Test
  void partsMergeIntoTheSameReport() throws Exception {
    JsonNode report = reportOfParts(workload(""));

    assertAllRight(report);
    assertThat(report.get("copies_in_doubt").asLong()).isPositive();
  }

  @Test
  void alertsAreTimedAndCheckedThoughANodeIsKilled() throws Exception {
    JsonNode report = reportOfParts(workloadWithViews());

    assertThat(report.at("/alert_final_ms/p99").asDouble()).isPositive();
    assertThat(report.get("alert_final_ms_by_view")).hasSize(2);
    assertThat(report.at("/checked/alerts").asLong())
        .isGreaterThan(100)
        .isEqualTo(report.get("alerts").asLong());
  }

  private JsonNode reportOfParts(Path workload) throws Exception {
    List<Path> files = IntStream.range(0, 6).mapToObj(part -> dir.resolve(part + ".part")).toList();
    LocalSpec spec =
        new LocalSpec(dir.resolve("cluster")).nodes(6).perProcess(5).alone(Set.of(VICTIM));
    try (LocalCluster local = LocalCluster.start(spec).awaitReady()) {
      long start = WallClock.nowMicros() / Micros.SECOND + 15;
      List<CompletableFuture<String>> parts =
          IntStream.range(0, 6)
              .mapToObj(
                  part ->
                      CompletableFuture.supplyAsync(
                          () ->
                              bench(
                                  workload,
                                  "--cluster",
                                  local.dir().resolve("cluster.toml"),
                                  "--part",
                                  part + "/6",
                                  "--start-at",
                                  start,
                                  "--out",
                                  files.get(part)),
                          task -> new Thread(task).start()))
              .toList();
      WallClock.sleepUntil((start + 1) * Micros.SECOND);
      local.pause(VICTIM);
      WallClock.sleepUntil((start + 2) * Micros.SECOND);
      local.kill(VICTIM);
      parts.forEach(CompletableFuture::join);
    }

    return report(Stream.concat(Stream.of("merge"), files.stream()).toArray());
  }

  private Path workload(String changes) throws IOException {
    return Files.writeString(dir.resolve("workload.json"), WorkloadFixtures.json(changes));
  }

  /** Its views are short, so that events leave them too. */
  private Path workloadWithViews() throws IOException {
    Files.writeString(
        dir.resolve("views.sql"),
        """
        ALTER TABLE events ADD card STRING;
        ALTER TABLE events ADD country STRING;
        CREATE VIEW spend AS SELECT key, SUM(amount) AS total, COUNT(*) FILTER (WHERE amount < 0) AS refunds
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
        GROUP BY key, window_start, window_end HAVING total > 50000 AND refunds < 3;
        CREATE VIEW spree AS SELECT card, COUNT(DISTINCT country) AS countries
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY card, window_start, window_end HAVING countries >= 3
        """);
    return workload("'cards': 500, 'sql': 'views.sql'");
  }

  private static void assertAllRight(JsonNode report) {
    assertThat(List.of("wrong", "lost", "doubled", "disagreements"))
        .allSatisfy(field -> assertThat(report.get(field).asLong()).isZero());
    assertThat(report.get("cross_region_bytes_per_event").isNumber())
        .as("the load ran in the measured period: %s", report)
        .isTrue();
    assertThat(report.get("cross_region_bytes_per_event").asDouble())
        .as("each node has a region to itself")
        .isGreaterThan(2 * 16)
        .isCloseTo(report.get("network_bytes_per_event").asDouble(), withinPercentage(5));
    assertThat(report.at("/checked/events").asLong()).isBetween(5_400L, 6_300L);
    assertThat(
            List.of(
                "ack_ms",
                "totals_final_ms",
                "pairs_final_ms",
                "authorization_final_ms",
                "provisional_ms"))
        .allSatisfy(field -> assertThat(report.get(field).get("p99").isNumber()).isTrue());
  }

  private static JsonNode report(Object... args) throws IOException {
    return new ObjectMapper().readTree(bench(args));
  }

  /** Returns what it printed, if it passed. */
  private static String bench(Object... args) {
    StringWriter out = new StringWriter();
    StringWriter log = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(log))
            .execute(Arrays.stream(args).map(String::valueOf).toArray(String[]::new));
    assertThat(exit).as(log::toString).isZero();
    return out.toString();
  }
}
