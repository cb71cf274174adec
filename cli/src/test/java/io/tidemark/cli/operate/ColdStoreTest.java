package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.cold.S3Server;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, and a real S3 server. */
@Tag("slow")
@Timeout(300)
class ColdStoreTest {
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  void historyOutlivesItsFilesAnOutageOfTheStoreAndAnEmptiedDisk(@TempDir Path dir)
      throws Exception {
    try (S3Server s3 = new S3Server();
        LocalCluster cluster =
            LocalCluster.start(
                    new LocalSpec(dir)
                        .nodes(3)
                        .settings(
                            Map.of(
                                "cold",
                                s3.url(),
                                "keep_local",
                                "0",
                                "horizon",
                                "1s",
                                "window",
                                "100ms")))
                .awaitReady()) {
      String first = cluster.address(0);
      String old = calls.save(first, "old", 1_200);
      calls.awaitFinalSum(first, old, 1_200);
      List<Path> files = new ArrayList<>();
      for (int node : cluster.nodes()) {
        until(() -> files.addAll(segments(cluster.dataFolder(node))));
      }
      until(() -> files.stream().noneMatch(Files::exists));
      for (String node : cluster.addresses()) {
        assertOwnFinalSum(node + old, 1_200);
      }

      s3.close();
      until(() -> !calls.get(first + "/v1/status").path("cold").path("problems").isEmpty());
      assertThat(calls.call("GET", first + "/metrics", "").body())
          .contains("tidemark_cold_failing 1");
      cluster.kill(1);
      cluster.wipe(1);
      cluster.startNode(1);
      cluster.awaitReady();
      String emptied = cluster.address(1);
      calls.awaitFinalSum(emptied, calls.save(emptied, "new", 5), 5);
      assertThat(calls.call("GET", emptied + old + "?local=true", "").statusCode()).isEqualTo(503);

      s3.start();
      until(() -> calls.get(emptied + "/v1/status").path("whole").asBoolean());
      assertOwnFinalSum(emptied + old, 1_200);
      assertThat(segments(cluster.dataFolder(1)))
          .noneMatch(file -> file.getFileName().equals(files.get(0).getFileName()));
      long later = (System.currentTimeMillis() + 2_000) * Micros.MILLI;
      assertThat(cluster.awaitUploads(later, Duration.ofMinutes(1))).isTrue();
      cluster.stop();
      for (Object[] audit :
          List.of(
              new Object[] {"audit", "--cold", s3.url()}, new Object[] {"audit", "--dir", dir})) {
        OperatorCalls.Outcome outcome = tidemark(audit);
        assertThat(outcome.exit()).as(outcome.out() + outcome.err()).isZero();
        assertThat(outcome.out()).contains("of 2 events", "stored finals match to the cent");
      }
      assertThat(Files.readString(cluster.log(0)))
          .doesNotContain(System.getenv("AWS_SECRET_ACCESS_KEY"));
    }
  }

  private void assertOwnFinalSum(String url, long sum) throws Exception {
    var totals = calls.get(url + "?local=true").path("totals");
    assertThat(totals.path("status").asText()).isEqualTo("final");
    assertThat(totals.path("sum").asLong()).isEqualTo(sum);
  }

  private static List<Path> segments(Path data) {
    try (Stream<Path> paths = Files.walk(data.resolve("history"))) {
      return paths.filter(path -> path.toString().matches(".*/archive-.*\\.history")).toList();
    } catch (IOException | UncheckedIOException deletedMeanwhile) {
      return List.of();
    }
  }
}
