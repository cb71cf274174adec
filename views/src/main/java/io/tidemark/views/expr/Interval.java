package io.tidemark.views.expr;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that an expression may give while its inputs are not sure. The law: whichever values the
 * inputs take within their intervals, the expression's value lies within its interval.
 *
 * @param hasValues false if it is surely null
 * @param low null if it has no values, or no bounds. So is {@code high}
 */
public record Interval(
    boolean hasValues, @Nullable Object low, @Nullable Object high, boolean mayBeNull) {
  public static final Interval NULL = new Interval(false, null, null, true);

  private static final Interval NOTHING = new Interval(false, null, null, false);
  private static final Interval UNBOUNDED = new Interval(true, null, null, false);

  public static Interval between(Object low, Object high) {
    return new Interval(true, low, high, false);
  }

  public static Interval exactly(@Nullable Object value) {
    return value == null ? NULL : between(value, value);
  }

  /** {@code inputs} has an interval for each column of the row. */
  public static Interval of(Expression expression, Interval[] inputs) {
    if (expression instanceof Expression.Column column) {
      return inputs[column.index()];
    } else if (expression instanceof Expression.Literal literal) {
      return exactly(literal.value());
    }
    var call = (Expression.Call) expression;
    if (call.operator() == Operator.RISING) {
      return rising(call, inputs);
    }
    Interval[] parts = new Interval[call.operands().size()];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = of(call.operand(i), inputs);
    }
    return switch (call.operator()) {
      case AND, OR -> junction(parts, call.operator() == Operator.OR);
      case IS_NULL -> truths(parts[0].mayBeNull, parts[0].hasValues);
      case CASE -> choice(parts);
      case COALESCE -> firstValue(parts);
      default -> strict(call.operator(), parts[0], parts[parts.length - 1]);
    };
  }

  public Interval orNull(boolean may) {
    return may ? new Interval(hasValues, low, high, true) : this;
  }

  /** For a condition. */
  public boolean mayBe(boolean truth) {
    return Boolean.valueOf(truth).equals(truth ? high : low);
  }

  /** For a condition. */
  public boolean isSurely(boolean truth) {
    return !mayBeNull && !mayBe(!truth);
  }

  private static Interval truths(boolean mayBeTrue, boolean mayBeFalse) {
    return mayBeTrue || mayBeFalse ? between(!mayBeFalse, mayBeTrue) : NOTHING;
  }

  private Interval values() {
    return new Interval(hasValues, low, high, false);
  }

  public Interval union(Interval other) {
    if (!hasValues || !other.hasValues) {
      return hasValues ? orNull(other.mayBeNull) : other.orNull(mayBeNull);
    } else if (low == null || high == null || other.low == null || other.high == null) {
      return UNBOUNDED.orNull(mayBeNull || other.mayBeNull);
    }
    return new Interval(
        true,
        Operator.order(low, other.low) <= 0 ? low : other.low,
        Operator.order(high, other.high) >= 0 ? high : other.high,
        mayBeNull || other.mayBeNull);
  }

  private static Interval rising(Expression.Call call, Interval[] inputs) {
    @Nullable Object[] lows = new Object[inputs.length];
    @Nullable Object[] highs = new Object[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      lows[i] = inputs[i].low;
      highs[i] = inputs[i].high;
    }
    return exactly(call.of(lows)).union(exactly(call.of(highs)));
  }

  private static Interval junction(Interval[] parts, boolean decisive) {
    boolean mayDecide = false;
    boolean allMayPass = true;
    boolean mayBeNull = false;
    for (Interval part : parts) {
      if (part.isSurely(decisive)) {
        return part;
      }
      mayDecide |= part.mayBe(decisive);
      allMayPass &= part.mayBe(!decisive);
      mayBeNull |= part.mayBeNull;
    }
    return (decisive ? truths(mayDecide, allMayPass) : truths(allMayPass, mayDecide))
        .orNull(mayBeNull);
  }

  private static Interval choice(Interval[] parts) {
    Interval all = NOTHING;
    for (int i = 0; i + 1 < parts.length; i += 2) {
      all = parts[i].mayBe(true) ? all.union(parts[i + 1]) : all;
      if (parts[i].isSurely(true)) {
        return all;
      }
    }
    return all.union(parts[parts.length - 1]);
  }

  private static Interval firstValue(Interval[] parts) {
    Interval all = NOTHING;
    for (Interval part : parts) {
      all = all.union(part.values());
      if (!part.mayBeNull) {
        return all;
      }
    }
    return all.orNull(true);
  }

  /** For an operator with one operand, both are that one. */
  private static Interval strict(Operator operator, Interval a, Interval b) {
    if (!a.hasValues || !b.hasValues) {
      return NULL;
    }
    Interval result =
        switch (operator) {
          case ADD, SUBTRACT, MULTIPLY -> corners(operator, a, b);
          case DIVIDE, DIVIDE_BY_INTEGER -> quotient(operator, a, b);
          case NOT, TRUNCATE, ROUND, ROOT ->
              a.low == null || a.high == null
                  ? UNBOUNDED
                  : exactly(operator.apply(a.low)).union(exactly(operator.apply(a.high)));
          default -> comparison(operator, a, b);
        };
    return result.orNull(a.mayBeNull || b.mayBeNull);
  }

  private static Interval corners(Operator operator, Interval a, Interval b) {
    if (a.low == null || a.high == null || b.low == null || b.high == null) {
      return UNBOUNDED;
    } else if (operator == Operator.ADD) {
      return between(Exact.add(a.low, b.low), Exact.add(a.high, b.high));
    } else if (operator == Operator.SUBTRACT) {
      return between(Exact.subtract(a.low, b.high), Exact.subtract(a.high, b.low));
    }
    Interval all = NOTHING;
    for (Object x : a.low.equals(a.high) ? List.of(a.low) : List.of(a.low, a.high)) {
      for (Object y : b.low.equals(b.high) ? List.of(b.low) : List.of(b.low, b.high)) {
        all = all.union(exactly(operator.apply(x, y)));
      }
    }
    return all;
  }

  private static Interval quotient(Operator operator, Interval a, Interval b) {
    if (b.low == null || b.high == null) {
      return UNBOUNDED.orNull(true);
    }
    boolean mayBeNegative = Exact.signum(b.low) < 0;
    boolean mayBePositive = Exact.signum(b.high) > 0;
    if (Exact.signum(b.low) > 0 || Exact.signum(b.high) < 0) {
      return corners(operator, a, b);
    } else if (operator == Operator.DIVIDE && (mayBeNegative || mayBePositive)) {
      return UNBOUNDED.orNull(true);
    }
    return NULL.union(mayBeNegative ? corners(operator, a, between(b.low, -1L)) : NOTHING)
        .union(mayBePositive ? corners(operator, a, between(1L, b.high)) : NOTHING);
  }

  private static Interval comparison(Operator operator, Interval a, Interval b) {
    int least = -1;
    int most = 1;
    if (a.low != null && b.low != null) {
      least = Integer.signum(Operator.order(a.low, requireNonNull(b.high)));
      most = Integer.signum(Operator.order(requireNonNull(a.high), b.low));
    }
    Interval all = NOTHING;
    for (int order = least; order <= most; order++) {
      all = all.union(exactly(operator.holds(order)));
    }
    return all;
  }
}
