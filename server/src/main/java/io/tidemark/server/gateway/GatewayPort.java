package io.tidemark.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Timing;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.security.Tls;
import io.tidemark.server.security.Tokens;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets gateways in at one node's client port. Use it on the node's loop. */
public final class GatewayPort {
  /**
   * An eighth of the heap, as for requests. The buffers lie outside it, where the JVM allows as
   * much again.
   */
  private static final long FRAME_BYTES = Runtime.getRuntime().maxMemory() / 8;

  final FrameRoom frames;

  private final NodeContext node;
  private final Tls tls;
  private final Supplier<Tokens> tokens;
  private final Set<AcceptedLink> links = new HashSet<>();
  private @Nullable ClusterNews news;

  /** It lasts for one run of the node's engine. */
  public GatewayPort(NodeContext node, Tls tls, Supplier<Tokens> tokens) {
    this.node = node;
    this.tls = tls;
    this.tokens = tokens;
    frames = new FrameRoom(FRAME_BYTES, node.loop()::nowMicros);
    node.loop().every(Timing.REFRESH_MICROS, this::tellNews);
    node.loop().every(Timing.REFRESH_MICROS, frames::closeStalled);
  }

  /**
   * The first handler of a new connection. It leaves any that is no gateway's to {@code others}.
   */
  public ChannelHandler sniffer(Consumer<Channel> others) {
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (in.getUnsignedByte(in.readerIndex()) != LinkFrame.MAGIC >>> 24) {
          others.accept(context.channel());
          context.pipeline().remove(this);
        } else if (in.readableBytes() >= Integer.BYTES) {
          in.skipBytes(Integer.BYTES);
          tls.acceptGateway(context.channel());
          context
              .pipeline()
              .addLast(new AcceptedLink(GatewayPort.this, node, tls, context.channel()))
              .remove(this);
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
      }
    };
  }

  void add(AcceptedLink link) {
    links.add(link);
    tellNews();
  }

  void remove(AcceptedLink link) {
    links.remove(link);
    frames.release(link);
  }

  /** To each gateway that lacks the newest. */
  void tellNews() {
    if (links.isEmpty()) {
      return;
    }
    var now = new ClusterNews(node.host().self(), node.directory(), tokens.get());
    ClusterNews newest = news != null && now.equals(news) ? news : now;
    news = newest;
    // Nearly all links were told the same before, so they share one encoding.
    Map<ChangeHistory.Prefix, byte[]> encodings = new HashMap<>();
    links.forEach(
        link -> link.tell(newest, told -> encodings.computeIfAbsent(told, newest::encode)));
  }

  boolean hasTold(Layout layout) {
    return news != null && news.recency() == ClusterDirectory.recency(layout.history());
  }
}
