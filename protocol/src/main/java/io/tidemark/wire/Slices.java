package io.tidemark.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A string of bytes whose parts stay in the arrays where they are. So a message, or a write to a
 * file, can be a new header before bytes that others share, and is copied only on its way out.
 * Nobody changes an array once it has been added, nor adds to this once it has been passed on.
 */
public final class Slices {
  /** Takes the parts in turn. */
  public interface Visitor {
    void visit(byte[] array, int offset, int length);
  }

  private record Part(byte[] array, int offset, int length) {}

  private final List<Part> parts = new ArrayList<>(4);
  private int sizeBytes;

  public static Slices of(byte[] whole) {
    return new Slices().add(whole);
  }

  /** What remains of a buffer that has an array. */
  public static Slices of(ByteBuffer buffer) {
    return new Slices()
        .add(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
  }

  public static Slices of(WireWriter finished) {
    return new Slices().add(finished);
  }

  /** Bytes that follow the last part in its own array only lengthen that. */
  public Slices add(byte[] array, int offset, int length) {
    if (length == 0) {
      return this;
    }
    Part last = parts.isEmpty() ? null : parts.get(parts.size() - 1);
    if (last != null && last.array == array && last.offset + last.length == offset) {
      parts.set(parts.size() - 1, new Part(array, last.offset, last.length + length));
    } else {
      parts.add(new Part(array, offset, length));
    }
    sizeBytes = Math.addExact(sizeBytes, length);
    return this;
  }

  public Slices add(byte[] whole) {
    return add(whole, 0, whole.length);
  }

  /** The writer must not be cleared afterwards. */
  public Slices add(WireWriter finished) {
    return add(finished.array(), 0, finished.size());
  }

  public Slices add(Slices more) {
    more.forEach(this::add);
    return this;
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  public boolean isEmpty() {
    return sizeBytes == 0;
  }

  /** It must not be empty. */
  public byte firstByte() {
    return parts.get(0).array[parts.get(0).offset];
  }

  public void forEach(Visitor visitor) {
    for (Part part : parts) {
      visitor.visit(part.array, part.offset, part.length);
    }
  }

  /** As {@link Checksums#of}. */
  public int checksum() {
    CRC32C crc = new CRC32C();
    forEach(crc::update);
    return (int) crc.getValue();
  }

  /** Appends so many of the bytes to a buffer, from that place in this string on. */
  public void copyTo(ByteBuffer into, int from, int length) {
    int start = 0;
    for (int i = 0; start < from + length; i++) {
      Part part = parts.get(i);
      int skipped = Math.max(0, from - start);
      int count = Math.min(part.length, from + length - start) - skipped;
      if (count > 0) {
        into.put(part.array, part.offset + skipped, count);
      }
      start += part.length;
    }
  }

  /** As {@link #toBytes}, but a single part is never copied. */
  public ByteBuffer toBuffer() {
    return parts.size() == 1
        ? ByteBuffer.wrap(parts.get(0).array).slice(parts.get(0).offset, sizeBytes)
        : ByteBuffer.wrap(toBytes());
  }

  /** All in one array, which must not be changed: it is a copy only if it has to be. */
  public byte[] toBytes() {
    if (parts.size() == 1 && parts.get(0).array.length == sizeBytes) {
      return parts.get(0).array;
    }
    ByteBuffer whole = ByteBuffer.allocate(sizeBytes);
    copyTo(whole, 0, sizeBytes);
    return whole.array();
  }
}
