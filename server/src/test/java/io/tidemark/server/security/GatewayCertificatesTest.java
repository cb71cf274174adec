package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real handshakes between the certificates that {@code init} makes, all on this thread. */
class GatewayCertificatesTest {
  private static final String GATEWAY = SecurityConfig.subjectOfGateway("g");

  private Tls node;
  private Tls gateway;
  private SecurityConfig security;

  private record Ends(EmbeddedChannel caller, EmbeddedChannel called) {}

  @BeforeEach
  void issue(@TempDir Path folder) throws IOException {
    security = new SecurityConfig(folder, List.of());
    CertificateAuthority authority = CertificateAuthority.create(security);
    authority.issue("g", "127.0.0.1");
    authority.issue(
        new GatewayEntry(
            "g", "london", HostPort.loopback(7400), null, List.of("ingest.example"), null));
    node = Tls.of(security, "g");
    gateway = Tls.of(security, GATEWAY);
  }

  @Test
  void aGatewayAndANodeProveTheirOwnRoles() {
    Ends ends = shake(gateway, node::acceptGateway);
    assertThat(node.provesGateway(ends.called(), "g")).isTrue();
    assertThat(node.provesGateway(ends.called(), "other")).isFalse();
    assertThat(gateway.proves(ends.caller(), "g")).isTrue();
  }

  @Test
  void thePeerPortEndsAGatewaysHandshake() {
    assertThatThrownBy(() -> shake(gateway, node::acceptPeer))
        .hasMessageContaining("Extended key usage");
  }

  @Test
  void aGatewayThatIsCalledPassesForNoNode() {
    Ends ends = shake(node, gateway::acceptPeer);
    assertThat(node.proves(ends.caller(), "g")).isFalse();
    assertThat(node.proves(ends.caller(), GATEWAY)).isFalse();
  }

  @Test
  void aNodeIsNoGatewayEvenOfItsOwnName() {
    assertThat(node.provesGateway(shake(node, node::acceptGateway).called(), "g")).isFalse();
  }

  @Test
  void aGatewayOfAnotherAuthorityIsTurnedAway(@TempDir Path folder) throws IOException {
    var other = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(other)
        .issue(new GatewayEntry("g", "london", HostPort.loopback(7400), null, List.of(), null));
    Files.copy(security.authority(), other.authority(), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> shake(Tls.of(other, GATEWAY), node::acceptGateway))
        .hasCauseInstanceOf(SSLException.class);
  }

  @Test
  void aRunningGatewayTakesOnlyAGatewaysNewCertificate() throws SSLException {
    gateway.replaceWith(Tls.of(security, GATEWAY), GATEWAY);
    assertThatThrownBy(() -> gateway.replaceWith(node, GATEWAY))
        .hasMessageContaining("common name");
  }

  private static Ends shake(Tls caller, Consumer<Channel> accept) {
    var unused = new EmbeddedChannel();
    accept.accept(unused);
    var ends =
        new Ends(
            new EmbeddedChannel(),
            new EmbeddedChannel(new SslHandler(unused.pipeline().get(SslHandler.class).engine())));
    ends.caller().freezeTime();
    ends.called().freezeTime();
    caller.dialPeer(ends.caller());
    ends.caller().flush();
    for (int round = 0; round < 3; round++) {
      for (Object bytes; (bytes = ends.caller().readOutbound()) != null; ) {
        ends.called().writeInbound(bytes);
      }
      for (Object bytes; (bytes = ends.called().readOutbound()) != null; ) {
        ends.caller().writeInbound(bytes);
      }
    }
    return ends;
  }
}
