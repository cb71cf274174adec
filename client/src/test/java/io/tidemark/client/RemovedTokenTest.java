package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.server.launch.NodeProcess;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@Timeout(240)
class RemovedTokenTest {
  private final CompletableFuture<Answer> end = new CompletableFuture<>();
  private volatile long completeBefore;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSubscriptionGoesOnWhileANodeTakesItsTokenAndThenSaysWhyItEnds(
      boolean lastNodeRestarts, @TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(1).secure(true)).awaitReady()) {
      String token = new Credentials(dir).token(Permission.READ);
      Path file = dir.resolve(ClusterFile.NAME);
      String withoutToken = Files.readString(file).replace(hash(token), hash("another"));
      // Nodes reload their file, so the last one needs its own in order to keep the token.
      Path ownFile = Files.copy(file, dir.resolve("last.toml"));
      cluster.kill(2);
      Process last = startLastNode(cluster, ownFile);
      try (TidemarkClient client =
          TidemarkClient.connect(config(cluster, cluster.addresses(), token))) {
        ClientConfig lastAlone = config(cluster, List.of(cluster.address(2)), token);
        while (catchThrowable(() -> TidemarkClient.connect(lastAlone).close()) != null) {
          assertThat(last.isAlive()).isTrue();
          Thread.sleep(50);
        }
        client.subscribe(Interest.ALL_FINALS, Position.at(now()), new Listener());

        Files.writeString(file, withoutToken);
        for (int node = 0; node < 2; node++) {
          cluster.kill(node);
          cluster.startNode(node);
          awaitRefusal(cluster, node, token);
          cluster.awaitReady(node, Duration.ofSeconds(90));
        }
        // By then the subscriber has dialled both nodes again, and been refused.
        long refused = now() + 5 * Micros.SECOND;
        while (completeBefore <= refused && !end.isDone()) {
          Thread.sleep(50);
        }
        assertThat(end).isNotDone();

        if (lastNodeRestarts) {
          last.destroyForcibly().waitFor();
        }
        Files.writeString(ownFile, withoutToken);
        last = lastNodeRestarts ? startLastNode(cluster, ownFile) : last;
        awaitRefusal(cluster, 2, token);
        assertThat(end).succeedsWithin(Duration.ofSeconds(60)).asString().contains("token");
      } finally {
        last.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startLastNode(LocalCluster cluster, Path file) throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx512m",
            "-Dtidemark.tethered=true",
            "-cp",
            System.getProperty("java.class.path"),
            NodeProcess.class.getName(),
            file.toString(),
            cluster.cluster().name(2))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.log(2).toFile()))
        .start();
  }

  private static ClientConfig config(LocalCluster cluster, List<String> addresses, String token)
      throws IOException {
    return new ClientConfig(addresses).token(token).trust(cluster.file().security().authority());
  }

  private static void awaitRefusal(LocalCluster cluster, int node, String token)
      throws IOException, InterruptedException {
    ClientConfig config = config(cluster, List.of(cluster.address(node)), token);
    while (!String.valueOf(catchThrowable(() -> TidemarkClient.connect(config).close()))
        .contains("The token is missing or unknown")) {
      Thread.sleep(50);
    }
  }

  private static String hash(String token) throws NoSuchAlgorithmException {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  private final class Listener implements Subscription.Listener {
    @Override
    public void onFinal(ResultBlock block, int owner) {}

    @Override
    public void onCompleteBefore(long window) {
      completeBefore = window;
    }

    @Override
    public void onEnd(Answer why) {
      end.complete(why);
    }
  }
}
