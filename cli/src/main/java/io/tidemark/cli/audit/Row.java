package io.tidemark.cli.audit;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.nio.charset.StandardCharsets;

/** Fields as bytes that sort as the fields do, first field first. Text is ASCII, without NUL. */
final class Row {
  private final Writer out = new Writer(96);

  Row text(String text) {
    out.raw(text.getBytes(StandardCharsets.ISO_8859_1)).int8(0);
    return this;
  }

  Row flag(boolean flag) {
    out.bool(flag);
    return this;
  }

  Row number(long number) {
    out.int64(Long.reverseBytes(number ^ Long.MIN_VALUE));
    return this;
  }

  byte[] toBytes() {
    return out.toBytes();
  }

  /** Reads a row's fields back, in the order in which they were written. */
  static final class Fields {
    private final Reader in;

    Fields(byte[] row) {
      in = new Reader(row);
    }

    String text() {
      int start = in.position();
      int length = 0;
      while (in.int8() != 0) {
        length++;
      }
      return new String(in.array(), start, length, StandardCharsets.ISO_8859_1);
    }

    boolean flag() {
      return in.bool();
    }

    long number() {
      return Long.reverseBytes(in.int64()) ^ Long.MIN_VALUE;
    }
  }
}
