package io.tidemark.sort;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * Fields as bytes that sort as the fields do, first field first. Text has no NUL, and sorts by its
 * code points.
 */
public final class SortKey {
  private final WireWriter out = new WireWriter(96);

  public SortKey text(String text) {
    out.raw(text.getBytes(UTF_8)).int8(0);
    return this;
  }

  public SortKey flag(boolean flag) {
    out.bool(flag);
    return this;
  }

  public SortKey number(long number) {
    out.int64(Long.reverseBytes(number ^ Long.MIN_VALUE));
    return this;
  }

  /** For what follows the fields, in a form that need not sort. */
  public WireWriter tail() {
    return out;
  }

  public SortKey clear() {
    out.clear();
    return this;
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  /** Reads a row's fields back, in the order in which they were written. */
  public static final class Fields {
    private final WireReader in;

    public Fields(byte[] row) {
      in = new WireReader(row);
    }

    public String text() {
      int start = in.position();
      skipText();
      return new String(in.array(), start, in.position() - 1 - start, UTF_8);
    }

    public void skipText() {
      byte[] row = in.array();
      int end = in.position();
      while (row[end] != 0) {
        end++;
      }
      in.skip(end + 1 - in.position());
    }

    public boolean flag() {
      return in.bool();
    }

    public long number() {
      return Long.reverseBytes(in.int64()) ^ Long.MIN_VALUE;
    }

    public WireReader tail() {
      return in;
    }
  }
}
