package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.Ports;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** In each test, the broker's address has taken one connection and refuses any more. */
@Tag("slow")
@Timeout(60)
class BrokerLinkTest {
  private final int port = Ports.findFree(1);
  private BrokerLink link;
  private Socket accepted;

  @BeforeEach
  void connect() throws IOException {
    try (var listener = listen()) {
      link = BrokerLink.open(listener.getInetAddress().getHostAddress(), port);
      accepted = listener.accept();
      // More than buffers hold, so the link has begun to read.
      accepted.getOutputStream().write(new byte[32 << 20]);
    }
  }

  @AfterEach
  void close() throws IOException {
    link.close(Runnable::run);
    accepted.close();
  }

  @Test
  void aBrokerHasStoppedOnlyOnceItHasClosedItsConnectionsAndUntilItIsBack() throws Exception {
    Thread.sleep(1_500);
    assertThat(link.wasStoppedWithin(60 * Micros.SECOND)).isFalse();

    accepted.close();
    while (!link.isStopped()) {
      Thread.sleep(20);
    }

    try (var back = listen()) {
      while (link.isStopped()) {
        Thread.sleep(20);
      }
      assertThat(link.wasStoppedWithin(60 * Micros.SECOND)).isTrue();
    }
  }

  @Test
  void aRestartedTaskKnowsWhatTheLastOneSaw() throws Exception {
    link.close();
    accepted.close();

    link = BrokerLink.open(InetAddress.getLoopbackAddress().getHostAddress(), port);

    while (!link.isStopped()) {
      Thread.sleep(20);
    }
  }

  @Test
  void aRefusalAloneIsNoStop() throws Exception {
    link.close(Runnable::run);

    link = BrokerLink.open(InetAddress.getLoopbackAddress().getHostAddress(), port);
    Thread.sleep(1_500);

    assertThat(link.isStopped()).isFalse();
  }

  /** The new link sees just what that of {@link #aRefusalAloneIsNoStop} does. */
  @Test
  void aNewWorkerKnowsThatABrokerHasStoppedBeforeItsStart() throws Exception {
    accepted.close();
    while (!link.isStopped()) {
      Thread.sleep(20);
    }
    link.close(Runnable::run);

    link = BrokerLink.open(InetAddress.getLoopbackAddress().getHostAddress(), port);
    Thread.sleep(1_500);

    KnownBug.expectFailure(
        "stopped-broker-delays-finals", () -> assertThat(link.isStopped()).isTrue());
  }

  /** A machine that has lost power resets each connection only when that is next used. */
  @Test
  void aResetIsNoStop() throws Exception {
    accepted.setSoLinger(true, 0);
    accepted.close();

    Thread.sleep(1_500);

    assertThat(link.isStopped()).isFalse();
  }

  @Test
  void closingTheLinkEndsItsThread() throws Exception {
    link.close(Runnable::run);

    while (Thread.getAllStackTraces().keySet().stream()
        .anyMatch(one -> one.getName().endsWith(":" + port))) {
      Thread.sleep(20);
    }
  }

  private ServerSocket listen() throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
