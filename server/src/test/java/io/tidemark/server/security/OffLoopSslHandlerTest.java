package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffLoopSslHandlerTest {
  private final CompletableFuture<Void> signing = new CompletableFuture<>();
  private final CompletableFuture<Void> mayFinish = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherAHelloNorACloseWaitsForTheSignature(boolean evicted) throws Exception {
    SSLContext server = SSLContext.getInstance("TLS");
    server.init(new KeyManager[] {new StuckKeys()}, null, null);
    SSLEngine engine = server.createSSLEngine();
    engine.setUseClientMode(false);
    var channel =
        new EmbeddedChannel(new OffLoopSslHandler(engine, step -> new Thread(step).start()));

    channel.writeInbound(Unpooled.wrappedBuffer(hello()));
    signing.join();
    if (evicted) {
      channel.unsafe().close(channel.newPromise());
    } else {
      channel.close();
    }
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
    assertThat(mayFinish.complete(null)).as("the signature was still being made").isTrue();
  }

  private static ByteBuffer hello() throws Exception {
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), hello);
    return hello.flip();
  }

  /** Takes until the test lets it go, or a minute, to find that it has no key. */
  private final class StuckKeys extends X509ExtendedKeyManager {
    @Override
    public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
      signing.complete(null);
      mayFinish.completeOnTimeout(null, 1, TimeUnit.MINUTES).join();
      return null;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return null;
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return null;
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return null;
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return null;
    }
  }
}
