package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.HttpTestClient.SentEvent;
import io.tidemark.server.http.OnCluster;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@OnCluster
@Tag("slow")
class ResumedStreamTest {
  @Test
  void aResumedStreamTakesBackWhatTheEarlierOneShowed() {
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
    KnownBug.expectFailure(
        "resumed-stream-keeps-a-provisional-row",
        () -> assertThat(resumed).anyMatch(event -> event.data().get("window").asLong() == next));
  }
}
