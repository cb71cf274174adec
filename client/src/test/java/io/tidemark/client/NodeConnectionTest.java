package io.tidemark.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One connection of the client, against a socket on which the test plays the node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeConnectionTest {
  private static final String TOKEN = "the-secret-token";
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ClientLoop loop = new ClientLoop();
  private final ClientConfig config = new ClientConfig(List.of("unused")).token(TOKEN);
  @TempDir Path dir;

  @AfterEach
  void stop() {
    loop.stop();
  }

  @Test
  void aTrustedCertificateForTheDialledHostGetsTheToken() throws Exception {
    try (ServerSocket node = listenWithCertificateFor("localhost")) {
      NodeConnection connection = open("https://localhost:" + node.getLocalPort());
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write(welcome());
        connection.welcome().join();
        loop.execute(() -> connection.close("Done"));
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).contains(TOKEN);
      }
    }
  }

  @Test
  void aTrustedCertificateForAnotherHostIsRefusedBeforeTheTokenLeaves() throws Exception {
    for (String host : List.of("localhost", "127.0.0.1")) {
      try (ServerSocket node = listenWithCertificateFor("elsewhere.example")) {
        NodeConnection connection = open("https://" + host + ":" + node.getLocalPort());
        try (Socket socket = node.accept()) {
          assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
        }
        assertThatThrownBy(connection.welcome()::join)
            .hasMessageFindingMatch("No subject alternative .*matching .*" + host);
      }
    }
  }

  @Test
  void withAnAuthorityTheTokenGoesThroughTlsHoweverTheAddressIsSpelt() throws Exception {
    for (String scheme : List.of("", "HTTPS://")) {
      try (ServerSocket node = listenWithCertificateFor("localhost")) {
        NodeConnection connection = open(scheme + "localhost:" + node.getLocalPort());
        try (Socket socket = node.accept()) {
          socket.getOutputStream().write(welcome());
          connection.welcome().join();
        }
      }
    }
  }

  @Test
  void withAnAuthorityAPlainAddressIsNotDialled() throws Exception {
    try (ServerSocket node = listenWithCertificateFor("localhost")) {
      for (String scheme : List.of("http://", "htps://")) {
        assertThatThrownBy(open(scheme + "localhost:" + node.getLocalPort()).welcome()::join)
            .hasMessageContaining("https://");
      }
    }
  }

  @Test
  void anotherKindOfServerIsNamedAsSuch() throws Exception {
    try (ServerSocket node = new ServerSocket(0, 1, LOOPBACK)) {
      NodeConnection connection = open("127.0.0.1:" + node.getLocalPort());
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
        assertThatThrownBy(connection.welcome()::join).hasMessageContaining("not Tidemark's");
      }
    }
  }

  @Test
  void aCallThatIsWithdrawnBeforeTheWelcomeNeverLeaves() throws Exception {
    try (ServerSocket node = new ServerSocket(0, 1, LOOPBACK)) {
      NodeConnection connection = open("127.0.0.1:" + node.getLocalPort());
      onLoop(
          () -> {
            submit(connection, "withdrawn").cancel();
            return submit(connection, "wanted");
          });
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write(welcome());
        connection.welcome().join();
        loop.execute(() -> connection.close("Done"));
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
            .contains("wanted")
            .doesNotContain("withdrawn");
      }
    }
  }

  private static Cancellable submit(NodeConnection connection, String body) {
    return connection.call(Frame.SUBMIT, body.getBytes(US_ASCII), WireReader::bool, new Unheeded());
  }

  @Test
  void anAddressWithoutAPortIsExplained() {
    assertThatThrownBy(open("http://127.0.0.1").welcome()::join)
        .hasMessageContaining("Not a known host and a port");
  }

  @Test
  void callsDoNotPileUpForANodeThatHasStoppedReading() throws Exception {
    try (ServerSocket node = listenWithCertificateFor("localhost")) {
      NodeConnection connection = open("https://localhost:" + node.getLocalPort());
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write(welcome());
        connection.welcome().join();
        WireWriter mebibyte = new WireWriter().string("x".repeat(1 << 20));
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
          calls.add(onLoop(() -> connection.call(Frame.SUBMIT, mebibyte, WireReader::bool)));
        }
        assertThatThrownBy(calls.get(99)::join).hasMessageContaining("is not taking requests");
        assertThat(calls.get(0)).isNotDone();
      }
    }
  }

  @Test
  void aReplyCountsAsArrivingOnlyWhileItsBytesKeepComing() throws Exception {
    try (ServerSocket node = listenWithCertificateFor("localhost")) {
      NodeConnection connection = open("https://localhost:" + node.getLocalPort());
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write(welcome());
        connection.welcome().join();
        assertThat(onLoop(connection::isReceiving)).isFalse();

        socket.getOutputStream().write(Frame.ANSWER.header(1, 1 << 20));
        do {
          socket.getOutputStream().write(0);
          Thread.sleep(10);
        } while (!onLoop(connection::isReceiving));
        while (onLoop(connection::isReceiving)) {
          Thread.sleep(10);
        }
        assertThat(onLoop(connection::isOpen)).isTrue();
      }
    }
  }

  @Tag("slow")
  @Test
  void aSilentConnectionIsClosedThoughEachCallIsWithdrawnSooner() throws Exception {
    try (ServerSocket node = listenWithCertificateFor("localhost")) {
      NodeConnection connection = open("https://localhost:" + node.getLocalPort());
      try (Socket socket = node.accept()) {
        socket.getOutputStream().write(welcome());
        connection.welcome().join();
        for (int calls = 0; calls < 8 && onLoop(connection::isOpen); calls++) {
          Cancellable call =
              onLoop(
                  () -> connection.call(Frame.ASK, new byte[0], WireReader::bool, new Unheeded()));
          Thread.sleep(4_000);
          loop.execute(call::cancel);
        }
        assertThat(onLoop(connection::isClosed)).isTrue();
      }
    }
  }

  private static final class Unheeded implements PendingCall<Boolean> {
    @Override
    public void onReply(Boolean reply) {}

    @Override
    public void onRejected(Frame.ErrorCode problem, String detail) {}

    @Override
    public void onLost(boolean mayHaveArrived, String why) {}
  }

  @Test
  void aStoppedLoopEndsItsThreadAndDropsLaterTasks() throws Exception {
    Thread thread = onLoop(Thread::currentThread);
    loop.stop();
    thread.join();
    CompletableFuture<Void> later = CompletableFuture.runAsync(() -> {}, loop::execute);
    assertThat(later).isNotDone();
  }

  private NodeConnection open(String address) {
    return onLoop(() -> new NodeConnection(loop, config, address, 0, welcome -> true));
  }

  private <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }

  /** Makes an authority that the client trusts, and has it sign for {@code host}. */
  private ServerSocket listenWithCertificateFor(String host) throws IOException {
    SecurityConfig security =
        new Credentials(Files.createTempDirectory(dir, "cluster")).create(null, List.of());
    CertificateAuthority.load(security).issue("node", host);
    config.trust(security.authority());
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    security.certificate("node").toFile(), security.key("node").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    return tls.context().getServerSocketFactory().createServerSocket(0, 1, LOOPBACK);
  }

  private static byte[] welcome() {
    byte[] body = new Welcome(0, 7, true, true, true).write(new WireWriter()).toBytes();
    byte[] header = Frame.WELCOME.header(Frame.CONNECTION, body.length);
    return ByteBuffer.allocate(header.length + body.length).put(header).put(body).array();
  }
}
