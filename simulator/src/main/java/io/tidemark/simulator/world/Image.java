package io.tidemark.simulator.world;

import java.util.Arrays;

/** A file's bytes. Whatever lies beyond its size is zero. */
final class Image {
  private static final byte[] ZEROS = new byte[1 << 10];

  private byte[] bytes = new byte[0];
  private int size;

  int size() {
    return size;
  }

  void read(int position, byte[] into, int offset, int length) {
    System.arraycopy(bytes, position, into, offset, length);
  }

  void write(int position, byte[] from, int offset, int length) {
    resize(Math.max(size, position + length));
    System.arraycopy(from, offset, bytes, position, length);
  }

  void resize(int newSize) {
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
  }

  void flip(int position, int mask) {
    if (position < size) {
      bytes[position] ^= (byte) mask;
    }
  }

  /** Searches from the end, where a log has what was written last, before its spare zeros. */
  boolean contains(byte[] wanted, int lastBytes) {
    int end = size;
    while (end >= ZEROS.length
        && Arrays.equals(bytes, end - ZEROS.length, end, ZEROS, 0, ZEROS.length)) {
      end -= ZEROS.length;
    }
    int lowest = Math.max(0, end - wanted.length - lastBytes);
    for (int at = Math.min(end, size - wanted.length); at >= lowest; at--) {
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
