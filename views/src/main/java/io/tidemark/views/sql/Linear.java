package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;

import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A constant plus multiples of sums and counts, and perhaps all that divided by a count. Each event
 * adds one number to such a total, its <em>weight</em>, so one sum gives its exact bounds.
 *
 * <p>The methods give null where the result has no such form.
 *
 * @param needed it is NULL unless each of these counts some event
 * @param divisor the condition of that count. It is among the needed, and among the multiples
 */
record Linear(
    Map<Addend, Object> multiples,
    Object constant,
    Set<Addend> needed,
    @Nullable Expression divisor) {

  /** The multiples add up to {@code factor} times the sum of {@code weight}. */
  record Weighted(Addend weight, Object factor) {}

  static Linear of(Object constant) {
    return new Linear(Map.of(), constant, Set.of(), null);
  }

  static Linear count(Expression condition) {
    return new Linear(Map.of(Addend.one(condition), 1L), 0L, Set.of(), null);
  }

  static Linear sum(AggregateCall call, boolean isZeroIfEmpty) {
    return new Linear(
        Map.of(call.addend(), Exact.divide(1L, call.scale())),
        0L,
        isZeroIfEmpty ? Set.of() : Set.of(Addend.one(call.presence())),
        null);
  }

  boolean isConstant() {
    return multiples.isEmpty();
  }

  Linear scaled(Object factor) {
    Map<Addend, Object> all = new LinkedHashMap<>(multiples);
    all.replaceAll((addend, multiple) -> Exact.multiply(multiple, factor));
    return new Linear(all, Exact.multiply(constant, factor), needed, divisor);
  }

  @Nullable Linear plus(Linear other) {
    if (Objects.equals(divisor, other.divisor)) {
      return merged(other, divisor);
    } else if (divisor != null && other.isConstant()) {
      return merged(count(divisor).scaled(other.constant), divisor);
    }
    return isConstant() ? other.plus(this) : null;
  }

  @Nullable Linear times(Linear other) {
    return other.isConstant()
        ? scaled(other.constant)
        : isConstant() ? other.scaled(constant) : null;
  }

  @Nullable Linear over(Linear other) {
    if (other.isConstant()) {
      return Exact.signum(other.constant) == 0 ? null : scaled(Exact.divide(1L, other.constant));
    }
    Expression counted = other.multiples.keySet().iterator().next().presence();
    if (divisor != null || !other.equals(count(counted))) {
      return null;
    }
    return merged(
        new Linear(Map.of(Addend.one(counted), 0L), 0L, Set.of(Addend.one(counted)), null),
        counted);
  }

  private Linear merged(Linear other, @Nullable Expression newDivisor) {
    Map<Addend, Object> all = new LinkedHashMap<>(multiples);
    other.multiples.forEach((addend, multiple) -> all.merge(addend, multiple, Exact::add));
    Set<Addend> allNeeded = new LinkedHashSet<>(needed);
    allNeeded.addAll(other.needed);
    return new Linear(all, Exact.add(constant, other.constant), allNeeded, newDivisor);
  }

  /** The different conditions under which an event is in one of its sums and counts. */
  List<Expression> presences() {
    return multiples.keySet().stream().map(Addend::presence).distinct().toList();
  }

  /** Not for a constant. The factor is never 0. */
  Weighted weighted() {
    var first = multiples.entrySet().iterator().next();
    if (multiples.size() == 1 && Exact.signum(first.getValue()) != 0) {
      return new Weighted(first.getKey(), first.getValue());
    }
    BigInteger common = BigInteger.ONE;
    for (Object multiple : multiples.values()) {
      BigInteger below = Exact.denominator(multiple);
      common = common.multiply(below.divide(common.gcd(below)));
    }
    List<Expression> presences = presences();
    List<Expression> parts = new ArrayList<>();
    BigInteger most = BigInteger.ZERO;
    for (var one : multiples.entrySet()) {
      Addend addend = one.getKey();
      Object whole = Exact.multiply(one.getValue(), Exact.of(common));
      most = most.add(addend.most().multiply(Exact.numerator(whole).abs()));
      Expression part = product(addend.operand(), whole);
      parts.add(
          presences.size() == 1
              ? part
              : call(Operator.CASE, addend.presence(), part, Literal.ZERO));
    }
    Expression weight = parts.stream().reduce((a, b) -> call(Operator.ADD, a, b)).orElseThrow();
    Expression any =
        presences.size() == 1 ? presences.get(0) : new Expression.Call(Operator.OR, presences);
    return new Weighted(new Addend(weight, any, any, most), Exact.of(BigInteger.ONE, common));
  }

  static Expression product(Expression operand, Object factor) {
    if (factor.equals(1L)) {
      return operand;
    }
    Expression literal = new Literal(factor);
    return operand.equals(Literal.ONE) ? literal : call(Operator.MULTIPLY, operand, literal);
  }
}
