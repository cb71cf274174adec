package io.tidemark.result;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * One of a view's values in one window. {@link #value}, {@link #low} and {@link #high} are for
 * counts and other whole numbers. The decimal accessors give any number, and null for SQL's NULL.
 * No number has a zero at the end of its decimal places, so equal numbers are equal objects.
 *
 * @param decimalValue from the events whose midpoints lie in the window
 * @param decimalLow no number is lower that comes of taking each event that straddles an edge of
 *     the window as in or out. Null if none comes of it, or if a divisor may be as near to 0 as it
 *     likes
 * @param decimalHigh the same from above
 */
public record Bounds(
    @Nullable BigDecimal decimalValue,
    @Nullable BigDecimal decimalLow,
    @Nullable BigDecimal decimalHigh) {
  /** Of an aggregate that has no value in any choice of the events. */
  public static final Bounds NULL = new Bounds((BigDecimal) null, null, null);

  private static final int MAX_PLACES = 6;
  private static final int MAX_DIGITS = 400;

  /** A number's tag is its decimal places, and its digits follow as a long. These have none. */
  private static final int WIDE = MAX_PLACES + 1;

  private static final int NO_NUMBER = WIDE + 1;

  /**
   * @throws IllegalArgumentException for a number that no view gives
   */
  public Bounds {
    decimalValue = normal(decimalValue);
    decimalLow = normal(decimalLow);
    decimalHigh = normal(decimalHigh);
  }

  public Bounds(BigInteger value, BigInteger low, BigInteger high) {
    this(new BigDecimal(value), new BigDecimal(low), new BigDecimal(high));
  }

  public static Bounds of(long value, long low, long high) {
    return new Bounds(BigDecimal.valueOf(value), BigDecimal.valueOf(low), BigDecimal.valueOf(high));
  }

  /** Throws an {@link ArithmeticException} if {@link #decimalValue} is NULL, or not whole. */
  public BigInteger value() {
    return whole(decimalValue, "decimalValue");
  }

  /** Throws an {@link ArithmeticException} if {@link #decimalLow} is NULL, or not whole. */
  public BigInteger low() {
    return whole(decimalLow, "decimalLow");
  }

  /** Throws an {@link ArithmeticException} if {@link #decimalHigh} is NULL, or not whole. */
  public BigInteger high() {
    return whole(decimalHigh, "decimalHigh");
  }

  @Override
  public String toString() {
    return "Bounds[value=%s, low=%s, high=%s]".formatted(decimalValue, decimalLow, decimalHigh);
  }

  private static BigInteger whole(@Nullable BigDecimal number, String accessor) {
    if (number == null) {
      throw new ArithmeticException(
          "This is NULL. Call %s(), which gives null, or have the view give 0, as with COALESCE(SUM(x), 0)."
              .formatted(accessor));
    } else if (number.scale() != 0) {
      throw new ArithmeticException(
          "%s is no whole number. Call %s().".formatted(number, accessor));
    }
    return number.unscaledValue();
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
    write(decimalValue, out);
    write(decimalLow, out);
    write(decimalHigh, out);
  }

  static Bounds read(WireReader in) {
    return new Bounds(readNumber(in), readNumber(in), readNumber(in));
  }

  private static void write(@Nullable BigDecimal number, WireWriter out) {
    if (number == null) {
      out.varint(NO_NUMBER);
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
    int tag = in.below(NO_NUMBER + 1);
    if (tag != WIDE) {
      return tag == NO_NUMBER ? null : BigDecimal.valueOf(in.zigzag(), tag);
    }
    int places = in.below(MAX_PLACES + 1);
    byte[] digits = in.bytes();
    if (digits.length <= Long.BYTES || digits.length > MAX_DIGITS) {
      throw new MalformedException("A wide number has " + digits.length + " bytes.");
    }
    return new BigDecimal(new BigInteger(digits), places);
  }
}
