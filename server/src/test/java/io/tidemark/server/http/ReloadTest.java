package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.util.HexFormat;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@OnCluster
class ReloadTest {
  private LocalCluster cluster;
  private HttpTestClient node;

  @BeforeEach
  void start(@TempDir Path dir) {
    cluster = LocalCluster.start(new LocalSpec(dir).nodes(1).secure(true)).awaitReady();
    node = new HttpTestClient(cluster.address(0), cluster.sslContext());
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aReplacedTokenLosesItsStreamAndOtherTokensKeepTheirs() throws Exception {
    String old = new Credentials(cluster.dir()).token(Permission.READ);
    Path file = cluster.dir().resolve("cluster.toml");
    String text = Files.readString(file);
    try (SSLSocket revoked = stream(old);
        SSLSocket kept = stream(cluster.token())) {
      Files.writeString(file, "half a fi");
      awaitLog("keeps the tokens");
      assertThat(statusWith(old)).isEqualTo(200);

      Files.writeString(file, text.replace(sha256(old), sha256("a new secret")));
      revoked.getInputStream().transferTo(OutputStream.nullOutputStream());

      assertThat(statusWith("a new secret")).isEqualTo(200);
      assertThat(statusWith(old)).isEqualTo(401);
      for (int read = 0; read < 3; read++) {
        assertThat(kept.getInputStream().read(new byte[1 << 16])).isPositive();
      }
    }
    awaitLog("Denied GET /v1/status to 127.0.0.1:");
    assertThat(cluster.log(0)).content().doesNotContain(old, "a new secret");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTokenThatIsRevokedWhileTheNodeCanOpenNoFileEndsOnceItCan() throws Exception {
    String old = new Credentials(cluster.dir()).token(Permission.READ);
    Path file = cluster.dir().resolve("cluster.toml");
    String pid = "--pid=" + cluster.pid(0);
    assertThat(ProgramRun.run("", "prlimit", pid, "--nofile=3:").exit()).isZero();
    Files.writeString(file, Files.readString(file).replace(sha256(old), sha256("a new secret")));
    awaitLog("keeps the tokens");

    assertThat(ProgramRun.run("", "prlimit", pid, "--nofile=1024:").exit()).isZero();

    awaitLog("now takes the tokens");
    assertThat(statusWith(old)).isEqualTo(401);
  }

  @Test
  void aCertificateIsUsedOnlyOnceItsKeyHasComeToo() throws Exception {
    SecurityConfig security = cluster.file().security();
    String name = cluster.cluster().name(0);
    var elsewhere = new SecurityConfig(cluster.dir().resolve("new"), security.tokens());
    Files.createDirectory(elsewhere.folder());
    Files.copy(security.authority(), elsewhere.authority());
    Files.copy(security.key("ca"), elsewhere.key("ca"));
    CertificateAuthority.load(elsewhere).issue(name, "127.0.0.1");
    Certificate first = shownCertificate();

    Files.write(security.certificate(name), Files.readAllBytes(elsewhere.certificate(name)));
    awaitLog("keeps the certificates");
    assertThat(shownCertificate()).isEqualTo(first);

    Files.write(security.key(name), Files.readAllBytes(elsewhere.key(name)));
    assertThat(ProgramRun.run("", "kill", "-HUP", "" + cluster.pid(0)).exit()).isZero();
    awaitLog("has new certificates");
    assertThat(shownCertificate()).isNotEqualTo(first);
    assertThat(cluster.log(0)).content().doesNotContain("to shut down");
  }

  @Test
  void anOperatorsCallIsLoggedOnOneLine() {
    node.post("/v1/members/remove", "x\nforged", "Authorization", "Bearer " + cluster.token());

    awaitLog("calls \"POST /v1/members/remove x\\nforged\"");
    assertThat(cluster.log(0)).content().contains("The token 'administer' at 127.0.0.1:");
  }

  private int statusWith(String token) {
    return node.get("/v1/status", "Authorization", "Bearer " + token).status();
  }

  private void awaitLog(String text) {
    SharedClusters.await(() -> Assertions.contentOf(cluster.log(0).toFile()).contains(text));
  }

  private SSLSocket stream(String token) throws IOException {
    SSLSocket socket = connect();
    String request = "GET /v1/results HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer %s\r\n\r\n";
    socket.getOutputStream().write(request.formatted(token).getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    return socket;
  }

  private Certificate shownCertificate() throws IOException {
    try (SSLSocket socket = connect()) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  /** With a context of its own, so that it resumes no session. */
  private SSLSocket connect() throws IOException {
    URI address = URI.create(cluster.address(0));
    return (SSLSocket)
        Credentials.trusting(cluster.file().security().authority())
            .getSocketFactory()
            .createSocket(address.getHost(), address.getPort());
  }

  private static String sha256(String token) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
  }
}
