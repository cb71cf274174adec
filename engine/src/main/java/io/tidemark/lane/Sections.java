package io.tidemark.lane;

import io.tidemark.event.EventCursor;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** Walks over runs of events that are each labelled with a partition, in an entry or a feed. */
public final class Sections {
  private final Reader in;
  private int start;
  private int partition;
  private int offset;
  private int length;

  public Sections(byte[] bytes, int offset, int length) {
    in = new Reader(bytes, offset, length);
  }

  public static void write(Writer out, int partition, byte[] events, int offset, int length) {
    out.varint(partition).varint(length).raw(events, offset, length);
  }

  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    start = in.position();
    partition = in.below(Integer.MAX_VALUE);
    length = in.count();
    offset = in.skip(length);
    return true;
  }

  /** Copies this section, with its label. */
  public void copyTo(Writer out) {
    out.raw(in.array(), start, in.position() - start);
  }

  public EventCursor events() {
    return new EventCursor(in.array(), offset, length);
  }

  public int partition() {
    return partition;
  }

  public byte[] array() {
    return in.array();
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }
}
