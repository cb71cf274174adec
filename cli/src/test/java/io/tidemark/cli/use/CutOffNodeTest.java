package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.Main;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of reader starts on a node that is cut off from the others, but not from clients. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CutOffNodeTest {
  private static final String PAYMENT =
      "[{\"id\": \"a1\", \"key\": \"shop\", \"kind\": \"authorization\", \"amount\": 4200, \"sent\": %d}]";

  @Test
  void itSaysThatItCannotKnowAndItsReadersMoveOn(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      HttpTestClient cutOff = new HttpTestClient(cluster.address(0), null);
      HttpTestClient healthy = new HttpTestClient(cluster.address(1), null);
      CompletableFuture<Long> subscribed = firstSum(client);
      cluster.faults().cut(Set.of(0));
      SharedClusters.await(
          () ->
              healthy.post("/v1/events", PAYMENT.formatted(SharedClusters.now())).status() == 200);

      CompletableFuture<String> tailed = CompletableFuture.supplyAsync(() -> tail(cluster));
      assertThat(cutOff.get("/v1/keys/shop/events/a1").problem()).isEqualTo("503 unavailable");
      assertThat(cutOff.firstEvents(2, "/v1/results"))
          .singleElement()
          .extracting(HttpTestClient.SentEvent::data)
          .matches(problem -> problem.get("code").asText().equals("behind"))
          .matches(problem -> problem.get("retry").asBoolean());
      String totals = "/v1/totals?key=shop&last=2";
      assertThat(cutOff.get(totals).problem()).isEqualTo("503 unavailable");
      assertThat(cutOff.get(totals + "&allow_stale=true").status()).isEqualTo(200);
      assertThat(healthy.get(totals).status()).isEqualTo(200);
      JsonNode result = HttpTestClient.parse(tailed.get());
      assertThat(result.at("/totals/sum_high").asLong()).isEqualTo(4200);
      assertThat(subscribed.get()).isEqualTo(4200);
      assertThat(client.findEvent("shop", Kind.AUTHORIZATION, "a1", null, Duration.ZERO).get())
          .isPresent();
      assertDeniesNoNewView(cutOff, healthy);
    }
  }

  private static void assertDeniesNoNewView(HttpTestClient cutOff, HttpTestClient healthy) {
    String sql =
        """
        CREATE VIEW v AS SELECT key, COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
        GROUP BY key, window_start, window_end
        """;
    SavedEventsFixture.runSql(healthy, sql);
    for (String path : List.of("views/v/keys/shop", "views/v/alerts", "views", "fields")) {
      assertThat(cutOff.get("/v1/" + path).problem()).as(path).isEqualTo("503 unavailable");
    }
    assertThat(healthy.get("/v1/views/w/keys/shop").problem()).isEqualTo("404 not-found");
  }

  private static String tail(LocalCluster cluster) {
    var out = new StringWriter();
    String urls = "--url=" + String.join(",", cluster.addresses());
    Main.commandLine().setOut(new PrintWriter(out)).execute("tail", urls, "--json", "--count=1");
    return out.toString();
  }

  private static CompletableFuture<Long> firstSum(TidemarkClient client) {
    CompletableFuture<Long> sum = new CompletableFuture<>();
    client.subscribe(
        Interest.ALL_FINALS,
        Position.at(0),
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {
            sum.complete(block.toList().get(0).totals().sumHigh());
          }

          @Override
          public void onEnd(Answer why) {
            sum.completeExceptionally(new AssertionError(why));
          }
        });
    return sum;
  }
}
