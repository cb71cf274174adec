package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.simulator.check.ModelView.Total;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One aggregate of a {@link ModelView} in one window, from the lists of its operands. */
final class ModelAggregate {
  /** Far more digits than any operand or result has. */
  private static final MathContext FINE = new MathContext(150);

  private static final MathContext SHOWN = new MathContext(15, RoundingMode.HALF_UP);

  private final ModelView.Sum of;
  private final List<Object> filed = new ArrayList<>();
  private final List<Object> sure = new ArrayList<>();
  private final List<Object> doubtful = new ArrayList<>();

  /** The events may all be in the window or the frame. */
  ModelAggregate(
      ModelView.Sum of, List<Event> events, Predicate<Event> isSure, Predicate<Event> isFiled) {
    this.of = of;
    for (Event event : events) {
      Object value = of.column() == null ? Long.valueOf(1) : of.column().value().apply(event);
      if (value != null && (of.filter() == null || of.filter().holds().test(event))) {
        (isSure.test(event) ? sure : doubtful).add(value);
        if (isFiled.test(event)) {
          filed.add(value);
        }
      }
    }
  }

  Bounds bounds() {
    List<BigDecimal> ends = ends();
    return new Bounds(
        shown(over(filed, of.total())),
        shown(ends.stream().min(Comparator.naturalOrder()).orElse(null)),
        shown(ends.stream().max(Comparator.naturalOrder()).orElse(null)));
  }

  /** A deviation is judged by its bounds, and all else by what can really be. */
  AlertGrade grade(ModelView.Limit limit) {
    Predicate<@Nullable BigDecimal> holds =
        x -> x != null && (x.compareTo(BigDecimal.valueOf(limit.limit())) > 0) == limit.isAbove();
    List<@Nullable BigDecimal> outcomes = new ArrayList<>();
    outcomes.add(over(sure, of.total()));
    outcomes.addAll(of.total() == Total.STDDEV_SAMP ? ends() : outcomes(of.total()));
    if (outcomes.stream().allMatch(holds)) {
      return AlertGrade.CERTAIN;
    } else if (holds.test(over(filed, of.total()))) {
      return AlertGrade.LIKELY;
    }
    return outcomes.stream().anyMatch(holds) ? AlertGrade.POSSIBLE : AlertGrade.NONE;
  }

  /** Numbers, of which the least and the greatest are its bounds. */
  private List<BigDecimal> ends() {
    List<Object> all = withSure(doubtful);
    if (over(all, of.total()) == null) {
      return List.of();
    } else if (of.total() == Total.STDDEV_SAMP) {
      return List.of(deviation(sure, all.size() - 1), deviation(all, Math.max(1, sure.size() - 1)));
    } else if (of.total() != Total.SUM && of.total() != Total.AVG) {
      return outcomes(of.total());
    }
    List<BigDecimal> sums =
        Stream.concat(Stream.of(sum(sure)), outcomes(Total.SUM).stream()).toList();
    return of.total() == Total.SUM
        ? sums
        : Stream.of(Math.max(1, sure.size()), all.size())
            .flatMap(count -> sums.stream().map(sum -> sum.divide(BigDecimal.valueOf(count), FINE)))
            .toList();
  }

  /** Its extremes come of taking the lowest few of the doubtful operands, or the highest few. */
  private List<BigDecimal> outcomes(Total total) {
    List<List<Object>> choices = new ArrayList<>(List.of(List.of(), doubtful));
    if (!of.isCount()) {
      doubtful.sort(Comparator.comparing(ModelAggregate::number));
      for (int count = 1; count < doubtful.size(); count++) {
        choices.add(doubtful.subList(0, count));
        choices.add(doubtful.subList(count, doubtful.size()));
      }
    }
    return choices.stream()
        .map(some -> over(withSure(some), total))
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Object> withSure(List<Object> others) {
    return Stream.concat(sure.stream(), others.stream()).toList();
  }

  private @Nullable BigDecimal over(List<Object> operands, Total total) {
    if (of.isCount()) {
      return BigDecimal.valueOf(
          (total == Total.DISTINCT ? new HashSet<>(operands) : operands).size());
    } else if (operands.size() < (total == Total.STDDEV_SAMP ? 2 : 1)) {
      return null;
    }
    Stream<BigDecimal> numbers = operands.stream().map(ModelAggregate::number);
    return switch (total) {
      case AVG -> mean(operands);
      case MIN -> numbers.min(Comparator.naturalOrder()).orElseThrow();
      case MAX -> numbers.max(Comparator.naturalOrder()).orElseThrow();
      case STDDEV_SAMP -> deviation(operands, operands.size() - 1);
      default -> sum(operands);
    };
  }

  private static BigDecimal deviation(List<Object> operands, int divisor) {
    BigDecimal mean = operands.isEmpty() ? BigDecimal.ZERO : mean(operands);
    return operands.stream()
        .map(operand -> number(operand).subtract(mean).pow(2))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .divide(BigDecimal.valueOf(divisor), FINE)
        .sqrt(new MathContext(60))
        .setScale(6, RoundingMode.HALF_UP);
  }

  private static BigDecimal mean(List<Object> operands) {
    return sum(operands).divide(BigDecimal.valueOf(operands.size()), FINE);
  }

  private static BigDecimal sum(List<Object> operands) {
    return operands.stream().map(ModelAggregate::number).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static BigDecimal number(Object operand) {
    return operand instanceof Long small
        ? BigDecimal.valueOf(small)
        : new BigDecimal(operand.toString());
  }

  private @Nullable BigDecimal shown(@Nullable BigDecimal number) {
    return number == null || (of.total() != Total.AVG && of.total() != Total.STDDEV_SAMP)
        ? number
        : number.setScale(6, RoundingMode.HALF_UP).round(SHOWN);
  }
}
