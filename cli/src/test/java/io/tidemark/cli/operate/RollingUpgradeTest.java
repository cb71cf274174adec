package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.server.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Builds that share a peer version replace each other node by node, under load. {@code
 * -Dupgrade.from=LAUNCHER} names the earlier build. Without it, that is this build's code under
 * another version number, which tests the procedure and leaves the bytes to {@code FormatsTest}.
 */
@Tag("slow")
@Timeout(300)
class RollingUpgradeTest {
  @TempDir private Path dir;
  @TempDir private Path scratch;
  private final OperatorCalls calls = new OperatorCalls(null, null);

  @Test
  void everyEventIsSavedAndCountsOnce() throws Exception {
    List<String> command = new ArrayList<>(earlierBuild());
    command.addAll(List.of("up", "--detach", "--nodes=4", "--dir=" + dir));
    SteadyLoad.SETTINGS.forEach((name, value) -> command.add("--set=" + name + "=" + value));
    Path log = scratch.resolve("up.log");
    int exit =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    assertThat(exit).as(Files.readString(log)).isZero();

    try (LocalCluster cluster = LocalCluster.open(dir)) {
      var load = new SteadyLoad(cluster);
      try (load) {
        for (int node : cluster.nodes()) {
          String address = cluster.address(node);
          String before = build(address);
          cluster.terminate(node);
          cluster.startNode(node);
          until(() -> calls.get(address + "/v1/members").path("whole").asBoolean());
          load.awaitSavedAt(node);
          assertThat(build(address)).isNotEqualTo(before);
        }
      }
      load.assertEveryNodeCountsWhatWasSaved(cluster);
    }
    succeed("audit", "--dir", dir);
  }

  private List<String> earlierBuild() throws Exception {
    String launcher = System.getProperty("upgrade.from");
    if (launcher != null) {
      return List.of(launcher);
    }
    Path folder = Files.createDirectories(scratch.resolve("io/tidemark/wire"));
    Files.writeString(folder.resolve("build.properties"), "version=0.0.1\ncommit=earlier\n");
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        scratch + File.pathSeparator + System.getProperty("java.class.path"),
        Main.class.getName());
  }

  private String build(String node) throws Exception {
    return calls
        .call("GET", node + "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith("tidemark_build_info"))
        .findFirst()
        .orElseThrow();
  }
}
