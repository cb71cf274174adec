package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.recovered;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidemark.cli.Main;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.io.File;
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

/** Runs the manifest's script and probe on processes, and does to them what a kubelet would. */
@Tag("slow")
class KubernetesTest {
  private static final int PODS = 3;

  @TempDir private Path dir;
  private final List<Process> pods = new ArrayList<>();
  private JsonNode container;
  private ClusterFile file;
  private OperatorCalls kubelet;

  @BeforeEach
  void init() throws IOException {
    var reader = new YAMLMapper().readerFor(JsonNode.class);
    try (var documents = reader.<JsonNode>readValues(new File("../release/kubernetes.yaml"))) {
      container = documents.readAll().get(2).at("/spec/template/spec/containers/0");
    }
    String hosts = "127.0.0.1@tidemark" + ",127.0.0.1@tidemark".repeat(PODS - 1);
    int port = Ports.findFree(2 * PODS);
    succeed("init", "--dir", dir, "--clock-bound", "20ms", "--hosts", hosts, "--port", port);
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
    String result = admin.save(file.clientUrl(0), "a", 42);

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
    String java =
        "\"$JAVA\" -Xmx512m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=/etc/hosts "
            + Main.class.getName();
    List<String> command =
        container
            .get("command")
            .valueStream()
            .map(word -> word.asText().replace("/opt/tidemark/tidemark", java))
            .map(word -> word.replace("/etc/tidemark", dir.toString()))
            .toList();
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("POD", "tidemark-" + pod);
    builder.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    pods.add(builder.redirectOutput(log(pod).toFile()).start());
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
    String path = container.at("/readinessProbe/httpGet/path").asText();
    return kubelet.call("GET", file.clientUrl(pod) + path, "").statusCode();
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
