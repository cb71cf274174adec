package io.tidemark.batch;

import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event's added fields as one string of bytes, in the order in which they were added. A value is
 * a String, a Long, or null for absent. Absent ones at the end are left out, so equal values have
 * equal bytes, however many fields had been added when each was saved.
 *
 * <pre>
 * (0  |  1 integer:zigzag  |  (2 + length):varint text)*
 * </pre>
 */
final class AddedFields {
  static final int MAX_FIELDS = 64;
  static final int MAX_BYTES = MAX_FIELDS * (2 + Field.MAX_TEXT_BYTES);

  private static final int ABSENT = 0;
  private static final int INTEGER = 1;
  private static final int TEXT = 2;

  private AddedFields() {}

  static byte[] encode(List<? extends @Nullable Object> values) {
    if (values.size() > MAX_FIELDS) {
      throw new IllegalArgumentException("An event has at most " + MAX_FIELDS + " added fields.");
    }
    WireWriter out = new WireWriter();
    int end = 0;
    for (Object value : values) {
      write(value, out);
      end = value == null ? end : out.size();
    }
    return Arrays.copyOf(out.array(), end);
  }

  private static void write(@Nullable Object value, WireWriter out) {
    if (value == null) {
      out.varint(ABSENT);
    } else if (value instanceof Long number
        && number > -Event.AMOUNT_LIMIT
        && number < Event.AMOUNT_LIMIT) {
      out.varint(INTEGER).zigzag(number);
    } else if (value instanceof String text
        && WireWriter.utf8(text).length <= Field.MAX_TEXT_BYTES) {
      byte[] bytes = WireWriter.utf8(text);
      out.varint(TEXT + bytes.length).raw(bytes);
    } else {
      throw new IllegalArgumentException(
          "A field is a string of up to 256 bytes, or a Long below 10^11 in size: " + value);
    }
  }

  static List<@Nullable Object> decode(ByteColumn column, int row) {
    WireReader in = new WireReader(column.bytes(), column.start(row), column.length(row));
    List<@Nullable Object> values = new ArrayList<>();
    while (in.remaining() > 0) {
      int tag = in.below(TEXT + Field.MAX_TEXT_BYTES + 1);
      if (tag == ABSENT && in.remaining() == 0) {
        throw new MalformedException("An event's fields end with an absent one.");
      } else if (tag == ABSENT) {
        values.add(null);
      } else if (tag == INTEGER) {
        values.add(in.zigzag());
      } else {
        values.add(new String(in.array(), in.skip(tag - TEXT), tag - TEXT, StandardCharsets.UTF_8));
      }
    }
    return values;
  }

  /** Field by field: absent first, integers by value, and strings by their code points. */
  static int compare(List<@Nullable Object> one, List<@Nullable Object> other) {
    for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
      int order = compareValues(one.get(i), other.get(i));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(one.size(), other.size());
  }

  private static int compareValues(@Nullable Object one, @Nullable Object other) {
    if (one instanceof Long number && other instanceof Long otherNumber) {
      return Long.compare(number, otherNumber);
    } else if (one instanceof String text && other instanceof String otherText) {
      return Arrays.compareUnsigned(WireWriter.utf8(text), WireWriter.utf8(otherText));
    }
    return Integer.compare(tagOf(one), tagOf(other));
  }

  private static int tagOf(@Nullable Object value) {
    return value == null ? ABSENT : value instanceof Long ? INTEGER : TEXT;
  }
}
