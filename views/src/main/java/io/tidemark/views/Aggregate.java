package io.tidemark.views;

import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;

/**
 * What owners keep of the rows that pass the filter, and whose operand is not null. {@code
 * COUNT(*)} is the sum of 1. All that SQL asks for is a {@link Formula} of these.
 *
 * @param operand for a sum, it gives longs of at most 62 bits
 */
public record Aggregate(Function function, Expression operand, Expression filter) {
  /** The order of the constants is part of the saved format. */
  public enum Function {
    /** It is 0 over no rows. */
    SUM,
    COUNT_DISTINCT,
    MIN,
    MAX,
    /** No aggregate: its operand for the one event that a result is about. It has no terms. */
    OWN
  }

  public static Aggregate count(Expression filter) {
    return new Aggregate(Function.SUM, Literal.ONE, filter);
  }

  /** The column whose values it keeps just as events have them, or -1. */
  int plainColumn() {
    return function == Function.SUM || isOwn() ? -1 : Partial.plainColumn(operand);
  }

  public boolean isExtreme() {
    return function == Function.MIN || function == Function.MAX;
  }

  public boolean isOwn() {
    return function == Function.OWN;
  }
}
