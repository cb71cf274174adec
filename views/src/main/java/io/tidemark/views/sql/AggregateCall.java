package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;

import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;

/** An aggregate as a statement spells it. {@link FormulaPlanner} says what owners keep for it. */
record AggregateCall(Function function, Typed operand, Expression filter) {
  enum Function {
    COUNT,
    COUNT_DISTINCT,
    SUM,
    AVG,
    MIN,
    MAX,
    STDDEV_SAMP,
    /** As {@link io.tidemark.views.Aggregate.Function#OWN}. No statement spells it. */
    OWN
  }

  /** No window has so many events. */
  private static final BigInteger MOST_EVENTS = BigInteger.ONE.shiftLeft(Long.SIZE);

  /** What stands for it in a formula, as the column with that number. */
  Typed asColumn(int number) {
    Expression column = new Expression.Column(number);
    BigInteger most = operand.most();
    BigInteger scale = BigInteger.valueOf(scale());
    return switch (function) {
      case COUNT, COUNT_DISTINCT -> Typed.leaf(column, SqlType.BIGINT, MOST_EVENTS);
      case SUM -> new Typed(column, operand.type(), most.multiply(MOST_EVENTS), scale, 1, 1);
      case AVG -> new Typed(column, SqlType.DECIMAL, most, scale.multiply(MOST_EVENTS), 1, 1);
      case MIN, MAX, OWN -> new Typed(column, operand.type(), most, operand.denominator(), 1, 1);
      case STDDEV_SAMP ->
          new Typed(
              column, SqlType.DECIMAL, most.shiftLeft(1), BigInteger.valueOf(Exact.MILLION), 1, 1);
    };
  }

  /** Holds for the events that give it a value. */
  Expression presence() {
    return operand.constant() != null
        ? filter
        : both(filter, call(Operator.NOT, call(Operator.IS_NULL, operand.expression())));
  }

  /** Fractions with all sorts of denominators can't be summed, so decimals are in millionths. */
  long scale() {
    return operand.type() == SqlType.DECIMAL ? Exact.MILLION : 1;
  }

  /** What each event adds to its sum, times the {@link #scale}. */
  Addend addend() {
    Expression scaled =
        scale() == 1
            ? operand.expression()
            : call(
                Operator.ROUND,
                call(Operator.MULTIPLY, operand.expression(), new Literal(scale())));
    return new Addend(
        scaled, filter, presence(), operand.most().multiply(BigInteger.valueOf(scale())));
  }

  static Expression both(Expression filter, Expression condition) {
    return filter.equals(Literal.TRUE) ? condition : call(Operator.AND, filter, condition);
  }
}
