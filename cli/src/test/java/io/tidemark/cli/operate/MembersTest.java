package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.launch.NodeProcess;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes join and leave, as an operator would have them. */
@Tag("slow")
@Timeout(600)
class MembersTest {
  @TempDir private Path dir;

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesJoinAndLeaveUnderLoadAndThePastStaysReadable(boolean secure) throws Exception {
    LocalCluster.start(
            new LocalSpec(dir)
                .nodes(4)
                .perProcess(secure ? 1 : 2)
                .secure(secure)
                .settings(SteadyLoad.SETTINGS)
                .detached(true))
        .awaitReady();
    List<Long> foundersProcesses = LocalCluster.open(dir).pids();
    Path removedFolder = LocalCluster.open(dir).dataFolder(0);
    SteadyLoad load = new SteadyLoad(LocalCluster.open(dir));
    try (load) {
      load.awaitSavedAt(0);
      succeed("members", "add", "--dir", dir, "--count", 2);
      assertThat(listed()).endsWith("singapore-0", "tokyo-0").hasSize(6);
      assertThat(LocalCluster.open(dir).pids()).containsAll(foundersProcesses);
      load.awaitSavedAt(5);

      succeed("members", "remove", "--dir", dir, "virginia-0");
      assertThat(listed()).hasSize(5).doesNotContain("virginia-0");
      Folders.delete(removedFolder);
      load.awaitSavedAt(4);
    }
    load.assertEveryNodeCountsWhatWasSaved(LocalCluster.open(dir));

    // The changed cluster starts again, with the disk of a node that joined lost meanwhile.
    succeed("down", "--dir", dir);
    Folders.delete(LocalCluster.open(dir).dataFolder(5));
    succeed("up", "--dir", dir, "--detach");
    until(() -> members().get("whole").asBoolean());
    load.assertEveryNodeCountsWhatWasSaved(LocalCluster.open(dir));
    succeed("fault", "--dir", dir, "clock", "tokyo-0", "--reset");
    assertThat(tidemark("start", "--dir", dir, "virginia-0").err()).contains("has been removed");
    succeed("down", "--dir", dir);
    succeed("audit", "--dir", dir);
  }

  @Test
  void commandsThatAreInterruptedOrRaceLeaveOneOutcome() throws Exception {
    succeed("up", "--dir", dir, "--nodes", 3, "--detach");
    assertThat(tidemark("members", "remove", "--dir", dir, "london-0").err())
        .contains("Add nodes first");
    succeed("members", "add", "--dir", dir, "--dry-run");
    assertThat(members().get("version").asInt()).isZero();

    Thread interrupted = new Thread(() -> tidemark("members", "add", "--dir", dir));
    interrupted.start();
    until(() -> listed().size() == 4);
    interrupted.interrupt();
    interrupted.join();
    succeed("members", "add", "--dir", dir);
    assertThat(members().get("nodes")).hasSize(4);

    // Either removal alone is allowed, but not both.
    var first =
        CompletableFuture.supplyAsync(
            () -> removeBy(0, "london-0"), task -> new Thread(task).start());
    int second = removeBy(1, "frankfurt-0");
    assertThat(List.of(first.get(), second)).containsExactlyInAnyOrder(0, 1);
    assertThat(members().get("removed")).hasSize(1);

    // Those commands did not know the folder, so the removed node is started again, and stops.
    succeed("up", "--dir", dir, "--detach");
    assertThat(listed()).hasSize(3);
  }

  @Test
  void foundersWithEmptyDisksWaitIfTheirFileSaysThatANodeWasRemoved() throws Exception {
    succeed("up", "--dir", dir, "--nodes", 4, "--detach");
    until(() -> members().get("whole").asBoolean());
    LocalCluster local = LocalCluster.open(dir);
    succeed("members", "remove", "--dir", dir, local.cluster().name(3));
    succeed("down", "--dir", dir);

    Folders.delete(local.dataFolder(0));
    List<Process> started = new ArrayList<>();
    try {
      started.add(run(dir.resolve(ClusterFile.NAME), local.cluster().name(0)));
      awaitOutput(local.cluster().name(0), "It waits for a peer");
      for (int node = 1; node < 3; node++) {
        started.add(run(dir.resolve(ClusterFile.NAME), local.cluster().name(node)));
      }
      until(() -> tidemark("members", "list", "--dir", dir).exit() == 0);
      until(() -> members().get("whole").asBoolean());
    } finally {
      started.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void foundersWithEmptyDisksWaitForTheNodesThatWereAdded(int emptied) throws Exception {
    succeed("up", "--dir", dir, "--nodes", 3, "--detach");
    succeed("members", "add", "--dir", dir, "--count", 2);
    LocalCluster local = LocalCluster.open(dir);
    OperatorCalls calls = new OperatorCalls(null, null);
    String founder = local.address(0);
    String result = calls.save(founder, "a", 7);
    calls.awaitFinalSum(founder, result, 7);
    until(() -> members().get("whole").asBoolean());
    succeed("down", "--dir", dir);

    List<Process> started = new ArrayList<>();
    try {
      for (int node = 0; node < emptied; node++) {
        Folders.delete(local.dataFolder(node));
        started.add(run(dir.resolve(ClusterFile.NAME), local.cluster().name(node)));
      }
      for (int node = 0; node < emptied; node++) {
        awaitOutput(local.cluster().name(node), "It waits for a peer");
      }
      Thread.sleep(5_000);
      assertThatThrownBy(() -> calls.send(founder, "b", 1)).isInstanceOf(IOException.class);
      // Several lost disks of one lane are for an operator to resolve, so only one founder goes on.
      if (emptied == 1) {
        for (int node = 1; node < 5; node++) {
          started.add(run(dir.resolve(ClusterFile.NAME), local.cluster().name(node)));
        }
        calls.awaitFinalSum(founder, result, 7);
        calls.save(founder, "c", 1);
      }
    } finally {
      started.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }

  @Test
  void aClusterOfOneNodeRefusesToGrow() throws Exception {
    succeed("up", "--dir", dir, "--nodes", 1, "--detach");
    String file = Files.readString(dir.resolve(ClusterFile.NAME));
    String url = LocalCluster.open(dir).address(0);

    for (OperatorCalls.Outcome refused :
        List.of(
            tidemark("members", "add", "--dir", dir, "--count", 2),
            tidemark("members", "add", "--url", url, "new@virginia=127.0.0.1:9"))) {
      assertThat(refused.exit()).isEqualTo(1);
      assertThat(refused.err()).contains("can't grow");
    }
    assertThat(members().get("version").asInt()).isZero();
    assertThat(dir.resolve(ClusterFile.NAME)).hasContent(file);
  }

  /** Runs a node as on a real machine, without waiting until it is ready. */
  private Process run(Path clusterFile, String name) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-cp",
            System.getProperty("java.class.path"),
            NodeProcess.class.getName(),
            clusterFile.toString(),
            name)
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve(name + ".out").toFile())
        .start();
  }

  private void awaitOutput(String name, String text) throws Exception {
    until(() -> Files.readString(dir.resolve(name + ".out")).contains(text));
  }

  private int removeBy(int node, String name) {
    return tidemark("members", "remove", "--url", LocalCluster.open(dir).address(node), name)
        .exit();
  }

  private JsonNode members() {
    LocalCluster local = LocalCluster.open(dir);
    return new MembersClient(local.addresses(), local.token(), local.sslContext()).list().json();
  }

  private List<String> listed() throws IOException {
    return OperatorCalls.JSON.readTree(dir.resolve("nodes.json").toFile()).findValuesAsText("name");
  }
}
