package io.tidemark.server.launch;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tidemark.server.binary.BinaryApi;
import io.tidemark.server.http.HttpApi;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells a client's protocol by its first byte, then steps aside. The binary protocol stays on the
 * node's loop. HTTP moves to another thread, where parsing and printing JSON delay no frontier.
 */
final class ProtocolSniffer extends ChannelInboundHandlerAdapter {
  private final Loop loop;
  private final Consumer<ChannelPipeline> binary;
  private final Consumer<ChannelPipeline> http;
  private final Supplier<EventLoop> httpLoops;
  private final List<ByteBuf> early = new ArrayList<>();
  private boolean inputEnded;

  ProtocolSniffer(NodeContext node, Supplier<EventLoop> httpLoops) {
    this(
        node.loop(),
        pipeline -> BinaryApi.install(pipeline, node),
        pipeline -> HttpApi.install(pipeline, node),
        httpLoops);
  }

  ProtocolSniffer(
      Loop loop,
      Consumer<ChannelPipeline> binary,
      Consumer<ChannelPipeline> http,
      Supplier<EventLoop> httpLoops) {
    this.loop = loop;
    this.binary = binary;
    this.http = http;
    this.httpLoops = httpLoops;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    if (!bytes.isReadable()) {
      bytes.release();
      return;
    }
    early.add(bytes);
    if (early.size() > 1) {
      return;
    }
    if (bytes.getUnsignedByte(bytes.readerIndex()) == BinaryApi.MAGIC >>> 24) {
      binary.accept(context.pipeline());
      stepAside(context);
    } else {
      moveToHttp(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    inputEnded |= event instanceof ChannelInputShutdownEvent;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    early.forEach(ByteBuf::release);
    early.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void moveToHttp(ChannelHandlerContext context) {
    Channel channel = context.channel();
    // A client may finish talking at any moment from now on, and still want its replies.
    channel.config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    // Netty tells the pipeline in a task of its own; the move must come after it.
    channel
        .deregister()
        .addListener(
            left ->
                loop.execute(
                    () ->
                        httpLoops
                            .get()
                            .register(channel)
                            .addListener(arrived -> finishMove(context, arrived.isSuccess()))));
  }

  /**
   * On the HTTP loop. The channel may have been closed at any time since the move began, and {@link
   * #handlerRemoved} then has the last use of the early bytes.
   */
  private void finishMove(ChannelHandlerContext context, boolean registered) {
    if (!registered) {
      // It is closed, but Netty removes the handlers only of a channel that it deregisters.
      context.pipeline().fireChannelUnregistered();
    } else if (context.channel().isOpen()) {
      http.accept(context.pipeline());
      context.channel().config().setAutoRead(true);
      stepAside(context);
    }
  }

  private void stepAside(ChannelHandlerContext context) {
    List<ByteBuf> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(context::fireChannelRead);
    context.fireChannelReadComplete();
    if (inputEnded) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }
}
