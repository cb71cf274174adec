package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.Epoll;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.host.Counter;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loopback has no distance, so the sender is told how full its connections are. {@code
 * bench/lossy/recovery.py} has the real thing.
 */
@Tag("slow")
class StripesTest {
  private static final long FAR_MICROS = 200 * Micros.MILLI;
  private static final long BUFFER_BYTES = 4 << 20;
  private static final TcpState FULL = new TcpState(FAR_MICROS, 0, BUFFER_BYTES, 0, 0, 0, 0);
  private static final TcpState ROOMY = new TcpState(FAR_MICROS, 0, 100, 20_000, 0, 0, 0);

  private final Set<Channel> stripes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger lostConnections = new AtomicInteger();
  private PeerFixture fixture;
  private Peer a;
  private Peer b;
  private Channel main;
  private volatile TcpState ofMain = ROOMY;
  private volatile TcpState ofStripes = ROOMY;
  private volatile boolean hasSwallowed;
  private int buffersToSwallow;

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
    on(
        a,
        () -> {
          main = a.network.link(1).connection().orElseThrow().channel();
          a.network.assumeSendBuffer(new SendBuffer(BUFFER_BYTES));
          a.network.reportLostConnectionsTo(peer -> lostConnections.incrementAndGet());
          a.network.readTcpStatesBy(this::stateOf);
        });
  }

  /** Stripes are full at random, so that pieces take all of them. */
  private TcpState stateOf(Channel channel) {
    if (channel.equals(main)) {
      return ofMain;
    }
    if (stripes.add(channel)) {
      channel.pipeline().addLast(new Swallower());
    }
    return ThreadLocalRandom.current().nextInt(4) == 0 ? FULL : ofStripes;
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aLiveMessagePassesBulkThatWaits() throws Exception {
    ofStripes = FULL;
    ofMain = new TcpState(FAR_MICROS, 0, 100, 0, 0, 0, 0);
    sendBulk(text(0, 3_000_000));
    a.send(1, "a final");

    assertThat(b.next()).isEqualTo("0:a final");
    on(a, () -> assertThat(a.network.backlogBytes(1)).isZero());
    on(a, () -> assertThat(a.network.bulkBacklogBytes(1)).isGreaterThan(3_000_000));
    ofStripes = ROOMY;
    assertThat(b.next()).isEqualTo("0:" + text(0, 3_000_000));
    assertThat(a.counters.get(Counter.BULK_BYTES_SENT)).isGreaterThan(3_000_000);
  }

  @Test
  void aLinkWithRoomAndATrifleOfBulkOpensNoConnection() throws Exception {
    sendBulk("nothing to copy");
    a.send(1, text(0, 1_000_000));

    assertThat(b.next()).isEqualTo("0:nothing to copy");
    assertThat(b.next()).hasSize(1_000_002);
    assertThat(a.network.connections()).isEqualTo(1);
  }

  @Test
  void aFullLinkWidensAndKeepsItsOrder() throws Exception {
    widen();
    for (int number = 0; number < 300; number++) {
      ofMain = number % 3 == 0 ? ROOMY : FULL;
      a.send(1, text(number, 10 + number * 1_000));
    }

    for (int number = 0; number < 300; number++) {
      assertThat(b.next()).isEqualTo("0:" + text(number, 10 + number * 1_000));
    }
    assertThat(a.network.connections()).isBetween(3, 1 + StripedWriter.MAX_STRIPES);
    assertThat(lostConnections).hasValue(0);
  }

  @Test
  void piecesFitTheRoomWithTheirHeaders() throws Exception {
    int roomBytes = 14_480;
    widen();
    ofStripes = FULL;
    AtomicInteger mostBytes = new AtomicInteger();
    var scale =
        new ChannelOutboundHandlerAdapter() {
          private int unflushedBytes;

          @Override
          public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            unflushedBytes += ((ByteBuf) bytes).readableBytes();
            context.write(bytes, promise);
          }

          @Override
          public void flush(ChannelHandlerContext context) {
            mostBytes.accumulateAndGet(unflushedBytes, Math::max);
            unflushedBytes = 0;
            context.flush();
          }
        };
    on(a, () -> main.pipeline().addLast(scale));
    ofMain = new TcpState(FAR_MICROS, 0, 100, roomBytes, 0, 0, 0);

    a.send(1, text(0, 1_000_000));

    assertThat(b.next()).isEqualTo("0:" + text(0, 1_000_000));
    assertThat(mostBytes.get()).isBetween(roomBytes - 200, roomBytes);
  }

  @Test
  void aFarPeerMaySendMegabytesAtOnce() throws Exception {
    assumeTrue(Epoll.isAvailable());
    int nearBytes = receiveBufferBytes(main);
    on(a, () -> a.network.readTcpStatesBy(channel -> ROOMY));
    on(a, () -> a.network.link(1).disconnect());

    connect(a, 1, b);
    connect(b, 0, a);

    Channel far =
        CompletableFuture.supplyAsync(
                () -> a.network.link(1).connection().orElseThrow().channel(), a.loop::execute)
            .join();
    assertThat(receiveBufferBytes(far)).isGreaterThan(Math.max(nearBytes, 1 << 20));
  }

  private static int receiveBufferBytes(Channel channel) {
    return channel.config().getOption(ChannelOption.SO_RCVBUF);
  }

  @Test
  void bothKindsPassWithTls(@TempDir Path folder) throws Exception {
    ClusterFile plain = fixture.file(3);
    SecurityConfig security = new Credentials(folder).create(plain.cluster(), plain.nodes());
    startPeers(new ClusterFile("test", plain.cluster(), plain.nodes(), false, false, 1, security));

    aFullLinkWidensAndKeepsItsOrder();
    sendBulk(text(7, 3_000_000));
    assertThat(b.next()).isEqualTo("0:" + text(7, 3_000_000));
  }

  @Test
  void aLinkThatHasRoomAgainGivesItsStripesUp() throws Exception {
    widen();
    ofMain = ROOMY;
    AtomicInteger sent = new AtomicInteger();
    until(
        () -> {
          a.send(1, text(sent.getAndIncrement(), 10));
          return a.network.connections() == 1;
        });

    for (int number = 0; number < sent.get(); number++) {
      assertThat(b.next()).isEqualTo("0:" + text(number, 10));
    }
    assertThat(lostConnections).hasValue(0);
  }

  @Test
  void aBrokenLiveStripeEndsItsConnection() throws Exception {
    widen();
    stripes.forEach(Channel::close);

    until(() -> !main.isOpen());
    ofStripes = TcpState.UNKNOWN;
    connect(a, 1, b);
  }

  @Test
  void aBrokenStripeOfBulkLeavesLiveMessagesAlone() throws Exception {
    sendBulk(text(0, 100_000));
    assertThat(b.next()).hasSize(100_002);
    until(() -> a.network.connections() == 3 && stripes.size() == 2);
    List.copyOf(stripes).forEach(Channel::close);
    until(() -> a.network.connections() == 1);

    sendBulk(text(1, 100_000));
    assertThat(b.next()).isEqualTo("0:" + text(1, 100_000));
    assertThat(main.isOpen()).isTrue();
    assertThat(b.counters.get(Counter.MALFORMED_MESSAGES)).isZero();
  }

  @Test
  void nothingPassesAPieceThatALiveStripeHasSwallowed() throws Exception {
    widen();
    a.send(1, "before");
    assertThat(b.next()).isEqualTo("0:before");
    swallowOnePiece();
    a.send(1, "swallowed");
    until(() -> hasSwallowed);
    a.send(1, "behind the gap");

    until(
        () -> {
          b.send(0, "ping");
          return !main.isOpen();
        });
    ofStripes = TcpState.UNKNOWN;
    a.send(1, "on the next connection");
    assertThat(b.next()).isEqualTo("0:on the next connection");
  }

  @Test
  void bulkGoesOnAfterAStripeHasSwallowedAPiece() throws Exception {
    sendBulk(text(0, 100_000));
    assertThat(b.next()).hasSize(100_002);
    until(() -> a.network.connections() == 3 && stripes.size() == 2);
    swallowOnePiece();
    sendBulk(text(1, 100_000));

    // Live messages pass meanwhile, so only the gap can end the connection.
    until(
        () -> {
          a.send(1, "ping");
          b.send(0, "ping");
          return !main.isOpen();
        });
    ofStripes = TcpState.UNKNOWN;
    sendBulk(text(2, 100_000));
    assertThat(b.next()).isEqualTo("0:" + text(2, 100_000));
  }

  /** The next piece on any stripe is lost with no sign to its sender, as in a faulty proxy. */
  private void swallowOnePiece() {
    // A piece is written as its head and its bytes.
    on(a, () -> buffersToSwallow = 2);
  }

  private final class Swallower extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      if (buffersToSwallow > 0) {
        buffersToSwallow--;
        ReferenceCountUtil.release(bytes);
        hasSwallowed = true;
      } else {
        context.write(bytes, promise);
      }
    }
  }

  @Test
  void aLinkOnWhichMessagesKeepWaitingIsReported() throws Exception {
    widen();
    assertThat(fullLinks()).isEmpty();
    ofStripes = FULL;
    // The connection's watch wants signs of life meanwhile.
    until(
        () -> {
          a.send(1, "ping");
          b.send(0, "ping");
          return fullLinks().equals(List.of(1));
        });

    ofStripes = ROOMY;
    until(() -> fullLinks().isEmpty());
  }

  private List<Integer> fullLinks() {
    return CompletableFuture.supplyAsync(() -> a.network.health().fullLinks(), a.loop::execute)
        .join();
  }

  private void widen() throws InterruptedException {
    ofMain = FULL;
    until(
        () -> {
          a.send(1, "ping");
          return a.counters.get(Counter.STRIPED_BYTES_SENT) > 0;
        });
  }

  private static String text(int number, int length) {
    return (number + ",").repeat(length / 2).substring(0, length);
  }

  private void sendBulk(String text) {
    on(a, () -> a.network.sendBulk(1, text.getBytes(StandardCharsets.UTF_8)));
  }

  private static void on(Peer peer, Runnable task) {
    CompletableFuture.runAsync(task, peer.loop::execute).join();
  }
}
