package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.Channel;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SocketThreadsTest {
  private static final int LARGER_THAN_A_READ = 300_000;

  private final SharedThreads others = new SharedThreads(2);
  private final AtomicInteger lostConnections = new AtomicInteger();
  @TempDir private Path folder;
  private PeerFixture fixture;
  private Peer a;
  private Peer b;
  private double loopShare;

  private void start(boolean secure) throws Exception {
    fixture = new PeerFixture(folder);
    ClusterFile plain = fixture.file(3);
    SecurityConfig security =
        secure ? new Credentials(folder).create(plain.cluster(), plain.nodes()) : null;
    var file = new ClusterFile("test", plain.cluster(), plain.nodes(), false, false, 1, security);
    a = fixture.start(file, 0);
    b = fixture.start(file, 1);
    connect(a, 1, b);
    connect(b, 0, a);
    until(() -> a.network.connections() == 1 && b.network.connections() == 1);
    on(b, () -> b.network.reportLostConnectionsTo(peer -> lostConnections.incrementAndGet()));
  }

  @AfterEach
  void stop() {
    others.close();
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesKeepTheirOrderWhileBothEndsKeepMoving(boolean secure) throws Exception {
    start(secure);
    for (Peer peer : List.of(a, b)) {
      PeerSocket socket = socketOf(peer);
      on(peer, () -> peer.loop.every(Micros.MILLI, () -> moveAnywhere(socket)));
    }

    for (int first = 0; first < 2_000; first += 40) {
      for (int number = first; number < first + 40; number++) {
        a.send(1, text(number));
        b.send(0, text(number));
      }
      for (int number = first; number < first + 40; number++) {
        assertThat(b.next()).isEqualTo("0:" + text(number));
        assertThat(a.next()).isEqualTo("1:" + text(number));
      }
    }
    assertThat(lostConnections).hasValue(0);
  }

  private void moveAnywhere(PeerSocket socket) {
    if (ThreadLocalRandom.current().nextBoolean()) {
      socket.moveTo(others.nextNodeLoop());
    } else {
      socket.moveBack();
    }
  }

  @Test
  void aStuckLoopPausesTheReadingAndLaterGetsAllBeforeTheEnd() throws Exception {
    start(true);
    Channel channel = ask(b, () -> b.network.link(0).connection().orElseThrow().channel());
    moveAway(b);
    var stuck = new CompletableFuture<Void>();
    b.loop.execute(stuck::join);
    String large = "x".repeat(2 * PeerSocket.MAX_UNDELIVERED_BYTES);
    a.send(1, large);
    until(() -> !channel.config().isAutoRead());
    stuck.complete(null);
    assertThat(b.next()).isEqualTo("0:" + large);

    var stuckAgain = new CompletableFuture<Void>();
    b.loop.execute(stuckAgain::join);
    a.send(1, "last words");
    on(a, a.network::close);
    until(() -> !channel.isOpen());
    stuckAgain.complete(null);
    assertThat(b.next()).isEqualTo("0:last words");
    until(() -> lostConnections.get() == 1);
  }

  @Test
  void aTimerThatIsDueDoesNotWaitForABacklogOfMessages() throws Exception {
    start(true);
    Channel channel = ask(b, () -> b.network.link(0).connection().orElseThrow().channel());
    moveAway(b);
    on(
        b,
        () ->
            b.network.deliverTo(
                (from, message) -> {
                  if (message.length > LARGER_THAN_A_READ) {
                    b.received.add("message");
                    b.loop.schedule(0, () -> b.received.add("timer"));
                    long end = b.loop.nowMicros() + 10 * Micros.MILLI;
                    while (b.loop.nowMicros() < end) {
                      Thread.onSpinWait();
                    }
                  }
                }));
    var stuck = new CompletableFuture<Void>();
    b.loop.execute(stuck::join);
    for (int number = 0; number < 6; number++) {
      a.send(1, "x".repeat(LARGER_THAN_A_READ + 1));
    }
    until(() -> !channel.config().isAutoRead());

    stuck.complete(null);

    for (int number = 0; number < 6; number++) {
      assertThat(List.of(b.next(), b.next())).containsExactly("message", "timer");
    }
  }

  @Test
  void nothingIsDeliveredAfterTheLoopHasClosedASocketThatIsAway() throws Exception {
    start(false);
    PeerSocket socket = moveAway(b);
    AtomicInteger delivered = new AtomicInteger();
    on(
        b,
        () ->
            b.network.deliverTo(
                (from, message) -> {
                  delivered.incrementAndGet();
                  socket.close();
                }));
    byte[] message = "twice".getBytes(StandardCharsets.UTF_8);
    on(a, () -> List.of(message, message).forEach(one -> a.network.send(1, one, 0)));

    until(() -> lostConnections.get() == 1);
    assertThat(delivered).hasValue(1);
  }

  @Test
  void aConnectionThatBreaksDuringAMoveIsReportedAndReplaced() throws Exception {
    start(false);
    PeerSocket socket = socketOf(b);
    Channel channel = ask(b, () -> b.network.link(0).connection().orElseThrow().channel());
    on(
        b,
        () -> {
          socket.moveTo(others.nextNodeLoop());
          // As Netty does when it reads the end, or fails to write.
          channel.close();
        });

    until(() -> lostConnections.get() == 1);
    connect(b, 0, a);
    assertThat(lostConnections).hasValue(1);
  }

  @Test
  void theOldThreadWritesNothingOfALongBacklogOnceTheNewOneHasTheChannel() throws Exception {
    start(false);
    PeerSocket socket = socketOf(b);
    Channel channel = ask(b, () -> b.network.link(0).connection().orElseThrow().channel());
    // Netty then leaves the rest to a task after each system call, and not after sixteen.
    channel.config().setWriteSpinCount(1);
    int frames = 20_000;
    AtomicInteger written = new AtomicInteger();
    AtomicInteger byAnotherThread = new AtomicInteger();
    Runnable onWritten =
        () -> {
          byAnotherThread.addAndGet(channel.eventLoop().inEventLoop() ? 0 : 1);
          written.incrementAndGet();
        };
    on(
        b,
        () -> {
          for (int frame = 0; frame < frames; frame++) {
            socket.write(probeThatTellsItsRelease(onWritten));
          }
          socket.flush();
          socket.moveTo(others.nextNodeLoop());
        });

    until(() -> written.get() == frames);
    assertThat(byAnotherThread).hasValue(0);
    b.send(0, "after the backlog");
    assertThat(a.next()).isEqualTo("1:after the backlog");
  }

  private static ByteBuf probeThatTellsItsRelease(Runnable onRelease) {
    int bytes = PeerFrameCodec.HEADER_BYTES + 1;
    ByteBuf frame =
        new UnpooledDirectByteBuf(UnpooledByteBufAllocator.DEFAULT, bytes, bytes) {
          @Override
          protected void deallocate() {
            super.deallocate();
            onRelease.run();
          }
        };
    PeerFrameCodec.write(new byte[] {LossGuard.PROBE}, frame);
    return frame;
  }

  @Test
  void onlyAHeavyConnectionOfABusyLoopLeavesAndItComesBackWhenItIsLight() throws Exception {
    start(false);
    PeerSocket socket = socketOf(a);
    var threads = new SocketThreads(List.of(others.nextNodeLoop()), () -> loopShare);
    Supplier<Boolean> isAwayAfterReview =
        () -> {
          threads.review(List.of(socket));
          return socket.isOffLoop();
        };
    String heavy = "x".repeat((int) SocketThreads.HEAVY_BYTES);

    a.send(1, heavy);
    b.next();
    assertThat(ask(a, isAwayAfterReview)).isFalse();
    loopShare = 0.9;
    assertThat(ask(a, isAwayAfterReview)).isFalse();
    a.send(1, heavy);
    b.next();
    assertThat(ask(a, isAwayAfterReview)).isTrue();
    a.send(1, "it has moved");
    b.next();

    loopShare = 0.1;
    for (int second = 1; second < SocketThreads.LIGHT_SECONDS; second++) {
      assertThat(ask(a, isAwayAfterReview)).isTrue();
    }
    assertThat(ask(a, isAwayAfterReview)).isFalse();
  }

  private PeerSocket moveAway(Peer peer) throws InterruptedException {
    PeerSocket socket = socketOf(peer);
    on(peer, () -> socket.moveTo(others.nextNodeLoop()));
    peer.send(0, "it has moved");
    assertThat(a.next()).isEqualTo("1:it has moved");
    return socket;
  }

  private static PeerSocket socketOf(Peer peer) {
    return ask(peer, () -> peer.network.greetedSockets().get(0));
  }

  /** Some are larger than a socket's buffer. */
  private static String text(int number) {
    return number + "x".repeat(number % 97 == 0 ? 5_000_000 : number % 7 * 9_000);
  }

  private static void on(Peer peer, Runnable task) {
    CompletableFuture.runAsync(task, peer.loop::execute).join();
  }

  private static <T> T ask(Peer peer, Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, peer.loop::execute).join();
  }
}
