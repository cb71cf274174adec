package io.tidemark.views;

import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression over some of a view's aggregates.
 *
 * @param aggregates for each of the expression's columns, the number of its aggregate
 */
public record Formula(Expression expression, List<Integer> aggregates) {
  public static Formula of(int aggregate) {
    return new Formula(new Expression.Column(0), List.of(aggregate));
  }

  @Nullable Object value(Measures totals) {
    @Nullable Object[] row = new Object[aggregates.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] = totals.value(aggregates.get(i));
    }
    return expression.of(row);
  }

  Interval interval(Measures totals) {
    Interval[] row = new Interval[aggregates.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] = totals.interval(aggregates.get(i));
    }
    return Interval.of(expression, row);
  }

  /** The same about aggregates that have other numbers. */
  Formula renumbered(int[] numbers) {
    return new Formula(expression, aggregates.stream().map(one -> numbers[one]).toList());
  }
}
