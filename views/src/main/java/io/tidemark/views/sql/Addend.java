package io.tidemark.views.sql;

import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import java.math.BigInteger;

/**
 * The integer that an event adds to a sum, if it passes the filter.
 *
 * @param presence holds if it passes the filter, and the operand is not null
 * @param most no such integer is larger in size
 */
record Addend(Expression operand, Expression filter, Expression presence, BigInteger most) {
  /** What counts the events for which that holds. */
  static Addend one(Expression condition) {
    return new Addend(Literal.ONE, condition, condition, BigInteger.ONE);
  }
}
