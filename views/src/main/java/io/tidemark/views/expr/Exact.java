package io.tidemark.views.expr;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Arithmetic that neither overflows nor rounds. A number is a Long if it can be, and otherwise a
 * {@link Fraction}, so equal numbers are equal objects.
 */
public final class Exact {
  /** What is rounded keeps so many decimal places. */
  public static final int PLACES = 6;

  /** Ten to the power of {@link #PLACES}. */
  public static final long MILLION = 1_000_000;

  /** A double holds so many digits, and most readers of JSON have only doubles. */
  private static final MathContext DIGITS = new MathContext(15, RoundingMode.HALF_UP);

  /** Up to here, a double's root is within 1 of the true one. */
  private static final int MOST_GUESSED_BITS = 100;

  private Exact() {}

  public static Object of(BigInteger whole) {
    return whole.bitLength() < Long.SIZE
        ? (Object) whole.longValue()
        : new Fraction(whole, BigInteger.ONE);
  }

  /** The denominator is not zero. */
  public static Object of(BigInteger numerator, BigInteger denominator) {
    if (denominator.equals(BigInteger.ONE)) {
      return of(numerator);
    }
    if (isSmall(numerator) && isSmall(denominator)) {
      return of(numerator.longValue(), denominator.longValue());
    }
    BigInteger common =
        isSmall(denominator)
            ? BigInteger.valueOf(
                gcd(numerator.remainder(denominator).longValue(), denominator.longValue()))
            : numerator.gcd(denominator);
    common = denominator.signum() < 0 ? common.negate() : common;
    BigInteger below = denominator.divide(common);
    BigInteger above = numerator.divide(common);
    return below.equals(BigInteger.ONE) ? of(above) : new Fraction(above, below);
  }

  /** Both are {@linkplain #isSmall small}. */
  private static Object of(long numerator, long denominator) {
    long common = gcd(numerator, denominator) * Long.signum(denominator);
    return denominator == common
        ? (Object) (numerator / common)
        : new Fraction(
            BigInteger.valueOf(numerator / common), BigInteger.valueOf(denominator / common));
  }

  /** Whether it and its negation are longs. A BigInteger's own gcd takes many times as long. */
  private static boolean isSmall(BigInteger whole) {
    return whole.bitLength() < Long.SIZE - 1;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? Math.abs(a) : gcd(b, a % b);
  }

  /** Reads what {@code toString} gives of a number that is no Long. */
  public static Object parse(String fraction) {
    String[] parts = fraction.split("/", -1);
    if (parts.length != 2 || new BigInteger(parts[1]).signum() <= 0) {
      throw new NumberFormatException("A fraction is a numerator, a slash and a denominator.");
    }
    return of(new BigInteger(parts[0]), new BigInteger(parts[1]));
  }

  public static boolean isNumber(Object value) {
    return value instanceof Long || value instanceof Fraction;
  }

  public static BigInteger numerator(Object number) {
    return number instanceof Long whole
        ? BigInteger.valueOf(whole)
        : ((Fraction) number).numerator();
  }

  public static BigInteger denominator(Object number) {
    return number instanceof Fraction fraction ? fraction.denominator() : BigInteger.ONE;
  }

  public static int signum(Object number) {
    return number instanceof Long whole ? Long.signum(whole) : numerator(number).signum();
  }

  public static int compare(Object a, Object b) {
    return a instanceof Long x && b instanceof Long y
        ? x.compareTo(y)
        : cross(a, b).compareTo(cross(b, a));
  }

  public static Object add(Object a, Object b) {
    if (a instanceof Long x && b instanceof Long y && ((x ^ (x + y)) & (y ^ (x + y))) >= 0) {
      return x + y;
    }
    return of(cross(a, b).add(cross(b, a)), denominator(a).multiply(denominator(b)));
  }

  public static Object subtract(Object a, Object b) {
    return add(
        a,
        b instanceof Fraction part && !part.denominator().equals(BigInteger.ONE)
            ? new Fraction(part.numerator().negate(), part.denominator())
            : multiply(b, -1L));
  }

  public static Object multiply(Object a, Object b) {
    if (a instanceof Long x
        && b instanceof Long y
        && Math.multiplyHigh(x, y) == (x * y) >> (Long.SIZE - 1)) {
      return x * y;
    }
    return of(numerator(a).multiply(numerator(b)), denominator(a).multiply(denominator(b)));
  }

  /** The divisor is not zero. */
  public static Object divide(Object a, Object b) {
    if (a instanceof Long x && b instanceof Long y && y > 0 && x % y == 0) {
      return x / y;
    }
    return of(cross(a, b), cross(b, a));
  }

  /** To a whole number, towards zero. */
  public static Object truncate(Object number) {
    return number instanceof Long ? number : of(numerator(number).divide(denominator(number)));
  }

  /** To the nearest whole number, and a half away from zero. */
  public static Object round(Object number) {
    return number instanceof Long ? number : of(decimal(number, 0).toBigIntegerExact());
  }

  /** The square root, rounded to {@link #PLACES}. It is 0 for a negative number. */
  public static Object root(Object number) {
    BigInteger scaled = numerator(truncate(multiply(number, 4 * MILLION * MILLION)));
    BigInteger halves = wholeRoot(scaled.max(BigInteger.ZERO));
    return of(halves.add(BigInteger.ONE).shiftRight(1), BigInteger.valueOf(MILLION));
  }

  /** As {@link BigInteger#sqrt}, which begins with a far worse guess. */
  private static BigInteger wholeRoot(BigInteger square) {
    if (square.bitLength() > MOST_GUESSED_BITS) {
      return square.sqrt();
    }
    BigInteger root = BigInteger.valueOf((long) Math.sqrt(square.doubleValue()) + 1);
    while (root.multiply(root).compareTo(square) > 0) {
      root = root.subtract(BigInteger.ONE);
    }
    return root;
  }

  /** As a result gives a decimal: rounded to {@link #PLACES}, and then to 15 digits. */
  public static BigDecimal shown(Object number) {
    return significant(decimal(number, PLACES));
  }

  /** To 15 digits. That also gives back a shown number that has been through a double. */
  public static BigDecimal significant(BigDecimal number) {
    return number.round(DIGITS);
  }

  private static BigDecimal decimal(Object number, int places) {
    return new BigDecimal(numerator(number))
        .divide(new BigDecimal(denominator(number)), places, RoundingMode.HALF_UP);
  }

  private static BigInteger cross(Object a, Object b) {
    return b instanceof Fraction other ? numerator(a).multiply(other.denominator()) : numerator(a);
  }
}
