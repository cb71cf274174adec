package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.server.LongHistory;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.security.Tls;
import io.tidemark.server.security.Tokens;
import io.tidemark.wire.WireReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the node. */
@Tag("slow")
class NodeLinksTest implements NodeLinks.Observer {
  private final CompletableFuture<ClusterNews> heard = new CompletableFuture<>();

  @Test
  void aLongHistoryMayComeSlowlyAndIsNotAskedForAgain(@TempDir Path folder) throws Exception {
    Cluster cluster = Cluster.standard(1, Settings.DEFAULTS);
    Layout layout = LongHistory.of(cluster, LongHistory.STATEMENTS);
    try (var node = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        var threads = new SharedThreads(1)) {
      HostPort address = HostPort.loopback(node.getLocalPort());
      var entry = new NodeEntry(HostPort.loopback(1), address, null, folder, null);
      EventLoop thread = threads.nextNodeLoop();
      var links =
          new NodeLinks(
              new ClusterFile("test", cluster, List.of(entry), false, false, 1, null),
              new GatewayEntry("g", "virginia", HostPort.loopback(1), null, List.of(), null),
              new NodeDialer(Tls.NONE, Runnable::run),
              thread,
              new NettyLoop(thread, (reason, cause) -> heard.completeExceptionally(cause)),
              this);
      thread.execute(links::start);
      var directory = new ClusterDirectory(cluster, layout.history(), List.of(address.toString()));

      try (Socket first = node.accept()) {
        byte[] news = new ClusterNews(0, directory, Tokens.NOT_REQUIRED).encode(named(first));
        var frame = Unpooled.buffer().writeIntLE(news.length + 1);
        frame.writeByte(LinkFrame.NEWS.ordinal()).writeBytes(news);
        byte[] bytes = ByteBufUtil.getBytes(frame);
        LongHistory.writeSlowly(bytes, bytes.length, first.getOutputStream());
        assertThat(heard.get(30, TimeUnit.SECONDS).directory()).isEqualTo(directory);
      }

      // Up to two more calls may have begun before the first had its answer.
      assertThat(List.of(namedByNext(node), namedByNext(node), namedByNext(node)))
          .contains(layout.history().whole());
    }
  }

  private static ChangeHistory.Prefix namedByNext(ServerSocket node) throws IOException {
    try (Socket next = node.accept()) {
      return named(next);
    }
  }

  private static ChangeHistory.Prefix named(Socket link) throws IOException {
    var in = new DataInputStream(link.getInputStream());
    assertThat(in.readInt()).isEqualTo(LinkFrame.MAGIC);
    var hello = new WireReader(in.readNBytes(Integer.reverseBytes(in.readInt())));
    hello.int8();
    hello.varint();
    assertThat(List.of(hello.string(), hello.string(), hello.string())).startsWith("test");
    return ClusterDirectory.knownTo(hello);
  }

  @Override
  public void onFreshLayout() {}

  @Override
  public void onNews(@Nullable ClusterNews before, ClusterNews after) {
    heard.complete(after);
  }
}
