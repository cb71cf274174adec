package io.tidemark.server.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.binary.Frame;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Joins a client's connection to a new one to a node. Each side is read only as fast as the other
 * takes it, and the end of one ends both.
 */
public final class Tunnel extends ChannelInboundHandlerAdapter {
  private final NodeDialer dialer;
  private final Optional<NodeDialer.Target> node;
  private final List<Object> early = new ArrayList<>();
  private @Nullable Channel upstream;

  public Tunnel(NodeDialer dialer, Optional<NodeDialer.Target> node, byte[] firstBytes) {
    this.dialer = dialer;
    this.node = node;
    early.add(Unpooled.wrappedBuffer(firstBytes));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel client = context.channel();
    client.config().setAutoRead(false);
    node.map(target -> dialer.dial(target, client.eventLoop(), false))
        .orElseGet(
            () -> CompletableFuture.failedFuture(new IOException("It has not heard of that one.")))
        .whenCompleteAsync(
            (dialed, failure) -> {
              if (failure != null) {
                refuse(client, NodeDialer.describe(failure));
              } else {
                join(client, dialed);
              }
            },
            client.eventLoop());
  }

  private static void refuse(Channel client, String why) {
    WireWriter error =
        new WireWriter()
            .varint(Frame.ErrorCode.OVERLOADED.ordinal())
            .string("The gateway can't reach the node. " + why);
    client.write(
        Unpooled.wrappedBuffer(
            Frame.ERROR.header(Frame.CONNECTION, error.size()), error.toBytes()));
    LinkChannel.closeAfterWrites(client);
  }

  private void join(Channel client, Channel dialed) {
    upstream = dialed;
    dialed.pipeline().addLast(new WayBack(client));
    client.closeFuture().addListener(closed -> LinkChannel.closeAfterWrites(dialed));
    dialed.closeFuture().addListener(closed -> LinkChannel.closeAfterWrites(client));
    early.forEach(dialed::write);
    early.clear();
    dialed.flush();
    client.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (upstream == null) {
      early.add(bytes);
    } else {
      pass(bytes, context.channel(), upstream);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (upstream != null) {
      upstream.flush();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (upstream != null) {
      upstream.config().setAutoRead(context.channel().isWritable());
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    early.forEach(ReferenceCountUtil::release);
    early.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private static void pass(Object bytes, Channel from, Channel to) {
    to.write(bytes, to.voidPromise());
    from.config().setAutoRead(to.isWritable());
  }

  private static final class WayBack extends ChannelInboundHandlerAdapter {
    private final Channel client;

    WayBack(Channel client) {
      this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      pass(bytes, context.channel(), client);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      client.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      client.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
