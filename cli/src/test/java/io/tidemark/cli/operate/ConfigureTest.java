package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.cli.members.AddLocalMembers;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator changes the placement and the regions of real processes. */
@Tag("slow")
@Timeout(400)
class ConfigureTest {
  private static final String OHIO =
      "region.ohio=virginia:12,us-west:50,london:88,frankfurt:100,singapore:210,tokyo:135";

  @TempDir private Path dir;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @Test
  void placementAndRegionsChangeUnderLoadAndOutlastARestart() throws Exception {
    LocalCluster.start(
            new LocalSpec(dir).nodes(5).perProcess(2).settings(SteadyLoad.SETTINGS).detached(true))
        .awaitReady();
    Path firstFile = Files.copy(dir.resolve(ClusterFile.NAME), dir.resolve("first.toml"));
    assertThat(tidemark("configure", "--dir", dir, "window=2s").err()).contains("window is fixed");
    assertThat(tidemark("configure", "--dir", dir, "survive").exit()).isEqualTo(2);
    assertThat(tidemark("configure", "--dir", dir, "--dry-run", "survive=two-nodes").out())
        .contains("would survive the loss of any two nodes");
    assertThat(members().get("version").asInt()).isZero();

    SteadyLoad load = new SteadyLoad(LocalCluster.open(dir));
    try (load) {
      load.awaitSavedAt(0);
      configure(OHIO);
      succeed("members", "add", "--dir", dir, "--region", "ohio");
      JsonNode outcome = configure("survive=two-nodes", "owner_regions=ohio,london,singapore");
      assertThat(outcome.get("survives_nodes").asInt()).isEqualTo(2);
      assertThat(outcome.get("owner_regions"))
          .map(JsonNode::asText)
          .containsExactly("london", "singapore", "ohio");
      load.awaitSavedAt(5);
    }
    load.assertEveryNodeCountsWhatWasSaved(LocalCluster.open(dir));
    assertThat(configure("survive=two-nodes").get("version")).isEqualTo(members().get("version"));
    assertThat(ClusterFile.read(dir.resolve(ClusterFile.NAME)).cluster())
        .isEqualTo(ClusterFile.read(firstFile).cluster());

    succeed("down", "--dir", dir);
    Folders.delete(LocalCluster.open(dir).dataFolder(2));
    succeed("up", "--dir", dir, "--detach");
    until(() -> members().get("whole").asBoolean());
    assertThat(members().get("survives_nodes").asInt()).isEqualTo(2);
    load.assertEveryNodeCountsWhatWasSaved(LocalCluster.open(dir));
    succeed("down", "--dir", dir);
    succeed("audit", "--dir", dir);
  }

  @Test
  void keepChangesOnARunningClusterAndWhatItRemovedStaysRemoved() throws Exception {
    var settings = Map.of("horizon", "1s");
    LocalCluster cluster =
        LocalCluster.start(
                new LocalSpec(dir).nodes(3).perProcess(1).settings(settings).detached(true))
            .awaitReady();
    String node = cluster.address(0);
    long sent = calls.get(node + "/v1/status").get("now").asLong();
    String result = "/v1/windows/" + calls.send(node, "old", 7, sent).get("window") + "/keys/m";
    calls.awaitFinalSum(node, result, 7);

    assertThat(tidemark("configure", "--dir", dir, "--dry-run", "keep=1s").out())
        .contains("would be kept for 1s");
    assertThat(configure("keep=1s").get("keep").asText()).isEqualTo("1s");
    until(() -> calls.call("GET", node + result, "").statusCode() == 410);
    configure("keep=0");
    succeed("down", "--dir", dir);
    succeed("up", "--dir", dir, "--detach");

    for (String address : LocalCluster.open(dir).addresses()) {
      until(() -> calls.call("GET", address + result, "").statusCode() == 410);
      assertThat(calls.get(address + "/v1/status").at("/settings/keep").asText()).isEqualTo("0");
    }
    succeed("audit", "--dir", dir);
  }

  @Test
  void theOldValuesTakeBackAChangeThatStillWaitsForAHold() throws Exception {
    var settings = Map.of("survive", "two-nodes", "horizon", "120s");
    String node =
        LocalCluster.start(
                new LocalSpec(dir).nodes(5).perProcess(5).settings(settings).detached(true))
            .awaitReady()
            .address(0);
    until(
        () -> {
          String from =
              "{\"from\": %d}"
                  .formatted(calls.get(node + "/v1/status").get("now").asLong() + 500_000);
          return calls.call("PUT", node + "/v1/holds/h", from).statusCode() == 200;
        });
    long heldAtMicros = calls.get(node + "/v1/status").at("/holds/h").asLong();
    until(() -> calls.get(node + "/v1/status").get("now").asLong() > heldAtMicros + 1_000_000);
    String survive = "{\"settings\": {\"survive\": \"%s\"}}";

    assertThat(calls.call("POST", node + "/v1/configure", survive.formatted("one")).statusCode())
        .isEqualTo(503);
    assertThat(
            calls.call("POST", node + "/v1/configure", survive.formatted("two-nodes")).statusCode())
        .isEqualTo(503);

    calls.call("DELETE", node + "/v1/holds/h", "");
    assertThat(configure("survive=two-nodes").get("survives_nodes").asInt()).isEqualTo(2);
    assertThat(members().get("version").asInt()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void aClusterOfAnEarlierReleaseComesToOutliveTwoNodesAndKeepsItsAnswers() throws Exception {
    var recorded = new RecordedCluster("926ea8bf/changed-members");
    recorded.moveTo(dir);
    LocalCluster local =
        LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(20)).detached(true));
    local.awaitReady();
    addNodeWithTheRecordedTime(local);
    assertThat(members().get("survives").asText()).isEqualTo("one");

    JsonNode outcome = configure("survive=two-nodes", "owner_regions=virginia,frankfurt,tokyo");

    assertThat(outcome.get("survives_nodes").asInt()).isEqualTo(2);
    local.reload();
    List<Integer> killed = local.nodes().subList(0, 2);
    killed.forEach(local::kill);
    String survivor = local.address(local.nodes().get(2));
    new RecordedAnswers(recorded).assertGivenBy(survivor);
    long sent = calls.get(survivor + "/v1/status").get("now").asLong();
    until(
        () ->
            calls
                .send(survivor, "after-the-move", 7, sent)
                .path("status")
                .asText()
                .equals("saved"));
    JsonNode event = calls.get(survivor + "/v1/keys/m/events/after-the-move?wait=60s");
    calls.awaitFinalSum(survivor, "/v1/windows/" + event.get("window") + "/keys/m", 7);
    succeed("down", "--dir", dir);
    succeed("audit", "--dir", dir);
  }

  /** {@code members add} would give it today's. */
  private void addNodeWithTheRecordedTime(LocalCluster local) throws Exception {
    var client = new MembersClient(local.addresses(), null, null);
    new AddLocalMembers(local, client, new PrintWriter(Writer.nullWriter()))
        .add(1, "tokyo", place -> local.file().node(0).simulatedClock(), Set.of());
  }

  private JsonNode configure(String... values) throws Exception {
    return json(Stream.concat(Stream.of("configure"), Stream.of(values)));
  }

  private JsonNode members() throws Exception {
    return json(Stream.of("members", "list"));
  }

  private JsonNode json(Stream<String> words) throws Exception {
    OperatorCalls.Outcome outcome =
        tidemark(Stream.concat(words, Stream.of("--json", "--dir=" + dir)).toArray());
    assertThat(outcome.out()).as(outcome.err()).isNotEmpty();
    return JSON.readTree(outcome.out());
  }
}
