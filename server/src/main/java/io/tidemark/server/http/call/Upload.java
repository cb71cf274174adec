package io.tidemark.server.http.call;

import io.netty.buffer.ByteBuf;
import io.tidemark.event.Refusal;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** A request's body as it arrives, counted against what the whole process may hold. */
public final class Upload {
  public static final int MAX_BYTES = 32 << 20;

  private static final long BUDGET = Math.max(MAX_BYTES, Runtime.getRuntime().maxMemory() / 16);

  /** Bodies up to this size get a second budget, so that slow, huge ones can't shut them out. */
  private static final int USUAL_BYTES = 1 << 20;

  private static final AtomicLong HELD = new AtomicLong();

  private final int limit;
  private byte[] bytes = new byte[0];
  private int length;
  private int charged;

  public Upload(int limit, long declaredLength) {
    this.limit = limit;
    requireWithinLimit(declaredLength);
  }

  public void append(ByteBuf content) {
    int more = content.readableBytes();
    requireWithinLimit((long) length + more);
    charged += more;
    long budget = charged <= USUAL_BYTES ? 2 * BUDGET : BUDGET;
    if (HELD.addAndGet(more) > budget && more > 0) {
      throw Problem.refused(
          Refusal.OVERLOADED,
          "This node already holds %d MiB of requests. Nothing was saved; try another node."
              .formatted(budget >> 20));
    }
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(limit, Math.max(length + more, 2 * length)));
    }
    content.readBytes(bytes, length, more);
    length += more;
  }

  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  void release() {
    HELD.addAndGet(-charged);
    charged = 0;
  }

  private void requireWithinLimit(long size) {
    if (size > limit) {
      throw Problem.tooLarge(
          "The body has %d bytes or more; the limit is %d. Nothing was saved: send less at a time."
              .formatted(size, limit));
    }
  }
}
