package io.tidemark.views;

import io.tidemark.result.ViewKey;
import io.tidemark.views.expr.Exact;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** The distinct values of a {@link Partial}. One that is no Long is spelled as its text. */
final class TermValues {
  private TermValues() {}

  static void write(Object value, WireWriter out) {
    ViewKey.writeValue(value instanceof Long ? value : value.toString(), out);
  }

  static ViewKey keyOf(Object value) {
    WireWriter out = new WireWriter();
    write(value, out);
    return new ViewKey(out.array(), 0, out.size());
  }

  /** Throws {@link MalformedException} unless it is a number. */
  static Object readNumber(byte[] bytes, int offset, int length) {
    Object value = ViewKey.readValue(new WireReader(bytes, offset, length));
    try {
      return value instanceof Long ? value : Exact.parse(String.valueOf(value));
    } catch (NumberFormatException e) {
      throw new MalformedException("A partial of MIN or MAX has a value that is no number.");
    }
  }
}
