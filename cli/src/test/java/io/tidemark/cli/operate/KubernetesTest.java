package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.Main;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the chart's scripts and probes on processes, and does to them what a kubelet would. */
@Tag("slow")
class KubernetesTest {
  private static final int PODS = 3;

  @TempDir private Path dir;
  private final List<Process> pods = new ArrayList<>();
  private JsonNode container;
  private JsonNode gateway;
  private String gatewayAddress;
  private ClusterFile file;
  private OperatorCalls kubelet;

  @BeforeEach
  void init(@TempDir Path rendered) throws Exception {
    var chart = new HelmChart(rendered, "tidemark-0", "tidemark-1", "tidemark-2");
    String first = "/spec/template/spec/containers/0";
    container = chart.statefulSet("tidemark").at(first);
    gateway = chart.statefulSet("tidemark-gateway", "--set=gateways.replicas.tidemark=1").at(first);
    String hosts = "127.0.0.1@tidemark" + ",127.0.0.1@tidemark".repeat(PODS - 1);
    int port = Ports.findFree(2 * PODS + 1);
    gatewayAddress = "127.0.0.1:" + (port + 2 * PODS);
    succeed("init", "--dir", dir, "--clock-bound", "20ms", "--hosts", hosts, "--port", port);
    succeed("init", "--dir", dir, "--gateways", "127.0.0.1@tidemark");
    // Its pod does not have that list.
    Files.delete(dir.resolve("gateways.toml"));
    file = ClusterFile.read(dir.resolve(ClusterFile.NAME));
    kubelet = new OperatorCalls(Credentials.trusting(file.security().authority()), null);
  }

  @AfterEach
  void kill() {
    for (Process pod : pods) {
      List<ProcessHandle> children = pod.descendants().toList();
      pod.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void podsBecomeWholeOnlyTogetherAndAChangeOfModesMakesTheirFoldersCopies() throws Exception {
    start(0);
    until(() -> probe(0) == 503);
    assertThat(status()).contains("Start tidemark-1, tidemark-2");
    start(1);
    start(2);
    until(() -> probe(1) == 503 && probe(2) == 503);
    succeed("found", "--dir", dir);
    awaitWhole();
    var admin =
        new OperatorCalls(
            Credentials.trusting(file.security().authority()),
            new Credentials(dir).token(Permission.ADMINISTER));
    Process door = run(gateway, "tidemark-gateway-0", dir.resolve("gateway.log"));
    until(() -> probe(gateway, "https://" + gatewayAddress) == 200);
    String result = admin.save("https://" + gatewayAddress, "a", 42);
    door.destroy();
    assertThat(door.waitFor()).isZero();
    pods.remove(door);

    // OnRootMismatch looks only at the top of the volume.
    restartAllAfter("chmod", "g+rwxs", "data");
    awaitWhole();

    restartAllAfter("chmod", "-R", "g+rw", "data");
    until(() -> status().contains("copied data folders: tidemark-0, tidemark-1, tidemark-2"));
    assertThat(probe(0)).isEqualTo(503);
    String look = status().replaceFirst("(?s).*tidemark recover (moved [^\n]*).*", "$1");
    String token = new Credentials(dir).token(Permission.ADMINISTER);
    recovered((Object[]) (look + " --token=" + token).split(" "));
    awaitWhole();
    admin.awaitFinalSum(file.clientUrl(1), result, 42);
    terminateAll();
  }

  @Test
  void aNodeThatRefusesToStartIsNotStartedAgain() throws Exception {
    Path config = dir.resolve(ClusterFile.NAME);
    Files.writeString(config, "misspelt = 1\n" + Files.readString(config));
    start(0);

    until(() -> Files.readString(log(0)).contains("delete this pod"));
    assertThat(log(0)).content().contains("misspelt");
    assertThat(pods.get(0).isAlive()).isTrue();
  }

  @Test
  void aPodWhoseNameIsNotPublishedExitsSoThatItIsTriedAgain() throws Exception {
    Path config = dir.resolve(ClusterFile.NAME);
    Files.writeString(config, Files.readString(config).replace("127.0.0.1", "pod.invalid"));
    start(0);

    assertThat(pods.get(0).waitFor()).isEqualTo(75);
  }

  private void start(int pod) throws IOException {
    run(container, "tidemark-" + pod, log(pod));
  }

  private Process run(JsonNode described, String name, Path log) throws IOException {
    String java =
        "\"$JAVA\" -Xmx512m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=/etc/hosts "
            + Main.class.getName();
    List<String> command =
        described
            .get("command")
            .valueStream()
            .map(word -> word.asText().replace("/opt/tidemark/tidemark", java))
            .map(word -> word.replace("/etc/tidemark", dir.toString()))
            .map(word -> word.replace("0.0.0.0:7400", gatewayAddress))
            .toList();
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("POD", name);
    builder.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.redirectOutput(log.toFile()).start();
    pods.add(process);
    return process;
  }

  private void terminateAll() throws InterruptedException {
    pods.forEach(Process::destroy);
    for (int pod = 0; pod < PODS; pod++) {
      assertThat(pods.get(pod).waitFor()).isZero();
      assertThat(log(pod)).content().contains("Handing its work over");
    }
    pods.clear();
  }

  private void restartAllAfter(String... command) throws Exception {
    terminateAll();
    assertThat(new ProcessBuilder(command).directory(dir.toFile()).start().waitFor()).isZero();
    for (int pod = 0; pod < PODS; pod++) {
      start(pod);
    }
  }

  private int probe(int pod) throws Exception {
    return probe(container, file.clientUrl(pod));
  }

  private int probe(JsonNode described, String url) throws Exception {
    String path = described.at("/readinessProbe/httpGet/path").asText();
    return kubelet.call("GET", url + path, "").statusCode();
  }

  private void awaitWhole() throws Exception {
    until(() -> probe(0) == 200 && probe(1) == 200 && probe(2) == 200);
  }

  private String status() {
    return tidemark("status", "--dir", dir).out();
  }

  private Path log(int pod) {
    return dir.resolve(pod + ".log");
  }
}
