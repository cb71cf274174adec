package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.tidemark.host.Counter;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loopback has neither distance nor losses. So the sender is told of them, and the receiver stops
 * reading where TCP would wait for a lost packet. {@code bench/lossy} has the real thing.
 */
@Tag("slow")
class LostPacketTest {
  private static final long FAR_MICROS = 200 * Micros.MILLI;
  private static final long ROOM_BYTES = 14_000;

  private PeerFixture fixture;

  private Peer a;
  private Peer b;
  private volatile TcpState state = TcpState.UNKNOWN;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    fixture = new PeerFixture(folder);
    startPeers(fixture.file(3));
  }

  private void startPeers(ClusterFile file) throws Exception {
    a = fixture.start(file, 0);
    b = fixture.start(file, 1);
    connect(a, 1, b);
    connect(b, 0, a);
    until(() -> a.network.connections() == 1 && b.network.connections() == 1);
    on(a, () -> a.network.readTcpStatesBy(channel -> state));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void messagesPassAStalledConnectionInOrderAndOnlyOnce() throws Exception {
    openSpare();
    Channel stalled = channelOf(b, 0);
    on(b, () -> stalled.config().setAutoRead(false));
    long before = b.counters.get(Counter.SPARE_FIRST_ARRIVALS);

    // The one spare must have room for all of it, in its two writes.
    state = new TcpState(FAR_MICROS, 0, 50_000, 2 * ROOM_BYTES, 0, 0, 0);
    a.send(1, "x".repeat(40_000));
    expedite("the window's end");
    assertThat(b.next()).isEqualTo("0:" + "x".repeat(40_000));
    assertThat(b.next()).isEqualTo("0:the window's end");
    assertThat(stalled.isActive()).as("a connection that closes is read to its end").isTrue();

    a.send(1, "later");
    on(b, () -> stalled.config().setAutoRead(true));
    assertThat(b.next()).isEqualTo("0:later");
    assertThat(b.counters.get(Counter.SPARE_FIRST_ARRIVALS)).isGreaterThan(before);
  }

  @Test
  void soTheyDoWithTls(@TempDir Path folder) throws Exception {
    ClusterFile plain = fixture.file(3);
    SecurityConfig security = new Credentials(folder).create(plain.cluster(), plain.nodes());
    startPeers(new ClusterFile("test", plain.cluster(), plain.nodes(), false, false, 1, security));

    messagesPassAStalledConnectionInOrderAndOnlyOnce();
  }

  @Test
  void aBurstThatNoOneSpareHasRoomForPassesOnSeveral() throws Exception {
    openSpare();
    String burst = "x".repeat(40_000);
    long copiedBytes = 0;
    for (int bursts = 0; copiedBytes < burst.length(); bursts++) {
      assertThat(bursts).as("bursts without a second spare").isLessThan(100);
      long before = a.counters.get(Counter.SPARE_BYTES_SENT);
      expedite(burst);
      assertThat(b.next()).isEqualTo("0:" + burst);
      // This keeps the link within its allowance.
      Thread.sleep(100);
      copiedBytes = a.counters.get(Counter.SPARE_BYTES_SENT) - before;
    }
    Channel stalled = channelOf(b, 0);
    on(b, () -> stalled.config().setAutoRead(false));

    expedite(burst);
    assertThat(b.next()).isEqualTo("0:" + burst);
    assertThat(stalled.isActive()).isTrue();
  }

  @Test
  void sparesEndWithTheirConnectionAndTheNextOneGetsItsOwn() throws Exception {
    openSpare();
    channelOf(a, 1).close();
    until(() -> a.network.connections() + b.network.connections() == 0);

    openSpare();
    expedite("again");
    assertThat(b.next()).isEqualTo("0:again");
    assertThat(b.counters.get(Counter.MALFORMED_MESSAGES)).isZero();
  }

  @Test
  void aBacklogIsNotCopiedAndNorIsWhatNoFinalWaitsFor() throws Exception {
    openSpare();
    a.send(1, "flushed");
    b.next();
    long before = a.counters.get(Counter.SPARE_BYTES_SENT);

    a.send(1, "x".repeat(10_000));
    b.next();
    state = new TcpState(FAR_MICROS, 0, 2L * Spares.MAX_COPIED_BYTES, ROOM_BYTES, 0, 0, 0);
    expedite("behind a backlog");
    b.next();
    state = new TcpState(FAR_MICROS, FAR_MICROS, 50_000, ROOM_BYTES, 0, 0, 0);
    expedite("behind a queue in the network");
    b.next();

    assertThat(a.counters.get(Counter.SPARE_BYTES_SENT)).isEqualTo(before);
  }

  @Test
  void aBusyLinkCopiesNoMoreThanItsAllowance() throws Exception {
    long startMicros = a.loop.nowMicros();
    openSpare();
    for (int i = 0; i < 1_000; i++) {
      expedite("x".repeat(40_000));
      assertThat(b.next()).hasSize(40_002);
    }
    long seconds = 1 + (a.loop.nowMicros() - startMicros) / Micros.SECOND;
    assertThat(a.counters.get(Counter.SPARE_BYTES_SENT))
        .isLessThan((1 + seconds) * Spares.MAX_COPIED_BYTES);
  }

  @Test
  void afterALossANearPeerGetsAProbeWhichItsEngineNeverSees() throws Exception {
    state = new TcpState(Micros.MILLI, 0, 100, ROOM_BYTES, 2, 0, 0);
    until(() -> a.counters.get(Counter.TCP_RETRANSMISSIONS) == 2);
    expedite("nothing was lost");
    assertThat(b.next()).isEqualTo("0:nothing was lost");

    state = new TcpState(Micros.MILLI, 0, 100, ROOM_BYTES, 3, 1, 0);
    until(() -> a.counters.get(Counter.TCP_RETRANSMISSIONS) == 3);
    assertThat(a.counters.get(Counter.TAIL_PROBES)).isZero();
    expedite("the window's end");
    until(() -> a.counters.get(Counter.TAIL_PROBES) == 1);
    a.send(1, "later");

    assertThat(b.next()).isEqualTo("0:the window's end");
    assertThat(b.next()).isEqualTo("0:later");
    assertThat(a.counters.get(Counter.TAIL_PROBES)).isEqualTo(1);
    assertThat(a.network.connections()).isEqualTo(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelTellsOfBytesThatWaitForAReceiver() throws Exception {
    Channel sending = channelOf(a, 1);
    Channel stalled = channelOf(b, 0);
    until(() -> TcpState.of(sending).unacknowledgedBytes() == 0);
    assertThat(TcpState.of(sending).roomBytes()).isPositive();
    assertThat(TcpState.of(sending).queueMicros()).isLessThan(100 * Micros.MILLI);

    on(b, () -> stalled.config().setAutoRead(false));
    a.send(1, "x".repeat(20_000_000));
    until(() -> TcpState.of(sending).unacknowledgedBytes() > 100_000);
    until(() -> TcpState.of(sending).roomBytes() == 0);
  }

  private void openSpare() throws InterruptedException {
    state = new TcpState(FAR_MICROS, 0, 50_000, ROOM_BYTES, 0, 0, 0);
    long before = a.counters.get(Counter.SPARE_BYTES_SENT);
    until(
        () -> {
          expedite("ping");
          return a.counters.get(Counter.SPARE_BYTES_SENT) > before;
        });
  }

  private void expedite(String text) {
    on(
        a,
        () -> {
          a.network.send(1, text.getBytes(StandardCharsets.UTF_8), 0);
          a.network.expedite(1);
        });
  }

  private static Channel channelOf(Peer peer, int to) {
    return CompletableFuture.supplyAsync(
            () -> peer.network.link(to).connection().orElseThrow().channel(), peer.loop::execute)
        .join();
  }

  private static void on(Peer peer, Runnable task) {
    CompletableFuture.runAsync(task, peer.loop::execute).join();
  }
}
