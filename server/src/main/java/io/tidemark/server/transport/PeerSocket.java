package io.tidemark.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.tidemark.server.runtime.SlicedQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A peer's channel, as the node's loop uses it. Its TLS and its system calls run on that loop too,
 * unless {@link SocketThreads} has moved it to another thread. Either way the loop sees all bytes
 * and the end in their order. Methods are for the loop, but for those that say otherwise.
 */
final class PeerSocket {
  /** Reading pauses while so much waits for the loop. */
  static final int MAX_UNDELIVERED_BYTES = 1 << 20;

  /** Never reached, since {@link LinkMemory} limits the queue. So Netty has no news to pass on. */
  private static final int HIGH_WATER_BYTES = 1 << 30;

  private final Channel channel;
  private final EventLoop loop;
  private final Consumer<ByteBuf> reader;
  private final Runnable onEnd;
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private volatile boolean paused;

  /** Until it is set, bytes are delivered as they are read. */
  private volatile @Nullable SlicedQueue<PeerSocket> inbound;

  /** What the channel's thread has read in this turn. */
  private List<ByteBuf> gathered = new ArrayList<>();

  /** Netty runs a call on the thread that had the channel, so none may be made during a move. */
  private final List<Runnable> afterMove = new ArrayList<>();

  private boolean isMoving;
  private EventLoop thread;
  private long heldBytes;
  private long trafficBytes;
  private int usualWritesPerTurn;
  private boolean closedHere;
  private boolean hasEnded;

  /**
   * {@code reader} runs on the loop. It must release the bytes, and must not throw. {@code onEnd}
   * runs there once, after the last of them.
   */
  PeerSocket(Channel channel, Consumer<ByteBuf> reader, Runnable onEnd) {
    this.onEnd = onEnd;
    this.channel = channel;
    this.reader = reader;
    thread = loop = channel.eventLoop();
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES, HIGH_WATER_BYTES));
  }

  /**
   * From now on, what it reads takes turns with the other sockets of that queue. Call it once the
   * greeting is over, which needs the channel as it is, and before any move.
   */
  void takeTurnsIn(SlicedQueue<PeerSocket> queue) {
    inbound = queue;
  }

  boolean isOffLoop() {
    return thread != loop;
  }

  /** Whether what has been read still counts. The channel may have ended after it. */
  boolean isReading() {
    return !closedHere && (inbound != null || channel.isOpen());
  }

  /** What has been written, and is not yet with the kernel. */
  long unsentBytes() {
    // Another thread may be closing the channel, which drops its queue while it is still active.
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return queue == null ? 0 : queue.totalPendingWriteBytes() + heldBytes;
  }

  /** The bytes in both directions since the last call. */
  long takeTrafficBytes() {
    long bytes = trafficBytes;
    trafficBytes = 0;
    return bytes;
  }

  void write(ByteBuf bytes) {
    trafficBytes += bytes.readableBytes();
    heldBytes += isMoving ? bytes.readableBytes() : 0;
    call(() -> channel.write(bytes, channel.voidPromise()));
  }

  void flush() {
    call(channel::flush);
  }

  void close() {
    closedHere = true;
    call(channel::close);
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean wanted) {
    paused = wanted;
    reviewReading();
  }

  private void reviewReading() {
    call(
        () -> {
          if (isOffLoop()) {
            thread.execute(this::setAutoRead);
          } else {
            setAutoRead();
          }
        });
  }

  private void setAutoRead() {
    channel.config().setAutoRead(!paused && undeliveredBytes.get() <= MAX_UNDELIVERED_BYTES);
  }

  private void call(Runnable onChannel) {
    if (isMoving) {
      afterMove.add(onChannel);
    } else {
      onChannel.run();
    }
  }

  void moveBack() {
    moveTo(loop);
  }

  void moveTo(EventLoop target) {
    if (isMoving || target == thread || closedHere || !channel.isActive()) {
      return;
    }
    isMoving = true;
    usualWritesPerTurn = channel.config().getWriteSpinCount();
    EventLoop source = thread;
    thread = target;
    // After so many system calls Netty leaves the rest of a backlog to a task, again and again. One
    // of those would run on the old thread while the new one has the channel.
    channel.config().setWriteSpinCount(Integer.MAX_VALUE);
    // The extra turn lets tasks end that the channel has queued for itself on its old thread.
    channel.deregister().addListener(left -> source.execute(() -> register(target)));
  }

  private void register(EventLoop target) {
    target
        .register(channel)
        .addListener(
            arrived -> {
              if (!arrived.isSuccess()) {
                // It has closed on the way, and Netty tells the pipeline of that only while it is
                // registered. This releases what the handlers hold.
                channel.pipeline().fireChannelUnregistered();
                inTurn(this::end);
              }
              loop.execute(this::endMove);
            });
  }

  private void end() {
    if (!hasEnded) {
      hasEnded = true;
      onEnd.run();
    }
  }

  private void endMove() {
    channel.config().setWriteSpinCount(usualWritesPerTurn);
    isMoving = false;
    heldBytes = 0;
    List<Runnable> calls = List.copyOf(afterMove);
    afterMove.clear();
    calls.forEach(Runnable::run);
    flush();
  }

  /** For the channel's thread. */
  void onRead(ByteBuf bytes) {
    if (inbound == null) {
      reader.accept(bytes);
    } else {
      gathered.add(bytes);
    }
  }

  /** For the channel's thread. All that it has read in a turn costs the loop one wake-up. */
  void onReadComplete() {
    if (gathered.isEmpty()) {
      return;
    }
    List<ByteBuf> read = gathered;
    gathered = new ArrayList<>();
    long bytes = read.stream().mapToLong(ByteBuf::readableBytes).sum();
    if (undeliveredBytes.addAndGet(bytes) > MAX_UNDELIVERED_BYTES) {
      setAutoRead();
    }
    read.forEach(piece -> inTurn(() -> deliver(piece)));
  }

  private void inTurn(Runnable task) {
    requireNonNull(inbound).submit(this, task);
  }

  private void deliver(ByteBuf piece) {
    int bytes = piece.readableBytes();
    trafficBytes += bytes;
    reader.accept(piece);
    long beforeBytes = undeliveredBytes.getAndAdd(-bytes);
    if (beforeBytes > MAX_UNDELIVERED_BYTES && beforeBytes - bytes <= MAX_UNDELIVERED_BYTES) {
      reviewReading();
    }
  }

  /** For the channel's thread. */
  void onInactive() {
    afterReads(this::end);
  }

  /** For the channel's thread. Runs a task on the loop, after all that has been read. */
  void afterReads(Runnable task) {
    if (inbound == null) {
      task.run();
    } else {
      onReadComplete();
      inTurn(task);
    }
  }
}
