package io.tidemark.views.expr;

import java.math.BigInteger;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Expression.Call} does with its operands. Unless it says otherwise, it gives null if
 * one of them is null. The order of the constants is part of the saved format.
 */
public enum Operator {
  EQUAL(2),
  NOT_EQUAL(2),
  LESS(2),
  LESS_OR_EQUAL(2),
  GREATER(2),
  GREATER_OR_EQUAL(2),
  /** One false operand decides it, even beside a null. */
  AND(Operator.ANY),
  /** One true operand decides it, even beside a null. */
  OR(Operator.ANY),
  NOT(1),
  IS_NULL(1),
  /** The second is a Set. */
  IN(2),
  /** The second is a {@link LikePattern}. */
  LIKE(2),
  /** Pairs of a condition and a result, and then the result for when none is true. */
  CASE(Operator.ANY),
  /** The first that is not null. */
  COALESCE(Operator.ANY),
  /** A string, the place of its first code point, counted from 1, and the place after its last. */
  SUBSTRING(3),
  ADD(2),
  SUBTRACT(2),
  MULTIPLY(2),
  /** Null if the divisor is 0. */
  DIVIDE(2),
  /** The same for a divisor that is always whole, and so can't come near 0. */
  DIVIDE_BY_INTEGER(2),
  TRUNCATE(1),
  ROUND(1),
  ROOT(1),
  /**
   * One of an integer's digits to the base {@code 2^LIMB_BITS}, with its sign. The second says
   * which. Above the lowest, 0 is given as null.
   */
  LIMB(2),
  /**
   * Its operand, of which it is known that no event lowers it, or any aggregate in it. So its
   * bounds are its values at their bounds.
   */
  RISING(1);

  public static final int LIMB_BITS = 62;

  private static final int ANY = -1;
  private static final BigInteger LIMB_BASE = BigInteger.ONE.shiftLeft(LIMB_BITS);

  private final int operands;

  Operator(int operands) {
    this.operands = operands;
  }

  boolean takes(int count) {
    return this == CASE ? count % 2 == 1 : operands == ANY || operands == count;
  }

  public boolean isComparison() {
    return compareTo(GREATER_OR_EQUAL) <= 0;
  }

  /** For a comparison. {@code order} is negative, zero or positive, as from {@code compareTo}. */
  public boolean holds(int order) {
    return switch (this) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
      default -> throw new IllegalStateException(this + " is no comparison.");
    };
  }

  /** Whether it is {@code <}, {@code <=}, {@code >} or {@code >=}. */
  public boolean isInequality() {
    return isComparison() && holds(1) != holds(-1);
  }

  /** The comparison that says the same with its sides swapped. */
  public Operator mirrored() {
    return switch (this) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      default -> this;
    };
  }

  Object apply(Object a) {
    return switch (this) {
      case NOT -> !(Boolean) a;
      case TRUNCATE -> Exact.truncate(a);
      case ROUND -> Exact.round(a);
      case ROOT -> Exact.root(a);
      default -> a;
    };
  }

  @Nullable Object apply(Object a, Object b) {
    return switch (this) {
      case IN -> ((Set<?>) b).contains(a);
      case LIKE -> ((LikePattern) b).matches((String) a);
      case ADD -> Exact.add(a, b);
      case SUBTRACT -> Exact.subtract(a, b);
      case MULTIPLY -> Exact.multiply(a, b);
      case DIVIDE, DIVIDE_BY_INTEGER -> Exact.signum(b) == 0 ? null : Exact.divide(a, b);
      case LIMB -> limb(a, ((Long) b).intValue());
      default -> holds(order(a, b));
    };
  }

  /** Null if it ends before it begins. */
  static @Nullable String substring(String text, Object from, Object until) {
    return Exact.compare(until, from) < 0
        ? null
        : text.substring(offsetOf(text, from), offsetOf(text, until));
  }

  private static int offsetOf(String text, Object place) {
    if (Exact.compare(place, (long) text.codePointCount(0, text.length())) > 0) {
      return text.length();
    }
    return Exact.signum(place) <= 0 ? 0 : text.offsetByCodePoints(0, ((Long) place).intValue() - 1);
  }

  private static @Nullable Object limb(Object whole, int which) {
    long digit;
    if (whole instanceof Long small) {
      digit = which == 0 ? small % (1L << LIMB_BITS) : which == 1 ? small / (1L << LIMB_BITS) : 0;
    } else {
      digit = Exact.numerator(whole).divide(LIMB_BASE.pow(which)).remainder(LIMB_BASE).longValue();
    }
    return digit == 0 && which > 0 ? null : digit;
  }

  /** Both have one type. Strings are ordered by their code points, and false is below true. */
  static int order(Object a, Object b) {
    if (a instanceof String text) {
      return order(text, (String) b);
    }
    return a instanceof Boolean truth ? truth.compareTo((Boolean) b) : Exact.compare(a, b);
  }

  private static int order(String a, String b) {
    if (a.equals(b)) {
      return 0;
    }
    for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return a.codePointAt(i) - b.codePointAt(i);
      }
    }
    return a.length() - b.length();
  }
}
