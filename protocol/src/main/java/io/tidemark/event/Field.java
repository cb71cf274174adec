package io.tidemark.event;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column of the table {@code events}. Its values are Strings or Longs, and null is absent. */
public record Field(String name, Type type) {
  public enum Type {
    STRING,
    BIGINT,
    /** An event holds it as the Long 1 or 0. */
    BOOLEAN
  }

  /** The most UTF-8 that a string may have. An integer has the limit of an amount. */
  public static final int MAX_TEXT_BYTES = 256;

  private static final List<Field> BUILT_IN =
      List.of(
          new Field("id", Type.STRING),
          new Field("key", Type.STRING),
          new Field("kind", Type.STRING),
          new Field("amount", Type.BIGINT),
          new Field("device", Type.STRING));

  /** The table's columns: those that it always has, and then the added ones. */
  public static List<Field> columnsWith(List<Field> added) {
    return Stream.concat(BUILT_IN.stream(), added.stream()).toList();
  }

  public static Field read(WireReader in) {
    return new Field(in.string(), in.oneOf(Type.values()));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.string(name).varint(type.ordinal());
  }

  public static boolean isInteger(long value) {
    return value > -Event.AMOUNT_LIMIT && value < Event.AMOUNT_LIMIT;
  }

  /** Whether the bytes can be the value of a string. */
  public static boolean isText(byte[] bytes, int offset, int length) {
    return length == 0
        || Names.isKey(bytes, offset, length)
        || (length <= MAX_TEXT_BYTES
            && isWhole(new String(bytes, offset, length, StandardCharsets.UTF_8)));
  }

  /** Broken text is refused, since decoders would make one value of many. */
  public static boolean isWhole(String text) {
    for (int i = 0, next; i < text.length(); i += Character.charCount(next)) {
      next = text.codePointAt(i);
      if (next == 0 || Names.isBroken(next)) {
        return false;
      }
    }
    return true;
  }

  /** Why this field can't have the value, or null. */
  public @Nullable String fault(@Nullable Object value) {
    boolean fits =
        switch (type) {
          case BIGINT -> value instanceof Long number && isInteger(number);
          case BOOLEAN -> value instanceof Boolean || (value instanceof Long bit && isBit(bit));
          case STRING ->
              value instanceof String text
                  && text.length() <= MAX_TEXT_BYTES
                  && isWhole(text)
                  && WireWriter.utf8(text).length <= MAX_TEXT_BYTES;
        };
    return value == null || fits ? null : "'" + name + "' must be " + rule() + ".";
  }

  /** What a value must be. */
  public String rule() {
    return switch (type) {
      case BIGINT -> "an integer below 10^11 in size";
      case BOOLEAN -> "true or false";
      case STRING -> "a string of up to 256 bytes of UTF-8, without U+0000 or U+FFFD";
    };
  }

  /** A value that an event holds, as users see it. */
  public @Nullable Object shown(@Nullable Object held) {
    return type == Type.BOOLEAN && held instanceof Long bit ? (Object) (bit != 0) : held;
  }

  static boolean isBit(long value) {
    return value == 0 || value == 1;
  }
}
