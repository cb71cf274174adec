package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@OnCluster
class DashboardTest {
  private static final Path DOCS = Path.of("../docs");

  @Test
  void everyQueryGivesANumberInAPrometheusThatIsSetUpAsDocumented(@TempDir Path dir)
      throws Exception {
    assertThat(ProgramRun.run("", "prometheus", "--version").exit()).isZero();
    List<String> unanswered =
        new ObjectMapper()
            .readTree(DOCS.resolve("dashboard.json").toFile())
            .findValuesAsText("expr");
    assertThat(unanswered).isNotEmpty();
    try (var cluster = LocalCluster.start(new LocalSpec(dir).nodes(1).secure(true)).awaitReady()) {
      String listen = cluster.freeAddresses(1, List.of()).get(0).client().toString();
      Process server = startPrometheus(cluster, listen);
      try {
        var prometheus = new HttpTestClient("http://" + listen, null);
        var node = new HttpTestClient(cluster.address(0), cluster.sslContext());
        Instant limit = Instant.now().plusSeconds(120);
        SharedClusters.await(
            () -> {
              node.post(
                  "/v1/events",
                  """
                  [{"id": "%d", "key": "k", "kind": "signal", "sent": %1$d}]"""
                      .formatted(SharedClusters.now()),
                  "Authorization",
                  "Bearer " + cluster.token());
              unanswered.removeIf(query -> givesANumber(prometheus, query));
              return unanswered.isEmpty() || Instant.now().isAfter(limit);
            });
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
    assertThat(unanswered).isEmpty();
  }

  private static Process startPrometheus(LocalCluster cluster, String listen) throws Exception {
    Files.copy(DOCS.resolve("alerts.yml"), cluster.dir().resolve("alerts.yml"));
    Files.writeString(
        cluster.dir().resolve("prometheus.yml"),
        Files.readString(DOCS.resolve("prometheus.yml"))
            .replace("15s", "1s")
            .replaceFirst("a.example.*7400", cluster.address(0).replace("https://", "")));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=" + listen)
        .directory(cluster.dir().toFile())
        .redirectErrorStream(true)
        .redirectOutput(cluster.dir().resolve("prometheus.log").toFile())
        .start();
  }

  private static boolean givesANumber(HttpTestClient prometheus, String query) {
    String text = URLEncoder.encode(query.replace("$__rate_interval", "1m"), UTF_8);
    try {
      var reply = prometheus.get("/api/v1/query?query=" + text);
      return reply.status() == 200
          && reply.json().at("/data/result/0/value/1").asText().matches("-?\\d.*");
    } catch (CompletionException notYetListening) {
      return false;
    }
  }
}
