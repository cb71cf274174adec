package io.tidemark.result;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * One of a view's values in one window. No number has a zero at the end of its decimal places, so
 * equal numbers are equal objects.
 *
 * @param value from the events whose midpoints lie in the window. Null is SQL's NULL
 * @param low no number is lower that comes of taking each event that straddles an edge of the
 *     window as in or out. Null if none comes of it, or if a divisor may be as near to 0 as it
 *     likes
 * @param high the same from above
 */
public record Bounds(
    @Nullable BigDecimal value, @Nullable BigDecimal low, @Nullable BigDecimal high) {
  private static final int MAX_PLACES = 6;
  private static final int MAX_DIGITS = 400;

  /** A number's tag is its decimal places, and its digits follow as a long. These have none. */
  private static final int WIDE = MAX_PLACES + 1;

  private static final int NULL = WIDE + 1;

  /**
   * @throws IllegalArgumentException for a number that no view gives
   */
  public Bounds {
    value = normal(value);
    low = normal(low);
    high = normal(high);
  }

  public static Bounds of(long value, long low, long high) {
    return new Bounds(BigDecimal.valueOf(value), BigDecimal.valueOf(low), BigDecimal.valueOf(high));
  }

  private static @Nullable BigDecimal normal(@Nullable BigDecimal number) {
    if (number == null || number.scale() == 0) {
      return number;
    }
    BigDecimal shortest = number.stripTrailingZeros();
    if (shortest.scale() > MAX_PLACES || shortest.scale() < -MAX_DIGITS) {
      throw new IllegalArgumentException("No view gives the number " + number + ".");
    }
    return shortest.scale() < 0 ? shortest.setScale(0) : shortest;
  }

  void writeTo(WireWriter out) {
    write(value, out);
    write(low, out);
    write(high, out);
  }

  static Bounds read(WireReader in) {
    return new Bounds(readNumber(in), readNumber(in), readNumber(in));
  }

  private static void write(@Nullable BigDecimal number, WireWriter out) {
    if (number == null) {
      out.varint(NULL);
      return;
    }
    BigInteger digits = number.unscaledValue();
    if (digits.bitLength() < Long.SIZE) {
      out.varint(number.scale()).zigzag(digits.longValue());
    } else {
      out.varint(WIDE).varint(number.scale()).bytes(digits.toByteArray());
    }
  }

  private static @Nullable BigDecimal readNumber(WireReader in) {
    int tag = in.below(NULL + 1);
    if (tag != WIDE) {
      return tag == NULL ? null : BigDecimal.valueOf(in.zigzag(), tag);
    }
    int places = in.below(MAX_PLACES + 1);
    byte[] digits = in.bytes();
    if (digits.length <= Long.BYTES || digits.length > MAX_DIGITS) {
      throw new MalformedException("A wide number has " + digits.length + " bytes.");
    }
    return new BigDecimal(new BigInteger(digits), places);
  }
}
