package io.tidemark.server.http.ingest;

import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/** The ids of a body's elements as JSON values, for their receipts. Plain ones stay in the body. */
final class EchoedIds {
  private final byte[] body;
  private final WireWriter others = new WireWriter(0);

  /**
   * For each id its length, and then its offset in the body, or the complement of that in the
   * others.
   */
  private int[] spans = new int[16];

  private int count;
  private int sizeBytes;

  EchoedIds(byte[] body) {
    this.body = body;
  }

  void addFromBody(int offset, int length) {
    addSpan(offset, length);
  }

  void add(byte[] value) {
    addSpan(~others.size(), value.length);
    others.raw(value);
  }

  private void addSpan(int place, int length) {
    if (2 * count == spans.length) {
      spans = Arrays.copyOf(spans, 2 * spans.length);
    }
    spans[2 * count] = length;
    spans[2 * count++ + 1] = place;
    sizeBytes += length;
  }

  /** Returns where the copy ends. */
  int copy(int index, byte[] target, int at) {
    int length = spans[2 * index];
    int place = spans[2 * index + 1];
    System.arraycopy(
        place < 0 ? others.array() : body, place < 0 ? ~place : place, target, at, length);
    return at + length;
  }

  int count() {
    return count;
  }

  int sizeBytes() {
    return sizeBytes;
  }

  void clear() {
    others.clear();
    count = 0;
    sizeBytes = 0;
  }
}
