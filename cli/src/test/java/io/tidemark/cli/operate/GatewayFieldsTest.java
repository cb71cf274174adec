package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.time.Micros;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real gateway that outlives the columns or the settings of its cluster. */
@Tag("slow")
@Timeout(240)
class GatewayFieldsTest {
  private static final int PRODUCERS = 8;

  private final OperatorCalls calls = new OperatorCalls(null, null);
  private final Set<String> outcomes = ConcurrentHashMap.newKeySet();

  @Test
  void aLostColumnsValuesAreNotSavedInTheColumnThatTakesItsPlace(@TempDir Path dir)
      throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(PRODUCERS);
    try (LocalCluster local =
        LocalCluster.start(new LocalSpec(dir).nodes(1).gateways(1)).awaitReady()) {
      String node = local.address(0);
      String gateway = local.gateways().address(0);
      addColumn(node, "card");
      until(() -> send(gateway, "before", "card").equals("saved"));
      local.kill(0);
      local.wipe(0);
      local.startNode(0);
      until(() -> calls.call("GET", node + "/healthz", "").statusCode() == 200);
      succeed("found", "--dir", dir);
      local.awaitReady();

      List<Future<?>> producers = new ArrayList<>();
      for (int i = 0; i < PRODUCERS; i++) {
        String name = "p" + i;
        producers.add(threads.submit(() -> sendCardsUntilRefusedForGood(gateway, name)));
      }
      until(() -> !outcomes.isEmpty());
      addColumn(node, "country");
      for (Future<?> producer : producers) {
        producer.get();
      }

      assertThat(outcomes).contains("malformed").doesNotContain("saved");
      until(() -> send(gateway, "after", "country").equals("saved"));
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void aGatewayTakesTheSettingsOfAClusterThatIsFoundedAnew(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(1).gateways(1).settings(Map.of("window", "10s"));
    try (LocalCluster local = LocalCluster.start(spec).awaitReady()) {
      String gateway = local.gateways().address(0);
      calls.save(gateway, "before", 1);
      local.kill(0);
      local.wipe(0);
      Path file = dir.resolve(ClusterFile.NAME);
      Files.writeString(
          file, Files.readString(file).replaceAll("(?m)^window *=.*$", "window = \"100ms\""));
      local.startNode(0);
      until(() -> calls.call("GET", local.address(0) + "/healthz", "").statusCode() == 200);
      succeed("found", "--dir", dir);
      local.awaitReady();

      for (int i = 0; i < 3; i++) {
        String result = calls.save(gateway, "after-" + i, 1);
        String lookUp = local.address(0) + "/v1/keys/m/events/after-" + i + "?wait=60s";
        assertThat(result).contains("/" + calls.get(lookUp).get("window").asLong() + "/");
      }
    }
  }

  private int sendCardsUntilRefusedForGood(String gateway, String name) throws Exception {
    for (int sent = 1; ; sent++) {
      String outcome = send(gateway, name + "-" + sent, "card");
      outcomes.add(outcome);
      if (outcome.equals("malformed")) {
        return sent;
      }
    }
  }

  private void addColumn(String node, String name) throws Exception {
    String statement = "ALTER TABLE events ADD COLUMN " + name + " STRING";
    assertThat(calls.call("POST", node + "/v1/sql", statement).statusCode()).isEqualTo(200);
  }

  /** Gives the refusal's code, or else the receipt's status. */
  private String send(String gateway, String id, String column) throws Exception {
    String event =
        "[{\"id\": \"%s\", \"key\": \"m\", \"kind\": \"signal\", \"sent\": %d, \"%s\": \"x\"}]"
            .formatted(id, System.currentTimeMillis() * Micros.MILLI, column);
    JsonNode receipt =
        OperatorCalls.JSON
            .readTree(calls.call("POST", gateway + "/v1/events", event).body())
            .path(0);
    return receipt.path("code").asText(receipt.path("status").asText());
  }
}
