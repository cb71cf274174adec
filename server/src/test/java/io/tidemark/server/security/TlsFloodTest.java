package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.runtime.SecurityConfig;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a stranger can do with TLS alone, before any token or lease. */
class TlsFloodTest {
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final EmbeddedChannel node = new EmbeddedChannel();
  private final EmbeddedChannel client = new EmbeddedChannel();
  private int readsAsked;
  private long dataBytes;

  @BeforeEach
  void connect(@TempDir Path folder) throws Exception {
    var security = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(security).issue("node", "127.0.0.1");
    var serving =
        SslContextBuilder.forServer(
                security.certificate("node").toFile(), security.key("node").toFile())
            .protocols("TLSv1.3")
            .build();
    var dialing =
        SslContextBuilder.forClient()
            .trustManager(security.authority().toFile())
            .endpointIdentificationAlgorithm(null)
            .build();
    node.pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                readsAsked++;
              }
            },
            new OffLoopSslHandler(serving.newEngine(node.alloc()), steps::add));
    SslHandler dialer = dialing.newHandler(client.alloc());
    dialer.setHandshakeTimeoutMillis(0);
    client.pipeline().addLast(dialer);
    client.flush();
  }

  @Test
  void littleIsReadBehindAHelloThatWaitsForItsSignature() {
    deliver(client, node);
    assertThat(steps).isNotEmpty();

    readsAsked = 0;
    node.writeInbound(Unpooled.wrappedBuffer(new byte[100 << 10]));

    assertThat(node.config().isAutoRead()).isFalse();
    assertThat(readsAsked).isZero();
  }

  @Test
  void dataThatWaitedForAStepAllArrivesAfterIt() {
    deliver(client, node);
    runSteps();
    deliver(node, client);
    client.writeAndFlush(Unpooled.wrappedBuffer(new byte[200 << 10]));
    deliver(client, node);

    runSteps();

    assertThat(node.config().isAutoRead()).isTrue();
    assertThat(receivedBytes()).isEqualTo(200 << 10);
  }

  @Test
  void aFewKeyUpdatesAreAnsweredAndAFloodOfThemEndsTheConnection() throws Exception {
    shakeHands();
    for (int i = 0; i < 20; i++) {
      updateKeys();
    }
    assertThat(node.isOpen()).isTrue();

    for (int i = 0; i < 200 && node.isOpen(); i++) {
      updateKeys();
    }
    assertThat(node.isOpen()).isFalse();
  }

  @Test
  void anyNumberOfTinyRecordsWithDataIsTaken() {
    shakeHands();
    for (int i = 0; i < 1_000; i++) {
      client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
      deliver(client, node);
    }
    assertThat(receivedBytes()).isEqualTo(1_000);
    assertThat(node.isOpen()).isTrue();
  }

  /** With a byte of data, so that the connection looks busy. */
  private void updateKeys() throws Exception {
    client.pipeline().get(SslHandler.class).engine().beginHandshake();
    client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    deliver(client, node);
  }

  private void shakeHands() {
    for (int flight = 0; flight < 3; flight++) {
      deliver(client, node);
      runSteps();
      deliver(node, client);
    }
    assertThat(node.pipeline().get(SslHandler.class).handshakeFuture().isSuccess()).isTrue();
  }

  private void runSteps() {
    while (!steps.isEmpty()) {
      steps.remove().run();
      node.runPendingTasks();
    }
  }

  private long receivedBytes() {
    for (ByteBuf data; (data = node.readInbound()) != null; data.release()) {
      dataBytes += data.readableBytes();
    }
    return dataBytes;
  }

  private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
    for (ByteBuf bytes; to.isOpen() && (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
