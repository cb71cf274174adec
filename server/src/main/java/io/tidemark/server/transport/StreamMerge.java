package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Makes one stream of a connection's bytes and of the copies that its {@link Spares} bring. Each
 * byte is passed on once, in order, as soon as it and all before it have come by either way.
 */
final class StreamMerge {
  /** What a waiting copy takes besides its bytes. */
  private static final int OVERHEAD_BYTES = 128;

  private record Copy(long offset, ByteBuf bytes) {}

  private final Consumer<ByteBuf> reader;
  private final Queue<Copy> early = new PriorityQueue<>(Comparator.comparingLong(Copy::offset));
  private long heldBytes;
  private long originalBytes;
  private long passedBytes;

  StreamMerge(Consumer<ByteBuf> reader) {
    this.reader = reader;
  }

  long heldBytes() {
    return heldBytes;
  }

  void takeOriginal(ByteBuf bytes) {
    long offset = originalBytes;
    originalBytes += bytes.readableBytes();
    pass(offset, bytes);
    passWaiting();
  }

  /**
   * Returns whether the copy moved the stream on. The buffer may be kept, and is never released. A
   * copy for which there is no room is dropped, since its original will come.
   */
  boolean takeCopy(long offset, ByteBuf bytes) {
    long before = passedBytes;
    if (offset <= passedBytes) {
      pass(offset, bytes);
      passWaiting();
    } else if (heldBytes + weightBytes(bytes) <= Spares.MAX_COPIED_BYTES) {
      heldBytes += weightBytes(bytes);
      early.add(new Copy(offset, bytes));
    }
    return passedBytes > before;
  }

  private void passWaiting() {
    while (!early.isEmpty() && early.peek().offset() <= passedBytes) {
      Copy copy = early.remove();
      heldBytes -= weightBytes(copy.bytes());
      pass(copy.offset(), copy.bytes());
    }
  }

  private void pass(long offset, ByteBuf bytes) {
    long knownBytes = passedBytes - offset;
    if (knownBytes < bytes.readableBytes()) {
      passedBytes += bytes.skipBytes((int) knownBytes).readableBytes();
      reader.accept(bytes);
    }
  }

  private static long weightBytes(ByteBuf copy) {
    return (long) OVERHEAD_BYTES + copy.readableBytes();
  }
}
