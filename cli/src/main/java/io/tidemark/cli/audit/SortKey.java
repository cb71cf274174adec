package io.tidemark.cli.audit;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;

/** Fields as bytes that sort as the fields do, first field first. Text is ASCII, without NUL. */
final class SortKey {
  private final WireWriter out = new WireWriter(96);

  SortKey text(String text) {
    out.raw(text.getBytes(StandardCharsets.ISO_8859_1)).int8(0);
    return this;
  }

  SortKey flag(boolean flag) {
    out.bool(flag);
    return this;
  }

  SortKey number(long number) {
    out.int64(Long.reverseBytes(number ^ Long.MIN_VALUE));
    return this;
  }

  byte[] toBytes() {
    return out.toBytes();
  }

  /** Reads a row's fields back, in the order in which they were written. */
  static final class Fields {
    private final WireReader in;

    Fields(byte[] row) {
      in = new WireReader(row);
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
