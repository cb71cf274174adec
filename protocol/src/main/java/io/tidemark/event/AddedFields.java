package io.tidemark.event;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
public final class AddedFields {
  public static final int MAX_FIELDS = 64;
  public static final int MAX_BYTES = MAX_FIELDS * (2 + Field.MAX_TEXT_BYTES);

  public static final int ABSENT = 0;
  public static final int INTEGER = 1;
  public static final int TEXT = 2;

  private AddedFields() {}

  /** Writes any values that an {@link Event} can hold: judging them is for the node. */
  public static byte[] encode(List<? extends @Nullable Object> values) {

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
    } else if (value instanceof Long number) {
      writeInteger(number, out);
    } else {
      byte[] bytes = WireWriter.utf8((String) value);
      writeText(bytes, 0, bytes.length, out);
    }
  }

  public static void writeInteger(long number, WireWriter out) {
    out.varint(INTEGER).zigzag(number);
  }

  public static void writeText(byte[] utf8, int offset, int length, WireWriter out) {
    out.varint(TEXT + (long) length).raw(utf8, offset, length);
  }

  /**
   * The position of the first value that its field can't have, or -1. It is the number of fields if
   * there are more values than that.
   */
  public static int firstFault(byte[] bytes, int offset, int length, List<Field> fields) {
    WireReader in = new WireReader(bytes, offset, length);
    int position = 0;
    try {
      while (in.remaining() > 0) {
        if (position == fields.size() || !nextFits(in, fields.get(position).type())) {
          return position;
        }
        position++;
      }
      return -1;
    } catch (MalformedException broken) {
      return position;
    }
  }

  private static boolean nextFits(WireReader in, Field.Type type) {
    int tag = in.natural();
    if (tag == ABSENT) {
      return in.remaining() > 0;
    } else if (tag == INTEGER) {
      long number = in.zigzag();
      return type == Field.Type.BOOLEAN
          ? Field.isBit(number)
          : type == Field.Type.BIGINT && Field.isInteger(number);
    }
    return type == Field.Type.STRING && Field.isText(in.array(), in.skip(tag - TEXT), tag - TEXT);
  }

  /**
   * As an {@link Event} keeps them: unmodifiable, with Longs for integers and booleans, and no null
   * at the end.
   */
  static List<@Nullable Object> normal(List<? extends @Nullable Object> values) {
    int count = values.size();
    while (count > 0 && values.get(count - 1) == null) {
      count--;
    }
    if (count == 0) {
      return Collections.emptyList();
    }
    List<@Nullable Object> kept = new ArrayList<>(count);
    for (Object value : values.subList(0, count)) {
      if (value instanceof Integer || value instanceof Short || value instanceof Byte) {
        kept.add(((Number) value).longValue());
      } else if (value instanceof Boolean truth) {
        kept.add(truth ? 1L : 0L);
      } else if (value == null || value instanceof Long || value instanceof String) {
        kept.add(value);
      } else {
        throw new IllegalArgumentException(
            "A field is a String, a Long, a Boolean or null, and not a "
                + value.getClass().getName()
                + ".");
      }
    }
    return Collections.unmodifiableList(kept);
  }

  public static List<@Nullable Object> decode(byte[] bytes, int offset, int length) {
    if (length == 0) {
      return Collections.emptyList();
    }
    WireReader in = new WireReader(bytes, offset, length);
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
    return Collections.unmodifiableList(values);
  }

  /** Field by field: absent first, integers by value, and strings by their code points. */
  public static int compare(List<@Nullable Object> one, List<@Nullable Object> other) {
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
