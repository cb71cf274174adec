package io.tidemark.views;

import io.tidemark.cluster.ValueType;
import io.tidemark.result.Bounds;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Interval;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** One of the values of a view's results. */
public record Selected(String name, ValueType type, Formula formula) {
  public Bounds bounds(Measures totals) {
    Interval interval = formula.interval(totals);
    Object low = interval.low();
    if (low != null && !interval.mayBeNull() && low.equals(interval.high())) {
      BigDecimal sure = shown(low);
      return new Bounds(sure, sure, sure);
    }
    return new Bounds(shown(formula.value(totals)), shown(low), shown(interval.high()));
  }

  private @Nullable BigDecimal shown(@Nullable Object number) {
    if (number == null) {
      return null;
    } else if (type == ValueType.DECIMAL) {
      return Exact.shown(number);
    }
    return number instanceof Long small
        ? BigDecimal.valueOf(small)
        : new BigDecimal(Exact.numerator(number));
  }

  Selected renumbered(int[] numbers) {
    return new Selected(name, type, formula.renumbered(numbers));
  }
}
