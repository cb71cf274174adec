package io.tidemark.views.sql;

import io.tidemark.event.Field;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An expression with what is known of it before it runs. So a view that could overflow, or cost too
 * much, is refused when it is made, and no event can make one fail.
 *
 * @param most no number that it gives is larger in size, and no string has more bytes
 * @param denominator no number that it gives has a larger one
 * @param size how many parts it has, if each is counted as often as it is used
 */
record Typed(
    Expression expression,
    SqlType type,
    BigInteger most,
    BigInteger denominator,
    int size,
    int depth) {
  /** So much of a list counts as one part. */
  private static final int LIST_CHARACTERS = 256;

  static Typed leaf(Expression expression, SqlType type, BigInteger most) {
    return new Typed(expression, type, most, BigInteger.ONE, 1, 1);
  }

  static Typed literal(@Nullable Object value, SqlType type) {
    Expression expression = new Expression.Literal(value);
    if (value instanceof String text) {
      long bytes = Field.isWhole(text) ? WireWriter.utf8(text).length : Integer.MAX_VALUE;
      return leaf(expression, type, BigInteger.valueOf(bytes));
    } else if (value instanceof Set<?> list) {
      int size =
          1 + list.stream().mapToInt(item -> item.toString().length() + 1).sum() / LIST_CHARACTERS;
      return new Typed(expression, type, BigInteger.ONE, BigInteger.ONE, size, 1);
    } else if (value == null || !Exact.isNumber(value)) {
      return leaf(expression, type, BigInteger.ONE);
    }
    BigInteger below = Exact.denominator(value);
    return new Typed(expression, type, dividedUp(Exact.numerator(value).abs(), below), below, 1, 1);
  }

  static Typed call(Operator operator, SqlType type, List<Typed> operands) {
    BigInteger most = BigInteger.ONE;
    BigInteger denominator = BigInteger.ONE;
    Typed a = operands.get(0);
    Typed b = operands.get(operands.size() - 1);
    switch (operator) {
      case ADD, SUBTRACT, MULTIPLY -> {
        most = operator == Operator.MULTIPLY ? a.most.multiply(b.most) : a.most.add(b.most);
        denominator = a.denominator.multiply(b.denominator);
      }
      case DIVIDE, DIVIDE_BY_INTEGER -> {
        most = a.most.multiply(b.denominator);
        most =
            b.constant() instanceof Long by ? dividedUp(most, BigInteger.valueOf(by).abs()) : most;
        denominator = a.denominator.multiply(b.most).multiply(b.denominator);
      }
      case TRUNCATE, ROUND, SUBSTRING -> most = a.most;
      case CASE, COALESCE -> {
        for (Typed one : operands) {
          most = most.max(one.most);
          denominator = denominator.max(one.denominator);
        }
      }
      default -> {}
    }
    return new Typed(
        new Expression.Call(operator, operands.stream().map(Typed::expression).toList()),
        type,
        most,
        denominator,
        1 + operands.stream().mapToInt(Typed::size).sum(),
        1 + operands.stream().mapToInt(Typed::depth).max().orElseThrow());
  }

  /** Null unless it is a literal, and not NULL. */
  @Nullable Object constant() {
    return expression instanceof Expression.Literal literal ? literal.value() : null;
  }

  Typed as(SqlType other) {
    return new Typed(expression, other, most, denominator, size, depth);
  }

  boolean hasSubquery() {
    return !expression.subqueries(new HashSet<>()).isEmpty();
  }

  /** Whether each of its strings could be a field's. */
  boolean fitsAField() {
    return type != SqlType.STRING || most.compareTo(BigInteger.valueOf(Field.MAX_TEXT_BYTES)) <= 0;
  }

  private static BigInteger dividedUp(BigInteger size, BigInteger by) {
    return size.add(by).subtract(BigInteger.ONE).divide(by);
  }
}
