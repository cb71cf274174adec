package io.tidemark.simulator.old.owner.archive;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/** Two bits for each copy of a page. They may change after its bytes have gone to the disk. */
public final class CopyFlags {
  /** The copy does not count. */
  public static final int DROPPED = 0;

  /** The copy can't affect any other, so its id need not be remembered. */
  public static final int FORGOTTEN = 1;

  private final long[] words;

  public CopyFlags(int copies) {
    words = new long[(copies + 31) / 32];
  }

  static CopyFlags read(int copies, WireReader in) {
    CopyFlags marks = new CopyFlags(copies);
    Arrays.setAll(marks.words, word -> in.varint());
    return marks;
  }

  void write(int copies, WireWriter out) {
    for (int word = 0; word < (copies + 31) / 32; word++) {
      out.varint(words[word]);
    }
  }

  public void set(int copy, int mark) {
    words[copy >> 5] |= 1L << (2 * copy + mark);
  }

  public void clear(int copy, int mark) {
    words[copy >> 5] &= ~(1L << (2 * copy + mark));
  }

  public boolean has(int copy, int mark) {
    return (words[copy >> 5] >>> (2 * copy + mark) & 1) != 0;
  }

  public boolean counts(int copy) {
    return !has(copy, DROPPED);
  }

  /** How many copies do not count. */
  public int dropped() {
    int copies = 0;
    for (long word : words) {
      copies += Long.bitCount(word & 0x5555555555555555L << DROPPED);
    }
    return copies;
  }

  /**
   * For a page by another {@link StoredWindow.Author}. A copy is forgotten because its neighbours
   * in time are remembered, and this owner may have forgotten those.
   */
  public void rememberAll() {
    for (int copy = 0; copy < 32 * words.length; copy++) {
      clear(copy, FORGOTTEN);
    }
  }
}
