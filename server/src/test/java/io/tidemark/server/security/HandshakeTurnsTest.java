package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.tidemark.server.runtime.SecurityConfig;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real hellos on the peer port's own threads, which the test lets go on one step at a time. */
class HandshakeTurnsTest {
  private static final String STRANGER = "10.0.0.1";
  private static final String PEER = "10.0.0.2";
  private static final String KNOWN_PEER = "10.0.0.3";
  private static final int THREADS = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);

  private final BlockingQueue<String> signed = new LinkedBlockingQueue<>();
  private final Semaphore steps = new Semaphore(0);

  @Test
  @Timeout(120)
  void aPeersHelloIsSignedBeforeThoseThatAStrangerSentEarlier(@TempDir Path folder)
      throws Exception {
    var security = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(security).issue("node", "127.0.0.1");
    Tls tls = Tls.of(security, "node");
    List<String> order = new ArrayList<>();
    try {
      for (int i = 0; i < THREADS + 10; i++) {
        sayHello(tls, STRANGER);
      }
      while (order.size() < THREADS) {
        order.add(signed.take());
      }
      sayHello(tls, PEER);
      for (int turn = 0; turn < 2; turn++) {
        steps.release();
        order.add(signed.take());
      }
    } finally {
      steps.release(1_000);
    }

    assertThat(order).contains(PEER);
  }

  @Test
  @Timeout(120)
  void aPeerThatHasOnceProvedItsNameDoesNotWaitForAStrangersManyAddresses(@TempDir Path folder)
      throws Exception {
    var security = new SecurityConfig(folder, List.of());
    CertificateAuthority.create(security).issue("node", "127.0.0.1");
    Tls tls = Tls.of(security, "node");
    assertThat(tls.proves(dial(tls, KNOWN_PEER), "node")).isTrue();
    List<String> order = new ArrayList<>();
    try {
      for (int i = 0; i < THREADS + 10; i++) {
        sayHello(tls, "10.0.1." + i);
      }
      while (order.size() < THREADS) {
        order.add(signed.take());
      }
      sayHello(tls, KNOWN_PEER);
      for (int turn = 0; turn < 2; turn++) {
        steps.release();
        order.add(signed.take());
      }
    } finally {
      steps.release(1_000);
    }

    assertThat(order).contains(KNOWN_PEER);
  }

  /** A whole handshake with a peer at that address, all on this thread. */
  private EmbeddedChannel dial(Tls tls, String address) {
    EmbeddedChannel unused = new EmbeddedChannel();
    tls.acceptPeer(unused);
    var peer =
        new EmbeddedChannel(new SslHandler(unused.pipeline().get(SslHandler.class).engine()));
    peer.freezeTime();
    EmbeddedChannel dialing = new Accepted(address);
    dialing.freezeTime();
    tls.dialPeer(dialing);
    dialing.flush();
    for (int round = 0; round < 3; round++) {
      for (Object bytes; (bytes = dialing.readOutbound()) != null; ) {
        peer.writeInbound(bytes);
      }
      for (Object bytes; (bytes = peer.readOutbound()) != null; ) {
        dialing.writeInbound(bytes);
      }
    }
    return dialing;
  }

  private void sayHello(Tls tls, String address) {
    EmbeddedChannel dialing = new EmbeddedChannel();
    tls.dialPeer(dialing);
    dialing.pipeline().get(SslHandler.class).setHandshakeTimeoutMillis(0);
    dialing.flush();
    EmbeddedChannel accepted = new Accepted(address);
    tls.acceptPeer(accepted);
    accepted.writeInbound(dialing.<ByteBuf>readOutbound());
    dialing.finishAndReleaseAll();
  }

  /** A thread that has signed its hello waits as it hands the result to the channel's loop. */
  private final class Accepted extends EmbeddedChannel {
    private final String address;

    Accepted(String address) {
      this.address = address;
    }

    @Override
    public SocketAddress remoteAddress() {
      return new InetSocketAddress(NetUtil.createInetAddressFromIpAddressString(address), 1);
    }

    @Override
    public EventLoop eventLoop() {
      EventLoop real = super.eventLoop();
      return (EventLoop)
          Proxy.newProxyInstance(
              EventLoop.class.getClassLoader(),
              new Class<?>[] {EventLoop.class},
              (self, method, args) -> {
                if (method.getName().equals("execute")
                    && Thread.currentThread().getName().startsWith("tls-peers")) {
                  signed.add(address);
                  steps.acquire();
                  return null;
                }
                return method.invoke(real, args);
              });
    }
  }
}
