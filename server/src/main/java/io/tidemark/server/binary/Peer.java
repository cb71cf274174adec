package io.tidemark.server.binary;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tidemark.binary.Frame;
import io.tidemark.wire.Writer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The way back to one client, and the limits on what it may cost: nothing more is read from a
 * client that has too much under way, or that does not read its replies. Any thread may call it.
 */
final class Peer {
  private static final long MAX_UNFINISHED_BYTES = 16 << 20;
  private static final long MAX_UNSENT_BYTES = 16 << 20;

  /** Charged on top of each frame's length, so that tiny frames are bounded too. */
  private static final int FRAME_COST = 1 << 10;

  private final Channel channel;
  private final AtomicLong unfinishedBytes = new AtomicLong();

  Peer(Channel channel) {
    this.channel = channel;
  }

  ChannelFuture send(Frame type, long call, Writer body) {
    return channel.writeAndFlush(
        Unpooled.wrappedBuffer(
            Unpooled.wrappedBuffer(type.header(call, body.size())),
            Unpooled.wrappedBuffer(body.array(), 0, body.size())));
  }

  void sendError(long call, Frame.Problem problem, String detail) {
    send(Frame.ERROR, call, new Writer().varint(problem.ordinal()).string(detail));
  }

  /** Closing at once could reset the connection before the client has read why. */
  void dismiss(Frame.Problem problem, String detail) {
    sendError(Frame.CONNECTION, problem, detail);
    channel.eventLoop().schedule(() -> channel.close(), 1, TimeUnit.SECONDS);
  }

  boolean isFarBehind() {
    return channel.bytesBeforeWritable() > MAX_UNSENT_BYTES;
  }

  void begin(byte[] frame) {
    if (unfinishedBytes.addAndGet(frame.length + FRAME_COST) > MAX_UNFINISHED_BYTES) {
      adjustReading();
    }
  }

  void finish(byte[] frame) {
    if (unfinishedBytes.getAndAdd(-frame.length - FRAME_COST) > MAX_UNFINISHED_BYTES) {
      channel.eventLoop().execute(this::adjustReading);
    }
  }

  /** Only on the channel's thread. */
  void adjustReading() {
    channel
        .config()
        .setAutoRead(channel.isWritable() && unfinishedBytes.get() <= MAX_UNFINISHED_BYTES);
  }
}
