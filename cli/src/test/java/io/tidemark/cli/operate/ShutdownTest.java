package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.BatchListener;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(300)
class ShutdownTest {
  @TempDir private Path dir;

  @Test
  void sigtermLeavesNoReceiptInDoubtAndSendsReadersAway() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(new LocalSpec(dir).nodes(6).wan(true)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      long future = (System.currentTimeMillis() / 1_000 + 100) * Micros.SECOND;
      var stream = get(http, cluster.address(0) + "/v1/results");
      var longPoll = get(http, cluster.address(0) + "/v1/windows/" + future + "/keys/m?wait=200s");
      var attempts = new Attempts();
      send(client, attempts, () -> attempts.savedAtFirstNode.get() > 50);

      var stopped = CompletableFuture.runAsync(() -> cluster.terminate(0));
      send(client, attempts, stopped::isDone);
      OperatorCalls.until(() -> attempts.open.get() == 0);

      assertThat(attempts.inDoubt).hasValue(0);
      assertThat(attempts.unsaved).hasValue(0);
      assertThat(stream.get().body()).contains("event: problem", "shutting down");
      assertThat(longPoll.get().statusCode()).isEqualTo(503);
      assertThat(Files.readString(cluster.log(0))).contains("Stopped, as asked.");
      cluster.startNode(0);
      cluster.awaitReady();
    }
  }

  private static CompletableFuture<HttpResponse<String>> get(HttpClient http, String url) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void send(TidemarkClient client, Attempts attempts, BooleanSupplier enough)
      throws InterruptedException {
    while (!enough.getAsBoolean()) {
      EventWriter run = new EventWriter(64);
      run.add(
          Event.authorization("a" + System.nanoTime(), "m", 1)
              .withSent(System.currentTimeMillis() * Micros.MILLI));
      attempts.open.incrementAndGet();
      assertThat(client.trySend(0, run.toBytes(), 1, attempts)).isTrue();
      Thread.sleep(5);
    }
  }

  private static final class Attempts implements BatchListener {
    final AtomicInteger open = new AtomicInteger();
    final AtomicInteger savedAtFirstNode = new AtomicInteger();
    final AtomicInteger inDoubt = new AtomicInteger();
    final AtomicInteger unsaved = new AtomicInteger();

    @Override
    public void onAttempt(int node, int[] positions, Receipts receipts) {
      if (node == 0 && (receipts == null || receipts.usual() instanceof Receipt.Unknown)) {
        inDoubt.incrementAndGet();
      } else if (node == 0 && receipts.usual() instanceof Receipt.Saved) {
        savedAtFirstNode.incrementAndGet();
      }
    }

    @Override
    public void onSettled(Receipts outcome) {
      unsaved.addAndGet(outcome.usual() instanceof Receipt.Saved ? 0 : 1);
    }

    @Override
    public void onDone() {
      open.decrementAndGet();
    }
  }
}
