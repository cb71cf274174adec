package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.Main;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows {@code docs/reference/deployment.md}: {@code init}, then {@code node} on real clocks,
 * with TLS.
 */
@Tag("slow")
class DeploymentTest {
  @TempDir private Path dir;
  private final Map<Process, Path> logs = new LinkedHashMap<>();
  private Path config;
  private ClusterFile file;

  @AfterEach
  void stop() {
    logs.keySet().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void aSecureClusterKeepsStrangersOutAndTakesAReplacementIn() throws Exception {
    int port = Ports.findFree(8);
    init("--port", port);
    node(config, "virginia-0");
    node(config, "us-west-0");
    Process doomed = node(config, "london-0");
    succeed("found", "--dir", dir);
    OperatorCalls admin = as(Permission.ADMINISTER);
    String virginia = file.clientUrl(0);
    for (int node = 0; node < 3; node++) {
      admin.awaitReady(file.clientUrl(node));
    }
    String result = admin.save(virginia, "a", 42);
    assertRights(virginia, result);
    assertTheBinaryProtocolWorks(virginia);

    // The machine is gone for good. The first try at a new one has a wrong setting.
    doomed.destroyForcibly().onExit().join();
    String moved =
        Files.readString(config)
            .replace(":" + (port + 4), ":" + (port + 6))
            .replace(":" + (port + 5), ":" + (port + 7))
            .replace("data/london-0", "data/new");
    Path wrong = Files.writeString(dir.resolve("wrong.toml"), moved.replace("\"30s\"", "\"20s\""));
    assertRefuses(node(wrong, "london-0"), "horizon is 20s here, but 30s on");

    Path right = Files.writeString(dir.resolve("moved.toml"), moved);
    succeed("init", "--dir", dir, "--renew", "london-0");
    node(right, "london-0");
    String london = ClusterFile.read(right).clientUrl(2);
    admin.awaitReady(london);
    admin.awaitFinalSum(london, result, 42);
  }

  @Test
  void foundInAStartScriptFoundsOnlyOnce() throws Exception {
    init("--insecure", "--hosts", "127.0.0.1", "--port", Ports.findFree(2));
    Process first = node(config, "virginia-0");
    succeed("found", "--dir", dir);
    var calls = new OperatorCalls(null, null);
    String url = file.clientUrl(0);
    String result = calls.save(url, "a", 42);
    first.destroyForcibly().onExit().join();
    Folders.delete(file.dataFolderFor("virginia-0"));

    node(config, "virginia-0");
    OperatorCalls.until(() -> calls.get(url + "/v1/status").hasNonNull("found_code"));

    assertThat(OperatorCalls.tidemark("found", "--dir", dir).err()).contains("founded before");
    assertThat(calls.call("GET", url + result + "?local=true", "").statusCode()).isEqualTo(503);
    String code = calls.get(url + "/v1/status").path("found_code").asText();
    succeed("found", "--dir", dir, "--code", code);
    calls.awaitFinalSum(url, calls.save(url, "b", 7), 7);
  }

  @Test
  void aWrongNameIsNotTakenForABadCertificate() throws Exception {
    init("--port", Ports.findFree(6));

    assertRefuses(node(config, "ip-10-0-0-7"), "There is no node named 'ip-10-0-0-7'");
  }

  @Test
  void aNodeWithoutCredentialsStaysOnLoopback() throws Exception {
    init("--insecure", "--hosts", "0.0.0.0", "--port", Ports.findFree(2));

    assertRefuses(node(config, "virginia-0"), "Refusing to listen on 0.0.0.0 without credentials");
  }

  @Test
  void aStartThatCannotReadALanesFileExitsSoThatItIsTriedAgain() throws Exception {
    init("--insecure", "--hosts", "127.0.0.1", "--port", Ports.findFree(2));
    // To read a folder fails for any user, as to read a bad sector does.
    Path unreadable = file.dataFolderFor("virginia-0").resolve("history/lane-0/synced");
    Files.createDirectories(unreadable.resolve("inside"));

    Process node = node(config, "virginia-0");
    assertThat(node.waitFor(2, TimeUnit.MINUTES)).isTrue();
    assertThat(node.exitValue()).isEqualTo(75);
    assertThat(logs.get(node)).content().contains("Is a directory");
  }

  private void assertRights(String node, String result) throws Exception {
    String hold = "{\"from\": " + Long.MAX_VALUE / 16 + "}";
    for (String token : Arrays.asList(null, "a-guess")) {
      var stranger = new OperatorCalls(Credentials.trusting(file.security().authority()), token);
      assertThat(stranger.call("POST", node + "/v1/events", "[]").statusCode()).isEqualTo(401);
      assertThat(stranger.call("PUT", node + "/v1/holds/h", hold).statusCode()).isEqualTo(401);
      assertThat(stranger.call("GET", node + result, "").statusCode()).isEqualTo(401);
    }
    assertThat(as(Permission.READ).call("GET", node + result, "").statusCode()).isEqualTo(200);
    assertThat(as(Permission.READ).call("POST", node + "/v1/events", "[]").statusCode())
        .isEqualTo(403);
    assertThat(as(Permission.SEND).call("POST", node + "/v1/events", "[]").statusCode())
        .isEqualTo(200);
    assertThat(as(Permission.SEND).call("GET", node + result, "").statusCode()).isEqualTo(403);
    assertThat(
            as(Permission.ADMINISTER)
                .call("POST", node + "/v1/faults/clock", "{\"freeze\": true}")
                .statusCode())
        .isEqualTo(404);
    assertThatThrownBy(
            () -> new OperatorCalls(null, null).get(node.replace("https", "http") + result))
        .isInstanceOf(IOException.class);
  }

  private void assertTheBinaryProtocolWorks(String node) throws Exception {
    ClientConfig reaching = new ClientConfig(List.of(node)).trust(file.security().authority());
    try (var client =
        TidemarkClient.connect(reaching.token(new Credentials(dir).token(Permission.READ)))) {
      assertThat(client.layout().cluster().size()).isEqualTo(3);
    }
    assertThatThrownBy(() -> TidemarkClient.connect(reaching.token("a-guess")))
        .hasMessageContaining("token");
  }

  private void assertRefuses(Process node, String reason) throws Exception {
    assertThat(node.waitFor(2, TimeUnit.MINUTES)).isTrue();
    assertThat(logs.get(node)).content().contains(reason);
    assertThat(node.exitValue()).isEqualTo(78);
  }

  private void init(Object... options) {
    succeed(
        Stream.concat(Stream.of("init", "--dir", dir, "--clock-bound", "20ms"), Stream.of(options))
            .toArray());
    config = dir.resolve(ClusterFile.NAME);
    file = ClusterFile.read(config);
  }

  private OperatorCalls as(Permission permission) {
    return new OperatorCalls(
        Credentials.trusting(file.security().authority()), new Credentials(dir).token(permission));
  }

  private Process node(Path clusterFile, String name) throws IOException {
    Path log = dir.resolve(logs.size() + ".log");
    Process node = startNode(clusterFile, name, log);
    logs.put(node, log);
    return node;
  }

  static Process startNode(Path clusterFile, String name, Path log) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-Dtidemark.tethered=true",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--config",
            clusterFile.toString(),
            "--name",
            name)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }
}
