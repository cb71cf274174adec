package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The incidents that need real sockets. Each test pastes the command that {@code status} gives. */
@Tag("slow")
class IncidentsTest {
  private static final String LONDON = "london-0";

  @TempDir private Path dir;
  private final Map<String, Process> nodes = new HashMap<>();
  private ClusterFile file;
  private String said = "";

  @AfterEach
  void stop() {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void aHoldAndThenAPowerCutFromWhichOneMachineDoesNotReturn() throws Exception {
    found(4);
    var calls = new OperatorCalls(Credentials.trusting(file.security().authority()), token());
    // The frontier may pass the time while the first connection is being made.
    until(
        () -> {
          String from = "{\"from\": " + (System.currentTimeMillis() + 1_000) * 1_000 + "}";
          return calls.call("PUT", file.clientUrl(1) + "/v1/holds/a%20b", from).statusCode() == 200;
        });
    awaitStatus("a producer holds finals back at us-west-0");
    var curl = new ProcessBuilder("sh", "-c", command("curl") + " --fail --noproxy '*'");
    curl.environment().put("TIDEMARK_TOKEN", token());
    assertThat(curl.start().waitFor()).isZero();
    awaitStatus("all 4 nodes ready");

    stop();
    start(dir, "us-west-0", LONDON, "frankfurt-0");
    awaitStatus("finals are waiting; no answer from virginia-0\n");
    assertThat(said).contains("No process listens", "No timeout ends", "Nothing is lost");
    assertThat(tidemark("members", "list", "--dir", dir).out())
        .contains(said.substring(said.indexOf("In short"), said.indexOf(" --url")));
    paste("tidemark members remove --gone");
    awaitStatus("all 3 nodes ready");
  }

  @Test
  void aNodeWithAnotherAuthorityIsBlamedByBothSides(@TempDir Path other) throws Exception {
    found(3);
    succeed("init", "--dir", other);
    copy(other, ClusterFile.NAME);
    nodes.get(LONDON).destroyForcibly().onExit().join();
    Files.createSymbolicLink(other.resolve("data"), dir.resolve("data"));
    start(other, LONDON);

    awaitStatus("finals are flowing; certificate refused: london-0\n");
    assertThat(said).doesNotContain("--gone", "recover lost");
    String own = statusOfLondon(other).out();
    assertThat(own)
        .contains("certificate refused: london-0\n")
        .doesNotContain("--gone", "recover lost");
    assertThat(statusOfLondon(dir).err()).contains("runs, but its certificate does not fit");

    paste("tidemark init");
    copy(other, "tls/ca.pem", "tls/london-0.key", "tls/london-0.pem");
    awaitStatus("all 3 nodes ready");
  }

  @Test
  void aCertificateExpiresWhileItsNodeRuns() throws Exception {
    found(3);
    shortenLondonsCertificate(Instant.now().plusSeconds(25));
    awaitStatus("certificate about to expire: london-0");
    awaitStatus("finals are flowing; expired certificate: london-0\n");

    // That ends the connections which it still had.
    start(dir, "virginia-0", "us-west-0");
    until(() -> tidemark("status", "--dir", dir).out().matches("(?s).*london-0 +no answer.*"));
    awaitStatus("finals are waiting; expired certificate: london-0\n");
    assertThat(said).doesNotContain("--gone", "recover lost");
    assertThat(statusOfLondon(dir).err()).contains("runs, but its certificate has expired");

    paste("tidemark init");
    awaitStatus("all 3 nodes ready");
  }

  @Test
  void aNodeThatIsCutOffIsSeenFromBothSides() throws Exception {
    try (var local = LocalCluster.start(new LocalSpec(dir).nodes(4).perProcess(4)).awaitReady()) {
      local.faults().cut(Set.of(0));
      awaitStatus("finals are flowing; cut off from the other nodes: virginia-0");
      assertThat(said).contains("Repair the network").doesNotContain("--gone", "recover lost");
      local.faults().heal();
      awaitStatus("all 4 nodes ready");
    }
  }

  private void found(int size) throws Exception {
    String hosts = "127.0.0.1" + ",127.0.0.1".repeat(size - 1);
    int port = Ports.findFree(2 * size);
    succeed("init", "--dir", dir, "--clock-bound", "20ms", "--hosts", hosts, "--port", port);
    file = ClusterFile.read(dir.resolve(ClusterFile.NAME));
    for (int node = 0; node < size; node++) {
      start(dir, file.cluster().name(node));
    }
    awaitStatus("no cluster has been founded");
    paste("tidemark found");
    awaitStatus("all " + size + " nodes ready");
  }

  private void start(Path folder, String... names) throws IOException {
    for (String name : names) {
      if (nodes.containsKey(name)) {
        nodes.get(name).destroyForcibly().onExit().join();
      }
      Path log = dir.resolve(name + ".log");
      nodes.put(name, DeploymentTest.startNode(folder.resolve(ClusterFile.NAME), name, log));
    }
  }

  private void awaitStatus(String part) throws Exception {
    try {
      until(
          () -> {
            said = tidemark("status", "--dir", dir).out();
            return said.contains(part);
          });
    } catch (AssertionError timeout) {
      assertThat(said).contains(part);
    }
  }

  private OperatorCalls.Outcome statusOfLondon(Path trusted) {
    Path authority = trusted.resolve("tls/ca.pem");
    return tidemark("status", "--url", file.clientUrl(2), "--ca", authority, "--token", token());
  }

  private String command(String start) {
    return said.lines()
        .map(String::strip)
        .filter(l -> l.startsWith(start))
        .findFirst()
        .orElseThrow();
  }

  private void paste(String start) {
    List<String> words = new ArrayList<>(List.of(command(start).split(" ")));
    if (words.contains("--url")) {
      words.add("--token=" + token());
    }
    succeed(words.stream().skip(1).toArray());
  }

  private String token() {
    return new Credentials(dir).token(Permission.ADMINISTER);
  }

  private void copy(Path to, String... names) throws IOException {
    for (String name : names) {
      Files.copy(dir.resolve(name), to.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void shortenLondonsCertificate(Instant end) throws Exception {
    Path path = file.security().certificate(LONDON);
    var old = (X509CertificateHolder) readPem(path);
    var draft =
        new X509v3CertificateBuilder(
            old.getIssuer(),
            old.getSerialNumber(),
            old.getNotBefore(),
            Date.from(end),
            old.getSubject(),
            old.getSubjectPublicKeyInfo());
    for (var extension : old.getExtensions().getExtensionOIDs()) {
      draft.addExtension(old.getExtension(extension));
    }
    var key = (PrivateKeyInfo) readPem(file.security().key("ca"));
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(new JcaPEMKeyConverter().getPrivateKey(key));
    try (var out = new JcaPEMWriter(Files.newBufferedWriter(path))) {
      out.writeObject(draft.build(signer));
    }
  }

  private static Object readPem(Path path) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(path))) {
      return parser.readObject();
    }
  }
}
