package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(240)
class RemovedTokenTest {
  private final CompletableFuture<Answer> end = new CompletableFuture<>();
  private volatile long completeBefore;

  @Test
  void aSubscriptionGoesOnWhileANodeTakesItsTokenAndThenSaysWhyItEnds(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(1).secure(true)).awaitReady()) {
      String token = new Credentials(dir).token(Permission.READ);
      var config =
          new ClientConfig(cluster.addresses())
              .token(token)
              .trust(cluster.file().security().authority());
      try (TidemarkClient client = TidemarkClient.connect(config)) {
        client.subscribe(Interest.ALL_FINALS, Position.at(now()), new Listener());
        Path file = dir.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replace(hash(token), hash("another")));

        for (int node = 0; node < 2; node++) {
          restart(cluster, node);
        }
        long restarted = now();
        while (completeBefore <= restarted && !end.isDone()) {
          Thread.sleep(50);
        }
        assertThat(end).isNotDone();

        restart(cluster, 2);
        assertThat(end).succeedsWithin(Duration.ofSeconds(60)).asString().contains("token");
      }
    }
  }

  private static void restart(LocalCluster cluster, int node) {
    cluster.kill(node);
    cluster.startNode(node);
    cluster.awaitReady();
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
