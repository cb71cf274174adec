package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.wire.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Frames for one peer that wait: for the end of the turn, a simulated delay, or a connection. */
final class Outbox {
  private static final int MIN_BATCH_BYTES = 1 << 10;

  private static final class Batch {
    final ByteBuf bytes;
    long dueMicros;

    Batch(int capacityBytes) {
      bytes = ByteBufAllocator.DEFAULT.directBuffer(capacityBytes);
    }
  }

  private final List<Batch> open = new ArrayList<>(2);
  private final Queue<Batch> sealed = new ArrayDeque<>(4);
  private long sizeBytes;
  private long lastDueMicros = Long.MIN_VALUE;

  long sizeBytes() {
    return sizeBytes;
  }

  boolean isEmpty() {
    return sizeBytes == 0;
  }

  void add(Slices message) {
    int length = PeerFrameCodec.HEADER_BYTES + message.sizeBytes();
    if (open.isEmpty() || open.get(open.size() - 1).bytes.writableBytes() < length) {
      open.add(new Batch(Math.max(length, MIN_BATCH_BYTES)));
    }
    PeerFrameCodec.write(message, open.get(open.size() - 1).bytes);
    sizeBytes += length;
  }

  /**
   * Lets this turn's messages go at {@code dueMicros}, but not before earlier ones. Returns when.
   */
  long seal(long dueMicros) {
    lastDueMicros = Math.max(lastDueMicros, dueMicros);
    for (Batch batch : open) {
      batch.dueMicros = lastDueMicros;
      sealed.add(batch);
    }
    open.clear();
    return lastDueMicros;
  }

  /** The next bytes that are due, which the caller must release, or null. */
  @Nullable ByteBuf take(long nowMicros) {
    if (sealed.isEmpty() || sealed.peek().dueMicros > nowMicros) {
      return null;
    }
    ByteBuf bytes = sealed.remove().bytes;
    sizeBytes -= bytes.readableBytes();
    return bytes;
  }

  void dropDue(long nowMicros) {
    for (ByteBuf bytes; (bytes = take(nowMicros)) != null; ) {
      bytes.release();
    }
  }
}
