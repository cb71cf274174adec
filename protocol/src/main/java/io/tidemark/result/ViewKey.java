package io.tidemark.result;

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
 * The values of a view's grouping columns, each a String or a Long. Keys are ordered value by
 * value: integers by size, and strings by their code points. Each value is spelled as an added
 * field is:
 *
 * <pre>
 * 1 integer:zigzag  |  (2 + length):varint text
 * </pre>
 */
public final class ViewKey implements Comparable<ViewKey> {
  public static final int MAX_VALUES = 4;

  private static final int INTEGER = 1;
  private static final int TEXT = 2;

  private final byte[] bytes;

  /** Copies values that this class has written. */
  public ViewKey(byte[] source, int offset, int length) {
    bytes = Arrays.copyOfRange(source, offset, offset + length);
  }

  public static ViewKey of(List<?> values) {
    WireWriter out = new WireWriter();
    values.forEach(value -> writeValue(value, out));
    return new ViewKey(out.array(), 0, out.size());
  }

  /** Throws {@link MalformedException} unless the bytes are a key's. */
  public static ViewKey parse(byte[] bytes) {
    ViewKey key = new ViewKey(bytes, 0, bytes.length);
    if (bytes.length == 0
        || bytes.length > MAX_VALUES * (2 + Field.MAX_TEXT_BYTES)
        || key.values().size() > MAX_VALUES) {
      throw new MalformedException("A view's key has one to four values of up to 256 bytes.");
    }
    return key;
  }

  public static void writeValue(Object value, WireWriter out) {
    if (value instanceof Long number) {
      out.int8(INTEGER).zigzag(number);
    } else {
      byte[] text = WireWriter.utf8((String) value);
      writeText(text, 0, text.length, out);
    }
  }

  public static void writeText(byte[] text, int offset, int length, WireWriter out) {
    out.varint(TEXT + length).raw(text, offset, length);
  }

  /** Null for an absent field. */
  public static @Nullable Object readValue(WireReader in) {
    int tag = in.natural();
    if (tag == INTEGER) {
      return in.zigzag();
    }
    return tag < TEXT
        ? null
        : new String(in.array(), in.skip(tag - TEXT), tag - TEXT, StandardCharsets.UTF_8);
  }

  /** Returns false if it has stepped over an absent field. */
  public static boolean skipValue(WireReader in) {
    int tag = in.natural();
    if (tag == INTEGER) {
      in.varint();
    } else if (tag >= TEXT) {
      in.skip(tag - TEXT);
    }
    return tag >= INTEGER;
  }

  /** Returns false, having stepped over some of it, if the value is no string. */
  public static boolean skipText(WireReader in) {
    int length = in.natural() - TEXT;
    in.skip(Math.max(0, length));
    return length >= 0;
  }

  public List<Object> values() {
    List<Object> values = new ArrayList<>(MAX_VALUES);
    for (WireReader in = new WireReader(bytes); in.remaining() > 0; ) {
      Object value = readValue(in);
      if (value == null) {
        throw new MalformedException("A value of a view's key is absent.");
      }
      values.add(value);
    }
    return values;
  }

  /** Its own array, which must not be changed. */
  public byte[] bytes() {
    return bytes;
  }

  public boolean is(byte[] other, int offset, int length) {
    return Arrays.equals(bytes, 0, bytes.length, other, offset, offset + length);
  }

  @Override
  public int compareTo(ViewKey other) {
    WireReader left = new WireReader(bytes);
    WireReader right = new WireReader(other.bytes);
    int order = 0;
    while (order == 0 && left.remaining() > 0 && right.remaining() > 0) {
      order = compareValues(left, right);
    }
    return order != 0 ? order : Integer.compare(left.remaining(), right.remaining());
  }

  private static int compareValues(WireReader left, WireReader right) {
    int leftTag = left.natural();
    int rightTag = right.natural();
    if (leftTag == INTEGER || rightTag == INTEGER) {
      return leftTag == rightTag
          ? Long.compare(left.zigzag(), right.zigzag())
          : Integer.compare(leftTag, rightTag);
    }
    return Arrays.compareUnsigned(
        left.array(),
        left.skip(leftTag - TEXT),
        left.position(),
        right.array(),
        right.skip(rightTag - TEXT),
        right.position());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ViewKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return values().toString();
  }
}
