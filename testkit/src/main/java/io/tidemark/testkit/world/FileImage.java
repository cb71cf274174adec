package io.tidemark.testkit.world;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A file's bytes. Whatever lies beyond its size is zero. They are kept in pages, which images share
 * until one of them writes there, so that a file in the cache and on the durable copy takes room
 * once.
 */
final class FileImage {
  private static final int PAGE = 2 << 10;

  /** Stands for every page that has only zeros. It is never written to. */
  private static final byte[] ZEROS = new byte[PAGE];

  private byte[][] pages = {};
  private BitSet owned = new BitSet();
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
    for (int done = 0; done < length; ) {
      int at = position + done;
      int part = Math.min(length - done, PAGE - at % PAGE);
      System.arraycopy(pages[at / PAGE], at % PAGE, into, offset + done, part);
      done += part;
    }
  }

  void write(int position, byte[] from, int offset, int length) {
    resize(Math.max(size, position + length));
    for (int done = 0; done < length; ) {
      int at = position + done;
      int part = Math.min(length - done, PAGE - at % PAGE);
      int start = offset + done;
      boolean onlyZeros = Arrays.equals(from, start, start + part, ZEROS, 0, part);
      if (!onlyZeros || pages[at / PAGE] != ZEROS) {
        System.arraycopy(from, start, writable(at / PAGE), at % PAGE, part);
      }
      for (int end = part; !onlyZeros && end > 0 && at + end > zerosFrom; end--) {
        if (from[start + end - 1] != 0) {
          zerosFrom = at + end;
        }
      }
      done += part;
    }
  }

  void resize(int newSize) {
    version++;
    int needed = (newSize + PAGE - 1) / PAGE;
    if (needed > pages.length) {
      int had = pages.length;
      pages = Arrays.copyOf(pages, Math.max(needed, 2 * had));
      Arrays.fill(pages, had, pages.length, ZEROS);
    } else if (newSize < size) {
      Arrays.fill(pages, needed, pages.length, ZEROS);
      owned.clear(needed, pages.length);
      if (newSize % PAGE > 0) {
        Arrays.fill(writable(newSize / PAGE), newSize % PAGE, PAGE, (byte) 0);
      }
    }
    size = newSize;
    zerosFrom = Math.min(zerosFrom, size);
  }

  void flip(int position, int mask) {
    if (position < size) {
      version++;
      writable(position / PAGE)[position % PAGE] ^= (byte) mask;
      zerosFrom = Math.max(zerosFrom, position + 1);
    }
  }

  /** Searches from the end, where a log has what was written last, and at most so far back. */
  boolean contains(byte[] wanted, int backBytes) {
    int last = Math.min(size - wanted.length, zerosFrom);
    int first = Math.max(0, last - backBytes);
    for (int at = last; at >= first; ) {
      byte[] page = pages[at / PAGE];
      for (int start = Math.max(first, at - at % PAGE); at >= start; at--) {
        if (page[at & PAGE - 1] == wanted[0] && hasAt(at, wanted)) {
          return true;
        }
      }
    }
    return false;
  }

  FileImage copy() {
    FileImage copy = new FileImage();
    copy.pages = pages.clone();
    copy.size = size;
    copy.zerosFrom = zerosFrom;
    owned = new BitSet();
    return copy;
  }

  /** Shares the pages that end in that range with the other image, wherever the two are equal. */
  void share(FileImage other, int from, int to) {
    int end = Math.min(to, Math.min(size, other.size)) / PAGE;
    for (int page = from / PAGE; page < end; page++) {
      if (Arrays.equals(pages[page], other.pages[page])) {
        pages[page] = other.pages[page];
        owned.clear(page);
        other.owned.clear(page);
      }
    }
  }

  private boolean hasAt(int position, byte[] wanted) {
    for (int i = 1; i < wanted.length; i++) {
      if (pages[(position + i) / PAGE][(position + i) % PAGE] != wanted[i]) {
        return false;
      }
    }
    return true;
  }

  private byte[] writable(int page) {
    if (!owned.get(page)) {
      pages[page] = pages[page].clone();
      owned.set(page);
    }
    return pages[page];
  }
}
