package io.tidemark.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.wire.MalformedException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One end of a connection of {@link LinkFrame}s. Use it on its channel's thread. */
abstract class LinkChannel extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = Integer.BYTES + 1;
  private static final LinkFrame[] TYPES = LinkFrame.values();

  private final int maxBodyBytes;
  private String whyClosed = "The other end closed the connection.";
  private boolean flushDue;

  LinkChannel(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  /** It may throw a {@link MalformedException}, which ends the connection. */
  abstract void onFrame(LinkFrame type, byte[] body);

  abstract void onClosed(String why);

  /**
   * A frame of that size has come in part. It may be told again, and may throw as {@link #onFrame}
   * may.
   */
  void onPartOfFrame(long bodyBytes) {}

  /** The frames of one turn leave together. */
  final void write(Channel channel, LinkFrame type, byte[] body) {
    ByteBuf frame = channel.alloc().buffer(HEADER_BYTES + body.length);
    frame.writeIntLE(body.length + 1).writeByte(type.ordinal()).writeBytes(body);
    channel.write(frame, channel.voidPromise());
    if (!flushDue) {
      flushDue = true;
      channel
          .eventLoop()
          .execute(
              () -> {
                flushDue = false;
                channel.flush();
              });
    }
  }

  static void closeAfterWrites(Channel channel) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    // The other end may be paused, and never take them.
    channel.eventLoop().schedule(() -> channel.close(), 1, TimeUnit.SECONDS);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (!context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= HEADER_BYTES) {
      long bodyBytes = in.getUnsignedIntLE(in.readerIndex()) - 1;
      int type = in.getUnsignedByte(in.readerIndex() + Integer.BYTES);
      if (bodyBytes < 0 || bodyBytes > maxBodyBytes || type >= TYPES.length) {
        throw new MalformedException(
            "The other end does not speak as a node or a gateway of this release does.");
      }
      if (in.readableBytes() >= HEADER_BYTES + bodyBytes) {
        byte[] body = new byte[(int) bodyBytes];
        in.skipBytes(HEADER_BYTES).readBytes(body);
        onFrame(TYPES[type], body);
      } else {
        onPartOfFrame(bodyBytes);
      }
    }
  }

  /** The decoder would ask for more, as it passes nothing on. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    onClosed(whyClosed);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    whyClosed = NodeDialer.describe(cause);
    context.close();
  }
}
