package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.wire.TrustedAuthorities;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each caller knows the whole cluster file, says a perfect hello as us-west-0, and then gossips.
 */
@Tag("slow")
class UnauthenticatedPeerTest {
  @TempDir private Path folder;
  private PeerFixture fixture;
  private ClusterFile file;
  private SecurityConfig security;
  private Peer target;

  @BeforeEach
  void start() throws IOException {
    fixture = new PeerFixture(folder);
    ClusterFile plain = fixture.file(3);
    security = new Credentials(folder).create(plain.cluster(), plain.nodes());
    file = new ClusterFile(plain.id(), plain.cluster(), plain.nodes(), false, false, 1, security);
    target = fixture.start(file, 0);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void theRightCertificateIsHeard() throws Exception {
    assertThat(greeted(showing(security, "us-west-0"))).isTrue();
    assertThat(target.next()).isEqualTo("1:gossip");
    PeerFixture.connect(target, 2, fixture.start(file, 2));
  }

  @Test
  void plainTextIsNot() throws Exception {
    assertTurnedAway(new Socket());
  }

  @Test
  void noCertificateIsNot() throws Exception {
    assertTurnedAway(Credentials.trusting(security.authority()).getSocketFactory().createSocket());
  }

  @Test
  void anotherAuthoritysCertificateIsNot() throws Exception {
    SecurityConfig forged =
        new Credentials(folder.resolve("forged")).create(file.cluster(), file.nodes());
    assertTurnedAway(showing(forged, "us-west-0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\A", "(?m)^"})
  void aCertificateOfAnAuthorityThatIsCommentedOutIsNot(String where) throws Exception {
    SecurityConfig retired =
        new Credentials(folder.resolve("retired")).create(file.cluster(), file.nodes());
    Files.writeString(
        security.authority(),
        Files.readString(retired.authority()).replaceAll(where, "# ")
            + Files.readString(security.authority()));
    target.stop();
    target = fixture.start(file, 0);

    assertTurnedAway(showing(retired, "us-west-0"));
    CertificateAuthority.load(security).issue("us-west-0", "localhost");
    assertThat(greeted(showing(security, "us-west-0"))).isTrue();
  }

  @Test
  void anotherNodesCertificateIsNot() throws Exception {
    assertTurnedAway(showing(security, "london-0"));
  }

  @Test
  void silentConnectionsGiveWayToPeers() throws Exception {
    Peer early = fixture.start(file, 1);
    PeerFixture.connect(early, 0, target);
    List<Socket> flood = new ArrayList<>();
    try {
      for (int i = 0; i < PeerFixture.FILES; i++) {
        flood.add(new Socket());
        flood.get(i).connect(file.node(0).peer().resolve());
      }
      PeerFixture.connect(fixture.start(file, 2), 0, target);

      var label = new ClientLimits.Label(Resource.PEER_HANDSHAKES, Caller.ANONYMOUS.name());
      assertThat(target.limits.usage().evictions().get(label)).isPositive();
      assertThat(target.limits.usage().held().get(label))
          .isLessThanOrEqualTo(PeerFixture.FILES / 8);
      early.send(0, "still connected");
      assertThat(target.next()).isEqualTo("1:still connected");
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  private void assertTurnedAway(Socket socket) throws Exception {
    assertThat(greeted(socket)).isFalse();
    target.send(0, "nothing came before this");
    assertThat(target.next()).isEqualTo("0:nothing came before this");
    assertThat(target.halted).isNotDone();
  }

  private boolean greeted(Socket socket) throws IOException {
    NodeEntry claimed = file.node(1);
    var hello =
        new PeerHello(
            file.id(),
            SavedIdentity.NONE,
            0,
            "us-west-0",
            "virginia-0",
            PeerHello.termsOf(file.cluster()),
            true,
            false,
            0,
            claimed.peer(),
            claimed.client(),
            file.node(0).peer(),
            1,
            PeerHello.NO_CONNECTION,
            1,
            Optional.empty(),
            false,
            PeerHello.NO_LOSS,
            Descent.UNKNOWN,
            0);
    ByteBuf frames = Unpooled.buffer();
    PeerFrameCodec.write(hello.encode(), frames);
    PeerFrameCodec.write("gossip".getBytes(StandardCharsets.US_ASCII), frames);
    socket.connect(file.node(0).peer().resolve());
    try (socket) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      // A frame starts with a zero. A TLS alert in plain text does not.
      return socket.getInputStream().read() == 0;
    } catch (IOException refused) {
      return false;
    }
  }

  private Socket showing(SecurityConfig credentials, String name) throws Exception {
    byte[] der =
        Base64.getMimeDecoder()
            .decode(Files.readString(credentials.key(name)).replaceAll("-----.*-----", ""));
    PrivateKey key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        "own", key, new char[0], new Certificate[] {certificate(credentials.certificate(name))});
    var keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(TrustedAuthorities.read(security.authority()));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context.getSocketFactory().createSocket();
  }

  private static Certificate certificate(Path path) throws Exception {
    try (InputStream pem = Files.newInputStream(path)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(pem);
    }
  }
}
