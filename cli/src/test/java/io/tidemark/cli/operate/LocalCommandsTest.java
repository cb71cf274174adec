package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class LocalCommandsTest {
  @TempDir private Path dir;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @Test
  void aClusterSurvivesItsOperator() throws Exception {
    succeed(
        "up", "--dir", dir, "--nodes", 3, "--per-process", 2, "--set", "within=20ms", "--detach");
    LocalCluster local = LocalCluster.open(dir);
    JsonNode listed = OperatorCalls.JSON.readTree(dir.resolve("nodes.json").toFile()).get(2);
    String london = listed.get("http").asText();
    assertThat(listed.get("name").asText()).isEqualTo("london-0");
    assertThat(local.pids()).hasSize(2).contains(listed.get("pid").asLong());
    String result = calls.save(london, "a", 42);

    // A clock is broken and repaired.
    succeed("fault", "--dir", dir, "clock", "london-0", "--jump-ms", -3_600_000);
    until(() -> calls.send(london, "s", 0).path("code").asText().equals("clock-untrusted"));
    succeed("fault", "--dir", dir, "clock", "london-0", "--reset");
    calls.awaitReady(london);

    // A node misses the end of a cut because it is stopped, and comes back with no disk.
    succeed("fault", "--dir", dir, "cut", "london-0");
    until(() -> !calls.send(london, "s", 0).path("status").asText().equals("saved"));
    local.wipe(2);
    succeed("fault", "--dir", dir, "heal");
    succeed("start", "--dir", dir, "london-0");
    assertThat(local.pid(2)).isNotEqualTo(listed.get("pid").asLong());
    calls.awaitReady(london);

    // A changed setting is refused before anything is stopped.
    Outcome changed =
        tidemark("up", "--dir", dir, "--nodes", 3, "--set", "within=10ms", "--detach");
    assertThat(changed.exit()).isEqualTo(1);
    assertThat(changed.err()).contains("within is 10ms", "made with 20ms");
    assertThat(local.pids()).hasSize(2);

    // Even a paused process goes down, and the same cluster comes up again.
    local.pause(0);
    succeed("down", "--dir", dir);
    assertThat(local.pids()).isEmpty();
    succeed("up", "--dir", dir, "--nodes", 3, "--detach");
    calls.awaitFinalSum(london, result, 42);
  }

  @Test
  void aJumpOfMostClocksWaitsForAnOperator() throws Exception {
    succeed("up", "--dir", dir, "--nodes", 3, "--per-process", 3, "--detach");
    LocalCluster local = LocalCluster.open(dir);
    assertThat(tidemark("clock", "accept", "--dir", dir).out()).contains("no jump");
    for (int node = 0; node < 3; node++) {
      succeed("fault", "--dir", dir, "clock", local.cluster().name(node), "--jump-ms", 3_600_000);
    }
    until(() -> tidemark("status", "--dir", dir).out().contains("tidemark clock accept --url"));
    until(
        () ->
            calls
                .send(local.address(2), "s", 0)
                .path("detail")
                .asText()
                .contains("clocks have jumped"));

    assertThat(tidemark("clock", "accept", "--dir", dir).out()).contains("Accepted a jump of 3,");
    calls.awaitReady(local.address(2));
    long jumped = (System.currentTimeMillis() + 3_600_000) * 1_000;
    assertThat(calls.send(local.address(2), "s", 0, jumped).path("earliest").asLong() / 1_000)
        .isGreaterThan(System.currentTimeMillis() + 3_000_000);
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    int first = Ports.findFree(6);
    try (var squatter = new ServerSocket(first + 4)) {
      Outcome outcome = tidemark("up", "--dir", dir, "--nodes", 3, "--port", first, "--detach");

      assertThat(outcome.exit()).isEqualTo(1);
      assertThat(outcome.err()).contains("Port " + (first + 4) + " is in use");
    }
  }

  @Test
  void mistakesGetAnExplanationAndNoStackTrace() {
    assertThat(tidemark("up", "--dir", dir, "--nodes", 3, "--set", "grace=soon").err())
        .startsWith("Bad setting grace");
    assertThat(tidemark("up", "--dir", dir, "--nodes", 0).err()).startsWith("--nodes is 0");
    assertThat(tidemark("start", "--dir", dir, "london-0").err())
        .startsWith("There is no cluster file");
  }

  @Test
  void sizesThatAreNotAllowedAreRefusedBeforeAnythingIsWritten() {
    for (Outcome refused :
        List.of(
            tidemark("up", "--dir", dir, "--nodes", 2),
            tidemark("up", "--dir", dir, "--nodes", 4, "--set", "replicas=5"),
            tidemark("init", "--dir", dir, "--hosts", "a,b"))) {
      assertThat(refused.exit()).isEqualTo(1);
      assertThat(refused.err()).startsWith("A cluster can't have");
    }
    assertThat(tidemark("up", "--dir", dir, "--nodes", 3, "--set", "replicas=2").err())
        .contains("replicas must be 3 or 5");
    assertThat(dir.resolve("cluster.toml")).doesNotExist();
  }

  @Test
  void initOffersAHorizonForKafkaUnlessOneIsChosen() {
    assertThat(saidByInit("a", "within=20ms"))
        .contains("horizon is 30s", "Kafka", "--set horizon=10m");
    assertThat(saidByInit("b", "horizon=1m")).contains("Wrote").doesNotContain("Kafka");
  }

  private String saidByInit(String folder, String setting) {
    PrintStream before = System.err;
    var said = new ByteArrayOutputStream();
    System.setErr(new PrintStream(said, true, StandardCharsets.UTF_8));
    try {
      succeed("init", "--dir", dir.resolve(folder), "--insecure", "--set", setting);
    } finally {
      System.setErr(before);
    }
    return said.toString(StandardCharsets.UTF_8);
  }

  @Test
  void downLeavesAStrangerWithAReusedPidAlone() throws Exception {
    succeed("init", "--dir", dir, "--insecure");
    Process stranger = new ProcessBuilder("sleep", "60").start();
    try {
      Files.writeString(dir.resolve("nodes.json"), "[{\"pid\": " + stranger.pid() + "}]");

      succeed("down", "--dir", dir);

      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void aStoppedNodeIsNotMistakenForAnotherThatNowHasItsPid() throws Exception {
    LocalCluster local = LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(2));
    try (local) {
      long sibling = local.pid(0);
      local.kill(2);
      setPid(local.pid(2), sibling);
      assertStoppedAndStartable(local);

      // Linux numbers threads and processes alike, and shows a thread's command line too.
      Path threads = Path.of("/proc/" + sibling + "/task");
      if (Files.isDirectory(threads)) {
        until(() -> threads.toFile().list().length > 1);
        long thread =
            Stream.of(threads.toFile().list())
                .mapToLong(Long::parseLong)
                .filter(id -> id != sibling)
                .min()
                .orElseThrow();
        local.kill(2);
        setPid(local.pid(2), thread);
        assertStoppedAndStartable(local);
      }
    }
  }

  private void setPid(long from, long to) throws IOException {
    Path nodes = dir.resolve("nodes.json");
    Files.writeString(
        nodes, Files.readString(nodes).replace("\"pid\":" + from + ",", "\"pid\":" + to + ","));
  }

  /** As seen by the command that started the cluster, and by a later one. */
  private void assertStoppedAndStartable(LocalCluster starter) {
    for (LocalCluster local : List.of(starter, LocalCluster.open(dir))) {
      assertThat(local.running(2)).isFalse();
      local.terminate(2);
      local.kill(2);
      assertThat(local.running(0)).isTrue();
    }
    assertThat(starter.startNode(2)).isTrue();
    assertThat(starter.pids()).hasSize(2);
  }
}
