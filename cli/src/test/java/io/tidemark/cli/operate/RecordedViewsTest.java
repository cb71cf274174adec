package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.time.Micros;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.3.0 has replaced, cut short and dropped views, and given out ids for their alerts. */
@Timeout(300)
class RecordedViewsTest {
  private final RecordedCluster recorded = new RecordedCluster("0.3.0/changed-views");
  @TempDir private Path dir;
  @TempDir private Path files;

  @Test
  void theAuditGivesTheAlertsThatItsSubscriberGot() throws Exception {
    recorded.unpack(dir);
    List<JsonNode> alerts = alertsOf(recorded.facts().get("alerts").valueStream().toList());
    Path got = Files.write(files.resolve("got"), alerts.stream().map(JsonNode::toString).toList());

    var outcome =
        tidemark(
            "audit",
            "--dir",
            dir,
            "--view=spend",
            "--check-alerts",
            got,
            "--alerts",
            files.resolve("all"));

    assertThat(outcome.exit()).as(outcome.out() + outcome.err()).isZero();
    assertThat(
            Files.readAllLines(files.resolve("all")).stream()
                .map(HttpTestClient::parse)
                .map(RecordedViewsTest::withoutVersion))
        .containsExactlyElementsOf(alerts);
  }

  @Tag("slow")
  @Test
  void eachOfItsIdsLeadsToExactlyTheRestUnlessItsViewWasDropped() throws Exception {
    recorded.moveTo(dir);
    List<JsonNode> events = recorded.facts().get("alerts").valueStream().toList();
    String span =
        "/v1/views/spend/alerts?to="
            + (recorded.facts().get("stopped").asLong() - 5 * Micros.SECOND);

    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(4))).awaitReady()) {
      var node = new HttpTestClient(cluster.address(0), null);
      for (int seen = 0; seen < events.size(); seen++) {
        String id = events.get(seen).get("id").asText();
        assertThat(node.firstEvents(999, span, "Last-Event-ID", id))
            .as("after %s", id)
            .map(event -> withoutVersion(event.data()))
            .filteredOn(data -> data.has("grade"))
            .isEqualTo(alertsOf(events.subList(seen + 1, events.size())));
      }

      JsonNode dropped = recorded.facts().get("dropped");
      String id = dropped.get(dropped.size() - 2).get("id").asText();
      // The second is as 0.2.0 gave them, without a key or a view.
      for (String refused : List.of(id, id.substring(0, id.indexOf('-') + 1))) {
        assertThat(node.get("/v1/views/again/alerts", "Last-Event-ID", refused))
            .matches(reply -> reply.status() == 404 && reply.body().contains("dropped"));
      }
      assertThat(
              node.firstEvents(1, "/v1/views/again/alerts?from=0")
                  .get(0)
                  .data()
                  .get("version")
                  .asInt())
          .isEqualTo(2);
    }
  }

  private static List<JsonNode> alertsOf(List<JsonNode> events) {
    return events.stream().map(event -> event.get("alert")).filter(JsonNode::isObject).toList();
  }

  private static JsonNode withoutVersion(JsonNode alert) {
    return ((ObjectNode) alert).without("version");
  }
}
