package io.tidemark.server.http.call;

import io.netty.buffer.ByteBuf;
import io.tidemark.json.JsonInput;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.Resource;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A request's body as it arrives, counted against what its caller may hold. */
public final class RequestBody {
  public static final int MAX_BYTES = JsonInput.MAX_BYTES;

  private final int limitBytes;
  private final int expectedBytes;
  private final Lease lease;
  private byte[] bytes = new byte[0];
  private int length;

  public RequestBody(int limitBytes, long declaredLength, Lease lease) {
    this.limitBytes = limitBytes;
    this.lease = lease;
    requireWithinLimit(declaredLength);
    expectedBytes = declaredLength > 0 ? (int) declaredLength : limitBytes;
  }

  public void append(ByteBuf content) {
    int more = content.readableBytes();
    requireWithinLimit((long) length + more);
    if (length + more > bytes.length) {
      // A declared length is not taken on trust, since that would cost its sender nothing.
      int capacity = Math.max(length + more, Math.min(expectedBytes, 2 * (length + more)));
      lease.take(Resource.REQUEST_BYTES, capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, more);
    length += more;
  }

  public byte[] array() {
    return bytes;
  }

  /** Its first bytes as text, with a sign if there are more. */
  public String start(int mostBytes) {
    return new String(bytes, 0, Math.min(length, mostBytes), StandardCharsets.UTF_8)
        + (length > mostBytes ? "..." : "");
  }

  public int length() {
    return length;
  }

  private void requireWithinLimit(long size) {
    if (size > limitBytes) {
      throw Problem.tooLarge(
          "The body has %d bytes or more; the limit is %d. Nothing was saved: send less at a time."
              .formatted(size, limitBytes));
    }
  }
}
