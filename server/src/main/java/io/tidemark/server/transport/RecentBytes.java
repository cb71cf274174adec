package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;

/**
 * The last bytes of a stream, in a ring, by their offsets in the stream. It starts with no room.
 */
final class RecentBytes {
  private byte[] ring = {};
  private long start;
  private long end;

  RecentBytes(long offset) {
    start = offset;
    end = offset;
  }

  long start() {
    return start;
  }

  long end() {
    return end;
  }

  int capacityBytes() {
    return ring.length;
  }

  /** Leaves the buffer as it is. */
  void append(ByteBuf bytes) {
    end += bytes.readableBytes();
    start = Math.max(start, end - ring.length);
    for (int left = Math.min(bytes.readableBytes(), ring.length); left > 0; ) {
      int at = (int) ((end - left) % ring.length);
      int count = Math.min(left, ring.length - at);
      bytes.getBytes(bytes.writerIndex() - left, ring, at, count);
      left -= count;
    }
  }

  void copy(long offset, int sizeBytes, ByteBuf out) {
    Objects.checkFromIndexSize(offset - start, sizeBytes, end - start);
    for (int done = 0; done < sizeBytes; ) {
      int at = (int) ((offset + done) % ring.length);
      int count = Math.min(sizeBytes - done, ring.length - at);
      out.writeBytes(ring, at, count);
      done += count;
    }
  }

  void growTo(int capacityBytes) {
    if (capacityBytes > ring.length) {
      ByteBuf kept = Unpooled.buffer(ring.length);
      copy(start, (int) (end - start), kept);
      ring = new byte[capacityBytes];
      end = start;
      append(kept);
    }
  }
}
