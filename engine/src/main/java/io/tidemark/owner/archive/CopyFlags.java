package io.tidemark.owner.archive;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Which copies of a page do not count. They are kept apart from its bytes, since they may change.
 */
public final class CopyFlags {
  private final long[] dropped;

  public CopyFlags(int copies) {
    dropped = new long[words(copies)];
  }

  private static int words(int copies) {
    return (copies + Long.SIZE - 1) / Long.SIZE;
  }

  static CopyFlags read(int copies, WireReader in) {
    CopyFlags marks = new CopyFlags(copies);
    Arrays.setAll(marks.dropped, word -> in.varint());
    return marks;
  }

  void write(int copies, WireWriter out) {
    for (int word = 0; word < words(copies); word++) {
      out.varint(dropped[word]);
    }
  }

  public void drop(int copy) {
    dropped[copy >> 6] |= 1L << copy;
  }

  public void restore(int copy) {
    dropped[copy >> 6] &= ~(1L << copy);
  }

  public boolean counts(int copy) {
    return weight(copy) == 1;
  }

  /** 1 for a copy that counts and 0 for another, so that callers need not branch. */
  public int weight(int copy) {
    return (int) (~dropped[copy >> 6] >>> copy) & 1;
  }

  /** How many copies do not count. */
  public int dropped() {
    int copies = 0;
    for (long word : dropped) {
      copies += Long.bitCount(word);
    }
    return copies;
  }

  /** One that later verdicts don't change. */
  public CopyFlags copy() {
    CopyFlags copy = new CopyFlags(dropped.length * Long.SIZE);
    System.arraycopy(dropped, 0, copy.dropped, 0, dropped.length);
    return copy;
  }

  /** Names those among the first so many copies that count in only one of the two. */
  public void forEachChange(CopyFlags other, int copies, IntConsumer changed) {
    for (int word = 0; word < words(copies); word++) {
      for (long bits = dropped[word] ^ other.dropped[word]; bits != 0; bits &= bits - 1) {
        int copy = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (copy < copies) {
          changed.accept(copy);
        }
      }
    }
  }
}
