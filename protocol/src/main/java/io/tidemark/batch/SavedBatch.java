package io.tidemark.batch;

import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Objects;

/**
 * Saved events in {@linkplain BlockWriter blocks}, as they travel from a lane to an owner. Code
 * that only passes events on knows their size and nothing of their encoding. A batch is a view: it
 * copies no bytes, and does not check them.
 */
public final class SavedBatch {
  public static final SavedBatch EMPTY = new SavedBatch(new byte[0]);

  private final byte[] bytes;
  private final int offset;
  private final int sizeBytes;

  public SavedBatch(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public SavedBatch(byte[] bytes, int offset, int sizeBytes) {
    this.bytes = bytes;
    this.offset = Objects.checkFromIndexSize(offset, sizeBytes, bytes.length);
    this.sizeBytes = sizeBytes;
  }

  /** Takes the reader's next bytes as a batch. */
  public static SavedBatch read(WireReader in, int sizeBytes) {
    return new SavedBatch(in.array(), in.skip(sizeBytes), sizeBytes);
  }

  /** Encodes events of one partition, which all have stamps. */
  public static SavedBatch of(List<Event> events) {
    EventColumns columns = new EventColumns();
    events.forEach(columns::add);
    return of(columns);
  }

  /** Encodes events that format 8 saved as rows. */
  public static SavedBatch ofRows(EventBatch rows) {
    EventColumns columns = new EventColumns();
    columns.addRows(rows);
    return of(columns);
  }

  public static SavedBatch of(EventColumns events) {
    WireWriter out = new WireWriter();
    new BlockWriter().write(events, out);
    return new SavedBatch(out.array(), 0, out.size());
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  public boolean isEmpty() {
    return sizeBytes == 0;
  }

  /** The bytes, for a {@link BlockReader} to take blocks from until none remain. */
  public WireReader blocks() {
    return new WireReader(bytes, offset, sizeBytes);
  }

  /** Appends the batch, without its size. */
  public WireWriter writeTo(WireWriter out) {
    return out.raw(bytes, offset, sizeBytes);
  }

  /** All of one partition's batch at once, for slow paths. */
  public EventColumns toColumns() {
    EventColumns columns = new EventColumns();
    BlockReader reader = new BlockReader();
    for (WireReader in = blocks(); in.remaining() > 0; ) {
      reader.read(in, columns);
    }
    return columns;
  }

  public List<Event> toEvents() {
    return toColumns().toEvents();
  }
}
