package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;
import static io.tidemark.views.sql.AggregateCall.both;

import io.tidemark.cluster.ValueType;
import io.tidemark.views.Aggregate;
import io.tidemark.views.Formula;
import io.tidemark.views.Selected;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns expressions over the aggregates of a statement into formulas over those that owners keep,
 * which it collects.
 */
final class FormulaPlanner {
  final List<Aggregate> aggregates = new ArrayList<>();

  private final List<AggregateCall> calls;
  private final boolean emptySumIsZero;

  /** The aggregates of the formula that is being made. */
  private final List<Integer> inputs = new ArrayList<>();

  /** Each level of a formula asks again about those below it. */
  private final IdentityHashMap<Expression, @Nullable Linear> linears = new IdentityHashMap<>();

  /** By the numbers of the calls. */
  private final Map<Integer, Linear> ofCalls = new HashMap<>();

  FormulaPlanner(List<AggregateCall> calls, boolean emptySumIsZero) {
    this.calls = calls;
    this.emptySumIsZero = emptySumIsZero;
  }

  Formula formula(Expression overCalls) {
    return formula(() -> plan(overCalls));
  }

  Selected selected(String name, SqlType type, Formula formula) {
    Aggregate only =
        formula.expression() instanceof Expression.Column
            ? aggregates.get(formula.aggregates().get(0))
            : null;
    boolean isNeverNull = only != null && !only.isExtreme() && !only.isOwn();
    ValueType whole = isNeverNull ? ValueType.INTEGER : ValueType.OPTIONAL_INTEGER;
    return new Selected(name, type == SqlType.DECIMAL ? ValueType.DECIMAL : whole, formula);
  }

  /** Compares the sum of the addend with a limit. */
  Formula comparison(Addend addend, Operator comparison, Object limit) {
    return formula(() -> call(comparison, sum(addend), new Literal(limit)));
  }

  private Formula formula(Supplier<Expression> maker) {
    inputs.clear();
    Expression expression = maker.get();
    return new Formula(expression, List.copyOf(inputs));
  }

  int numberOf(Aggregate aggregate) {
    return placeOf(aggregate, aggregates);
  }

  /** Null unless the expression is just one aggregate. */
  @Nullable AggregateCall callOf(Expression expression) {
    return expression instanceof Expression.Column column ? calls.get(column.index()) : null;
  }

  /** Null if it has no such form. */
  @Nullable Linear linear(Expression expression) {
    if (!linears.containsKey(expression)) {
      linears.put(expression, findLinear(expression));
    }
    return linears.get(expression);
  }

  private @Nullable Linear findLinear(Expression expression) {
    if (expression instanceof Literal literal) {
      Object value = literal.value();
      return value != null && Exact.isNumber(value) ? Linear.of(value) : null;
    } else if (expression instanceof Expression.Column column) {
      return ofCalls.computeIfAbsent(column.index(), number -> linear(calls.get(number)));
    }
    var call = (Expression.Call) expression;
    if (call.operands().size() != 2) {
      return null;
    } else if (call.operator() == Operator.COALESCE) {
      AggregateCall sum = callOf(call.operand(0));
      return sum != null
              && sum.function() == AggregateCall.Function.SUM
              && call.operand(1).equals(Literal.ZERO)
          ? Linear.sum(sum, true)
          : null;
    }
    Linear a = linear(call.operand(0));
    Linear b = a == null ? null : linear(call.operand(1));
    if (a == null || b == null) {
      return null;
    }
    return switch (call.operator()) {
      case ADD -> a.plus(b);
      case SUBTRACT -> a.plus(b.scaled(-1L));
      case MULTIPLY -> a.times(b);
      case DIVIDE, DIVIDE_BY_INTEGER -> a.over(b);
      default -> null;
    };
  }

  private @Nullable Linear linear(AggregateCall call) {
    return switch (call.function()) {
      case COUNT -> Linear.count(call.presence());
      case SUM -> Linear.sum(call, emptySumIsZero);
      case AVG -> Linear.sum(call, true).over(Linear.count(call.presence()));
      default -> null;
    };
  }

  private Expression plan(Expression expression) {
    Linear linear = linear(expression);
    if (linear != null && linear.divisor() == null && !linear.isConstant()) {
      return plan(linear);
    } else if (expression instanceof Expression.Column column) {
      return plan(calls.get(column.index()));
    } else if (expression instanceof Expression.Call call) {
      List<Expression> operands = new ArrayList<>();
      for (Expression operand : call.operands()) {
        operands.add(plan(operand));
      }
      return new Expression.Call(call.operator(), operands);
    }
    return expression;
  }

  private Expression plan(Linear linear) {
    Linear.Weighted weighted = linear.weighted();
    Expression total = Linear.product(sum(weighted.weight()), weighted.factor());
    if (Exact.signum(linear.constant()) != 0) {
      total = call(Operator.ADD, total, new Literal(linear.constant()));
    }
    for (Addend needed : linear.needed()) {
      total = call(Operator.CASE, isAbove(count(needed.presence()), 0), total, Literal.NULL);
    }
    return total;
  }

  private Expression plan(AggregateCall call) {
    return switch (call.function()) {
      case AVG ->
          call(Operator.DIVIDE_BY_INTEGER, plan(Linear.sum(call, true)), count(call.presence()));
      case STDDEV_SAMP -> deviation(call);
      default -> input(kept(call));
    };
  }

  /** For COUNT(DISTINCT), MIN, MAX and an event's own values, which owners keep as they are. */
  static Aggregate kept(AggregateCall call) {
    return new Aggregate(
        Aggregate.Function.valueOf(call.function().name()),
        call.operand().expression(),
        call.filter());
  }

  /**
   * No event lowers the sum of squared deviations, so that lies between those of the sure events
   * and of all. Positive and negative numbers are summed apart, so that each sum's bounds are of
   * those two sets. Bounds from the plain sums would be many times as wide.
   */
  private Expression deviation(AggregateCall call) {
    Addend x = call.addend();
    Expression negated = Linear.product(x.operand(), -1L);
    Expression total =
        call(Operator.SUBTRACT, sumIfPositive(x.operand(), x), sumIfPositive(negated, x));
    Expression square = call(Operator.MULTIPLY, x.operand(), x.operand());
    Expression squares = sum(new Addend(square, x.filter(), x.presence(), x.most().pow(2)));
    Expression count = count(x.presence());
    Expression deviations =
        call(
            Operator.SUBTRACT,
            squares,
            call(Operator.DIVIDE_BY_INTEGER, call(Operator.MULTIPLY, total, total), count));
    Expression variance =
        call(
            Operator.DIVIDE_BY_INTEGER,
            fromTwoOn(count, deviations),
            fromTwoOn(count, call(Operator.SUBTRACT, count, Literal.ONE)));
    return call(
        Operator.ROOT, Linear.product(variance, Exact.divide(1L, call.scale() * call.scale())));
  }

  private Expression sumIfPositive(Expression operand, Addend of) {
    Expression filter = both(of.filter(), isAbove(operand, 0));
    return sum(new Addend(operand, filter, filter, of.most()));
  }

  private static Expression fromTwoOn(Expression count, Expression rising) {
    return call(Operator.RISING, call(Operator.CASE, isAbove(count, 1), rising, Literal.ZERO));
  }

  private static Expression isAbove(Expression number, long limit) {
    return call(Operator.GREATER, number, new Literal(limit));
  }

  private Expression count(Expression condition) {
    return input(Aggregate.count(condition));
  }

  /** Null if an event may add more than one sum can take. */
  static @Nullable Aggregate asOneSum(Addend addend) {
    return addend.most().bitLength() > Operator.LIMB_BITS
        ? null
        : new Aggregate(Aggregate.Function.SUM, addend.operand(), addend.filter());
  }

  /** A wide addend is summed limb by limb. All its limbs have its sign, so bounds stay exact. */
  private Expression sum(Addend addend) {
    Aggregate whole = asOneSum(addend);
    if (whole != null) {
      return input(whole);
    }
    Expression total = Literal.ZERO;
    for (int limb = 0; limb * Operator.LIMB_BITS < addend.most().bitLength(); limb++) {
      Expression part = call(Operator.LIMB, addend.operand(), new Literal((long) limb));
      Expression sum = input(new Aggregate(Aggregate.Function.SUM, part, addend.filter()));
      Object unit = Exact.of(BigInteger.ONE.shiftLeft(limb * Operator.LIMB_BITS));
      total = limb == 0 ? sum : call(Operator.ADD, total, Linear.product(sum, unit));
    }
    return total;
  }

  private Expression input(Aggregate aggregate) {
    return new Expression.Column(placeOf(numberOf(aggregate), inputs));
  }

  private static <T> int placeOf(T item, List<T> list) {
    if (!list.contains(item)) {
      list.add(item);
    }
    return list.indexOf(item);
  }
}
