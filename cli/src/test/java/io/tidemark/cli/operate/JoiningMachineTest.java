package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Member;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.RemovalMark;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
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

/** Follows {@code docs/operate.md} for real machines, on a secure cluster whose file stays old. */
@Tag("slow")
@Timeout(300)
class JoiningMachineTest {
  @TempDir private Path dir;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stop() {
    processes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void aMachineJoinsByAddressAndStopsForGoodOnceItIsRemoved() throws Exception {
    int port = Ports.findFree(8);
    succeed("init", "--dir", dir, "--clock-bound", "20ms", "--port", port);
    ClusterFile file = ClusterFile.read(dir.resolve(ClusterFile.NAME));
    String token = new Credentials(dir).token(Permission.ADMINISTER);
    OperatorCalls admin =
        new OperatorCalls(Credentials.trusting(file.security().authority()), token);
    for (Member member : file.cluster().members()) {
      node(member.name());
    }
    succeed("found", "--dir", dir);
    for (int node = 0; node < 3; node++) {
      admin.awaitReady(file.clientUrl(node));
    }
    String result = admin.save(file.clientUrl(0), "a", 42);
    String address = "127.0.0.1:" + (port + 6);
    String described = "new@tokyo=" + address;

    assertThat(members(file, new Credentials(dir).token(Permission.READ), "add", described).err())
        .contains("administer");
    var adding =
        CompletableFuture.supplyAsync(
            () -> members(file, token, "add", described), task -> new Thread(task).start());
    OperatorCalls.until(
        () -> admin.get(file.clientUrl(0) + "/v1/members").get("nodes").size() == 4);
    Process joined = node("new");
    assertThat(adding.get().exit()).as(adding.get().err()).isZero();
    admin.awaitFinalSum("https://" + address, result, 42);
    admin.awaitFinalSum(file.clientUrl(1), admin.save("https://" + address, "b", 5), 5);

    assertThat(members(file, token, "remove", "new").exit()).isZero();
    assertThat(joined.waitFor()).isEqualTo(78);
    Folders.delete(file.dataFolderFor("new"));
    assertThat(node("new").waitFor()).isEqualTo(78);
    assertThat(RemovalMark.isIn(file.dataFolderFor("new"))).isTrue();
    assertThat(members(file, token, "add", described).err()).contains("never used twice");

    processes.get(0).toHandle().destroy();
    assertThat(processes.get(0).waitFor()).isZero();
  }

  @Test
  void noAddLeavesAClusterFileThatDoesNotLoad() throws Exception {
    int port = Ports.findFree(8);
    succeed("init", "--dir", dir, "--clock-bound", "20ms", "--port", port);
    Path path = dir.resolve(ClusterFile.NAME);
    ClusterFile file = ClusterFile.read(path);
    String token = new Credentials(dir).token(Permission.ADMINISTER);
    OperatorCalls admin =
        new OperatorCalls(Credentials.trusting(file.security().authority()), token);
    for (Member member : file.cluster().members()) {
      node(member.name());
    }
    succeed("found", "--dir", dir);
    for (int node = 0; node < 3; node++) {
      admin.awaitReady(file.clientUrl(node));
    }

    String atPeerPort = "clash@tokyo=" + file.node(2).peer();
    assertThat(
            OperatorCalls.tidemark(
                    "members",
                    "add",
                    "--dry-run",
                    "--url",
                    file.clientUrl(0),
                    "--ca",
                    file.security().authority(),
                    "--token",
                    token,
                    atPeerPort)
                .err())
        .contains("is the address of " + file.cluster().name(2));

    // The removal is not noted in the file, and the machine is then used again.
    for (String name : List.of("first", "second")) {
      String described = name + "@tokyo=127.0.0.1:" + (port + 6);
      var adding =
          CompletableFuture.supplyAsync(
              () -> OperatorCalls.tidemark("members", "add", "--dir", dir, described),
              task -> new Thread(task).start());
      OperatorCalls.until(() -> adding.isDone() || mentions(path, name));
      assertThat(ClusterFile.read(path).entry(name)).isPresent();
      assertThat(members(file, token, "remove", name).exit()).isZero();
      assertThat(adding.get().err()).contains("was removed by another command");
    }
  }

  private static boolean mentions(Path file, String name) {
    try {
      return Files.readString(file).contains("\"" + name + "\"");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OperatorCalls.Outcome members(
      ClusterFile file, String token, String verb, String node) {
    return OperatorCalls.tidemark(
        "members",
        verb,
        "--url",
        file.clientUrl(0),
        "--ca",
        file.security().authority(),
        "--token",
        token,
        node);
  }

  private Process node(String name) throws IOException {
    Process node =
        DeploymentTest.startNode(
            dir.resolve(ClusterFile.NAME), name, dir.resolve(processes.size() + ".log"));
    processes.add(node);
    return node;
  }
}
