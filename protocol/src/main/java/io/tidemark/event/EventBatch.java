package io.tidemark.event;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Objects;

/**
 * Events in rows, as they travel from a producer to a node. A batch is a view: it copies no bytes,
 * and does not check them.
 */
public final class EventBatch {
  public static final EventBatch EMPTY = new EventBatch(new byte[0]);

  private final byte[] bytes;
  private final int offset;
  private final int sizeBytes;

  public EventBatch(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public EventBatch(byte[] bytes, int offset, int sizeBytes) {
    this.bytes = bytes;
    this.offset = Objects.checkFromIndexSize(offset, sizeBytes, bytes.length);
    this.sizeBytes = sizeBytes;
  }

  /** Takes the reader's next bytes as a batch. */
  public static EventBatch read(WireReader in, int sizeBytes) {
    return new EventBatch(in.array(), in.skip(sizeBytes), sizeBytes);
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  public boolean isEmpty() {
    return sizeBytes == 0;
  }

  /** A new cursor, before the first event. */
  public EventCursor cursor() {
    return new EventCursor(bytes, offset, sizeBytes);
  }

  /** Appends the batch, without its size. */
  public WireWriter writeTo(WireWriter out) {
    return out.raw(bytes, offset, sizeBytes);
  }
}
