package io.tidemark.simulator.world;

import java.util.Arrays;

/** A file's bytes. Whatever lies beyond its size is zero. */
final class Image {
  private byte[] bytes = new byte[0];
  private int size;

  /** All bytes from here on are zero. Searches skip them, as a log is filled with zeros ahead. */
  private int zerosFrom;

  private long version;

  /** Grows with every change. */
  long version() {
    return version;
  }

  int size() {
    return size;
  }

  void read(int position, byte[] into, int offset, int length) {
    System.arraycopy(bytes, position, into, offset, length);
  }

  void write(int position, byte[] from, int offset, int length) {
    resize(Math.max(size, position + length));
    System.arraycopy(from, offset, bytes, position, length);
    for (int end = position + length; end > Math.max(position, zerosFrom); end--) {
      if (bytes[end - 1] != 0) {
        zerosFrom = end;
      }
    }
  }

  void resize(int newSize) {
    version++;
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
    zerosFrom = Math.min(zerosFrom, size);
  }

  void flip(int position, int mask) {
    if (position < size) {
      version++;
      bytes[position] ^= (byte) mask;
      zerosFrom = Math.max(zerosFrom, position + 1);
    }
  }

  /** Searches from the end, where a log has what was written last, and at most so far back. */
  boolean contains(byte[] wanted, int backBytes) {
    int last = Math.min(size - wanted.length, zerosFrom);
    for (int at = last; at >= 0 && last - at <= backBytes; at--) {
      if (bytes[at] == wanted[0]
          && Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length)) {
        return true;
      }
    }
    return false;
  }

  Image copy() {
    Image copy = new Image();
    copy.write(0, bytes, 0, size);
    return copy;
  }
}
