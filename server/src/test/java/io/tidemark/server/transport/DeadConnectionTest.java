package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections whose bytes TCP acknowledges, and nobody gets. */
@Tag("slow")
class DeadConnectionTest {
  private PeerFixture fixture;
  private Peer a;
  private Peer b;

  @BeforeEach
  void connectTwo(@TempDir Path folder) throws Exception {
    fixture = new PeerFixture(folder);
    ClusterFile file = fixture.file(3);
    a = fixture.start(file, 0);
    b = fixture.start(file, 1);
    connect(a, 1, b);
    connect(b, 0, a);
    until(() -> a.network.connections() == 1 && b.network.connections() == 1);
    keepSending(a, 1);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void oneThatSwallowsAllIsReplaced() throws Exception {
    keepSending(b, 0);
    Channel dead = channel(a, 1);
    dead.pipeline().addFirst(new Swallower());
    channel(b, 0).pipeline().addFirst(new Swallower());

    assertThat(dead.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
    connect(a, 1, b);
  }

  @Test
  void oneThatWaitsForTheEndOfAFalseFrameIsReplaced() throws Exception {
    keepSending(b, 0);
    Channel dead = channel(a, 1);
    dead.writeAndFlush(Unpooled.buffer().writeInt(4 << 20).writeInt(0));

    assertThat(dead.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
    connect(a, 1, b);
  }

  @Test
  void oneWhoseReaderHasNothingToSayIsKept() throws Exception {
    int seconds = ConnectionWatch.UNANSWERED_SECONDS + 3;

    assertThat(channel(a, 1).closeFuture().await(seconds, TimeUnit.SECONDS)).isFalse();
  }

  private static void keepSending(Peer from, int to) {
    from.loop.execute(
        () -> from.loop.every(100 * Micros.MILLI, () -> from.network.send(to, new byte[2], 0)));
  }

  private static Channel channel(Peer from, int to) {
    return CompletableFuture.supplyAsync(
            () -> from.network.link(to).connection().orElseThrow().channel(), from.loop::execute)
        .join();
  }

  private static final class Swallower extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      ReferenceCountUtil.release(read);
    }
  }
}
