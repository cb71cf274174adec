package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;
import static io.tidemark.views.sql.AggregateCall.both;

import io.tidemark.views.Aggregate;
import io.tidemark.views.AlertRule;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns HAVING into a rule. Wherever it can, a comparison becomes thresholds of sums, which have
 * exact bounds, and which the screen can rule out.
 */
final class RulePlanner {
  private final FormulaPlanner formulas;

  RulePlanner(FormulaPlanner formulas) {
    this.formulas = formulas;
  }

  AlertRule rule(Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || !(call.operator().isInequality()
            || call.operator() == Operator.AND
            || call.operator() == Operator.OR)) {
      return new AlertRule.Computed(formulas.formula(condition));
    }
    Operator operator = call.operator();
    Expression left = call.operand(0);
    Expression right = call.operand(1);
    if (operator == Operator.AND || operator == Operator.OR) {
      return new AlertRule.Junction(operator == Operator.AND, List.of(rule(left), rule(right)));
    }
    Linear difference = formulas.linear(call(Operator.SUBTRACT, left, right));
    if (difference != null && !difference.isConstant()) {
      return linear(difference, operator);
    }
    AlertRule rule = withLimit(left, operator, right);
    rule = rule != null ? rule : withLimit(right, operator.mirrored(), left);
    return rule != null ? rule : new AlertRule.Computed(formulas.formula(condition));
  }

  /** Compares it with 0. A divisor is positive, so it does not change the outcome. */
  private AlertRule linear(Linear difference, Operator withZero) {
    Linear.Weighted weighted = difference.weighted();
    Addend weight = weighted.weight();
    Operator comparison = Exact.signum(weighted.factor()) > 0 ? withZero : withZero.mirrored();
    Object limit =
        whole(
            comparison,
            Exact.divide(Exact.multiply(difference.constant(), -1L), weighted.factor()));
    Aggregate sum = FormulaPlanner.asOneSum(weight);
    AlertRule threshold = sum == null ? null : threshold(sum, comparison, limit);
    List<AlertRule> parts = new ArrayList<>();
    parts.add(
        threshold != null
            ? threshold
            : new AlertRule.Computed(formulas.comparison(weight, comparison, limit)));
    if (!difference.needed().isEmpty() && comparison.holds(-Exact.signum(limit))) {
      // A sum of nothing would pass. Any other that does has an event which passes by itself.
      Expression passes = call(comparison, weight.operand(), new Expression.Literal(limit));
      parts.add(some(both(weight.filter(), passes), true));
    }
    if (difference.presences().size() > 1) {
      difference.needed().forEach(needed -> parts.add(some(needed.presence(), true)));
    }
    return parts.size() == 1 ? parts.get(0) : new AlertRule.Junction(true, List.copyOf(parts));
  }

  /** Null unless it compares one COUNT(DISTINCT), MIN or MAX with a constant. */
  private @Nullable AlertRule withLimit(
      Expression compared, Operator comparison, Expression other) {
    AggregateCall call = formulas.callOf(compared);
    Object limit = other instanceof Expression.Literal literal ? literal.value() : null;
    if (call == null || limit == null) {
      return null;
    }
    return switch (call.function()) {
      case COUNT_DISTINCT ->
          threshold(FormulaPlanner.kept(call), comparison, whole(comparison, limit));
      case MIN, MAX -> extreme(call, comparison, limit);
      default -> null;
    };
  }

  /** A maximum is above a limit if some event is. It is below if some event is, and all are. */
  private AlertRule extreme(AggregateCall call, Operator comparison, Object limit) {
    Expression passes =
        call(comparison, call.operand().expression(), new Expression.Literal(limit));
    AlertRule one = some(both(call.filter(), passes), true);
    return comparison.holds(1) == (call.function() == AggregateCall.Function.MAX)
        ? one
        : new AlertRule.Junction(
            true, List.of(one, some(both(call.filter(), call(Operator.NOT, passes)), false)));
  }

  /** Whether there is an event for which the condition holds, or else whether there is none. */
  private AlertRule some(Expression condition, boolean exists) {
    return new AlertRule.Threshold(
        formulas.numberOf(Aggregate.count(condition)),
        exists ? Operator.GREATER : Operator.LESS_OR_EQUAL,
        0);
  }

  /** Null if the limit is too large for the screen's ceilings. */
  private @Nullable AlertRule threshold(Aggregate aggregate, Operator comparison, Object limit) {
    return limit instanceof Long small && small > -Long.MAX_VALUE && small < Long.MAX_VALUE
        ? new AlertRule.Threshold(formulas.numberOf(aggregate), comparison, small)
        : null;
  }

  /** The whole limit that the same integers pass. */
  private static Object whole(Operator comparison, Object limit) {
    Object truncated = Exact.truncate(limit);
    int rest = Exact.compare(limit, truncated);
    boolean roundsDown = comparison == Operator.GREATER || comparison == Operator.LESS_OR_EQUAL;
    return Exact.add(truncated, roundsDown ? (rest < 0 ? -1L : 0L) : (rest > 0 ? 1L : 0L));
  }
}
