package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Frames for one peer that wait: for the end of the turn, a simulated delay, or a connection. */
final class Outbox {
  /** Beyond this, here or in the socket's queue, messages are dropped. */
  static final int LIMIT_BYTES = 32 << 20;

  private static final int LEAST_PARCEL_BYTES = 1 << 10;

  private static final class Parcel {
    final ByteBuf bytes;
    long due;

    Parcel(int capacity) {
      bytes = ByteBufAllocator.DEFAULT.directBuffer(capacity);
    }
  }

  private final List<Parcel> open = new ArrayList<>(2);
  private final Queue<Parcel> sealed = new ArrayDeque<>(4);
  private long size;
  private long lastDue = Long.MIN_VALUE;

  boolean full() {
    return size > LIMIT_BYTES;
  }

  long size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns whether this is the first message since {@link #seal}. */
  boolean add(byte[] message) {
    int length = Frames.HEADER_BYTES + message.length;
    boolean first = open.isEmpty();
    if (first || open.get(open.size() - 1).bytes.writableBytes() < length) {
      open.add(new Parcel(Math.max(length, LEAST_PARCEL_BYTES)));
    }
    Frames.write(message, open.get(open.size() - 1).bytes);
    size += length;
    return first;
  }

  /** Lets this turn's messages go at {@code due}, but not before earlier ones. Returns when. */
  long seal(long due) {
    lastDue = Math.max(lastDue, due);
    for (Parcel parcel : open) {
      parcel.due = lastDue;
      sealed.add(parcel);
    }
    open.clear();
    return lastDue;
  }

  /** The next bytes that are due, which the caller must release, or null. */
  ByteBuf take(long now) {
    if (sealed.isEmpty() || sealed.peek().due > now) {
      return null;
    }
    ByteBuf bytes = sealed.remove().bytes;
    size -= bytes.readableBytes();
    return bytes;
  }

  void dropDue(long now) {
    for (ByteBuf bytes; (bytes = take(now)) != null; ) {
      bytes.release();
    }
  }
}
