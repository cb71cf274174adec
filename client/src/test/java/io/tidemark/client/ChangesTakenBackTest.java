package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that knows of a fourth node, as after a restore from before that one joined. */
@Tag("slow")
@Timeout(180)
class ChangesTakenBackTest {
  private final ClientLoop loop = new ClientLoop();

  @AfterEach
  void stop() {
    loop.stop();
  }

  @Test
  void itTakesTheClustersMembersAndLaterStatements(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3)).awaitReady()) {
      ClusterMetadata unchanged = withFourthNode(cluster, -600);
      fetchSchema(unchanged);
      assertThat(unchanged.layout().cluster().size()).isEqualTo(3);
      assertThat(unchanged.layout().state(3)).isEqualTo(MemberState.REMOVED);

      ClusterMetadata ahead = withFourthNode(cluster, 600);
      fetchSchema(ahead);
      assertThat(ahead.layout().cluster().size()).as("the node may yet hear of it").isEqualTo(4);

      ClusterMetadata changed = withFourthNode(cluster, -600);
      HttpRequest sql =
          HttpRequest.newBuilder(URI.create(cluster.addresses().get(0) + "/v1/sql"))
              .header("Idempotency-Key", "once")
              .POST(HttpRequest.BodyPublishers.ofString("ALTER TABLE events ADD card STRING"))
              .build();
      HttpClient http = HttpClient.newHttpClient();
      int status;
      do {
        status = http.send(sql, HttpResponse.BodyHandlers.discarding()).statusCode();
      } while (status == 503);
      assertThat(fetchSchema(changed).field("card")).isPresent();
      assertThat(changed.layout().cluster().size()).isEqualTo(3);
    }
  }

  private ClusterMetadata withFourthNode(LocalCluster cluster, long joinedInSeconds) {
    var config = new ClientConfig(cluster.addresses());
    var real = onLoop(() -> ClusterMetadata.introduce(loop, config, cluster.addresses().get(0)));
    var join =
        new Proposal(
            System.currentTimeMillis() * Micros.MILLI + joinedInSeconds * Micros.SECOND,
            1,
            new MemberChange.Join(List.of(new MemberChange.Joiner("fourth", 0, Map.of()))));
    List<String> addresses = real.directory().addresses();
    var directory =
        new ClusterDirectory(
            real.directory().founding(),
            List.of(join),
            Stream.concat(addresses.stream(), Stream.of(addresses.get(0))).toList());
    return new ClusterMetadata(
        loop, config, new ClusterMetadata.Bootstrap(real.address(), real.welcome(), directory));
  }

  /** Asks again for as long as a busy machine leaves no node sure. */
  private Schema fetchSchema(ClusterMetadata nodes) {
    Schema schema;
    do {
      schema = onLoop(() -> new SchemaFetcher(loop, nodes).fetch().exceptionally(unsure -> null));
    } while (schema == null);
    return schema;
  }

  private <T> T onLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, loop::execute).join().join();
  }
}
