package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.HttpTestClient.SentEvent;
import io.tidemark.server.http.OnCluster;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
@Tag("slow")
class ResumedStreamTest {
  @Test
  void aResumedStreamTakesBackWhatTheEarlierOneShowed() throws IOException {
    HttpTestClient node = SharedClusters.node(0);
    long window = SavedEventsFixture.holdFreshWindow(node, "moved");
    long next = window + Micros.SECOND;
    SharedClusters.await(() -> SharedClusters.now() > next + Micros.SECOND);
    String stream = "/v1/results?key=moved&provisional=true&to=" + (next + 1);
    ArrayNode later = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(later, "moved", "a1", next, 100, 104).put("amount", 1200);
    SavedEventsFixture.save(node, later);
    SentEvent shown = node.firstEvents(1, stream + "&from=" + window).get(0);
    assertThat(shown.data().get("window").asLong()).isEqualTo(next);

    ArrayNode earlier = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(earlier, "moved", "a1", window, 100, 104).put("amount", 1200);
    SavedEventsFixture.save(node, earlier);
    node.call("DELETE", "/v1/holds/moved", "");
    node.get("/v1/results?key=moved&from=" + window + "&to=" + (next + 1));
    List<SentEvent> resumed = node.firstEvents(9, stream, "Last-Event-ID", window + "-");

    assertThat(resumed).anyMatch(event -> event.data().get("window").asLong() == window);
    assertThat(resumed)
        .filteredOn(event -> event.data().get("window").asLong() == next)
        .isNotEmpty()
        .allMatch(event -> event.data().at("/totals/count").asLong(-1) == 0);
    assertThat(provisionalInJava(window, next + 1))
        .isNotEmpty()
        .allMatch(result -> result.window() == next && result.totals().equals(Totals.ZERO));
  }

  private static List<Result> provisionalInJava(long fromMicros, long toMicros) throws IOException {
    List<Result> results = new ArrayList<>();
    var done = new CompletableFuture<List<Result>>().orTimeout(60, TimeUnit.SECONDS);
    try (var client =
        TidemarkClient.connect(new ClientConfig(SharedClusters.plain().addresses()))) {
      client.subscribe(
          new Interest(Stage.FINAL, KeyFilter.only(List.of("moved")), true).to(toMicros),
          Position.at(fromMicros),
          new Subscription.Listener() {
            @Override
            public void onFinal(ResultBlock block, int owner) {}

            @Override
            public void onProvisional(ResultBlock block, int owner) {
              results.addAll(block.toList());
            }

            @Override
            public void onFinished() {
              done.complete(results);
            }

            @Override
            public void onEnd(Answer why) {
              done.completeExceptionally(new AssertionError(why));
            }
          });
      return done.join();
    }
  }
}
