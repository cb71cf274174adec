package io.tidemark.server.binary;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tidemark.binary.Frame;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientDeadline;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.transport.TailProbe;
import io.tidemark.wire.WireWriter;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way back to one client, and the limits on what it may cost: nothing more is read from a
 * client that has too much under way, or that does not read its replies. Any thread may call it,
 * but only the node's loop may push.
 */
final class ClientChannel {
  private static final long MAX_UNFINISHED_BYTES = 16 << 20;
  private static final long MAX_UNSENT_BYTES = 16 << 20;

  /** Charged on top of each frame's length, so that tiny frames are bounded too. */
  static final int FRAME_COST_BYTES = 1 << 10;

  private static final int REPLY_COST_BYTES = 256;

  /**
   * While the socket keeps up, replies of up to this size are part of what any connection costs.
   */
  private static final int FREE_REPLY_BYTES = 4 << 10;

  private final Channel channel;
  private final ClientConnection connection;
  private final PushFlushes pushFlushes;
  private final AtomicLong unfinishedBytes = new AtomicLong();
  private final AtomicLong unmadeBytes = new AtomicLong();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final AtomicBoolean pushesDue = new AtomicBoolean();
  private final AtomicReference<@Nullable TailProbe> probeDue = new AtomicReference<>();
  private boolean midFrame;
  private boolean greeted;

  ClientChannel(Channel channel, PushFlushes pushFlushes) {
    this.pushFlushes = pushFlushes;
    this.channel = channel;
    this.connection = ClientConnection.of(channel);
  }

  ClientConnection connection() {
    return connection;
  }

  /** Throws a {@link LimitException} if the caller may have no more connections. */
  void identify(Caller caller) {
    connection.identify(caller);
    greeted = true;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean wasEvicted() {
    return connection.wasEvicted();
  }

  Lease newLease() {
    return connection.newLease();
  }

  /** If there is no room even for a reply that must be given, the connection is closed. */
  void send(Frame type, long call, WireWriter body) {
    try {
      sendIfRoom(type, call, body.size(), () -> body, Runnable::run, false);
    } catch (LimitException full) {
      channel.close();
    }
  }

  /**
   * Throws a {@link LimitException}, before the body is made, if it has no room to wait in. A large
   * body is made and sent by {@code later}, and so is one that {@code mustWait}.
   */
  void sendIfRoom(
      Frame type,
      long call,
      int expectedBytes,
      Supplier<WireWriter> body,
      Executor later,
      boolean mustWait) {
    if (!mustWait && expectedBytes <= FREE_REPLY_BYTES && channel.isWritable()) {
      write(type, call, body.get());
      return;
    }
    Lease lease = newLease();
    lease.take(Resource.REPLY_BYTES, expectedBytes + REPLY_COST_BYTES);
    unmadeBytes.addAndGet(expectedBytes);
    later.execute(
        () -> {
          unmadeBytes.addAndGet(-expectedBytes);
          if (channel.isOpen()) {
            WireWriter made = body.get();
            lease.charge(Resource.REPLY_BYTES, made.size() - expectedBytes);
            write(type, call, made).addListener(sent -> lease.close());
          } else {
            lease.close();
          }
        });
  }

  private ChannelFuture write(Frame type, long call, WireWriter body) {
    ChannelFuture written =
        channel.write(
            Unpooled.wrappedBuffer(
                Unpooled.wrappedBuffer(type.header(call, body.size())),
                Unpooled.wrappedBuffer(body.array(), 0, body.size())));
    boolean comesInBursts = type == Frame.ANSWER || type == Frame.PUSH || type == Frame.RECEIPTS;
    if (!comesInBursts || !channel.isWritable()) {
      channel.flush();
    } else if (type == Frame.PUSH) {
      if (pushesDue.compareAndSet(false, true)) {
        pushFlushes.add(() -> flush(pushesDue));
      } else {
        pushFlushes.countPush();
      }
    } else if (flushDue.compareAndSet(false, true)) {
      // A commit sends many of these at once. They share system calls.
      channel.eventLoop().execute(() -> flush(flushDue));
    }
    return written;
  }

  private void flush(AtomicBoolean due) {
    due.set(false);
    channel.flush();
    TailProbe probe = unmadeBytes.get() == 0 ? probeDue.getAndSet(null) : null;
    if (probe != null) {
      probe.watch();
    }
  }

  TailProbe newProbe(Runnable send) {
    return new TailProbe(channel, send);
  }

  /** The push that is sent next is a live final, which a lost packet must not hold up. */
  void watchNextPush(TailProbe probe) {
    probeDue.set(probe);
  }

  void sendError(long call, Frame.ErrorCode problem, String detail) {
    send(Frame.ERROR, call, new WireWriter().varint(problem.ordinal()).string(detail));
  }

  /** Closing at once could reset the connection before the client has read why. */
  void closeWithError(Frame.ErrorCode problem, String detail) {
    write(Frame.ERROR, Frame.CONNECTION, new WireWriter().varint(problem.ordinal()).string(detail));
    channel.eventLoop().schedule(() -> channel.close(), 1, TimeUnit.SECONDS);
  }

  boolean isFarBehind() {
    return channel.bytesBeforeWritable() + unmadeBytes.get() > MAX_UNSENT_BYTES;
  }

  void begin(byte[] frame) {
    if (unfinishedBytes.addAndGet(frame.length + FRAME_COST_BYTES) > MAX_UNFINISHED_BYTES) {
      adjustReading();
    }
  }

  void finish(byte[] frame) {
    if (unfinishedBytes.getAndAdd(-frame.length - FRAME_COST_BYTES) > MAX_UNFINISHED_BYTES) {
      channel.eventLoop().execute(this::adjustReading);
    }
  }

  /** Only on the channel's thread. */
  void adjustReading() {
    channel
        .config()
        .setAutoRead(channel.isWritable() && unfinishedBytes.get() <= MAX_UNFINISHED_BYTES);
    if (greeted) {
      connection.keepAwaiting(awaited());
    }
  }

  /** Only on the channel's thread, after each read. */
  void onRead(boolean frameEnded, boolean midFrame) {
    this.midFrame = midFrame;
    if (greeted && frameEnded && channel.isWritable()) {
      connection.await(awaited());
    } else if (greeted) {
      connection.keepAwaiting(awaited());
    }
  }

  private ClientDeadline awaited() {
    if (!channel.isWritable()) {
      return ClientDeadline.REPLY;
    } else if (!channel.config().isAutoRead()) {
      return ClientDeadline.NOTHING;
    }
    return midFrame ? ClientDeadline.BODY : ClientDeadline.NEXT_FRAME;
  }
}
