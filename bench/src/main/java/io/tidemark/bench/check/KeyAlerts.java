package io.tidemark.bench.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.Aggregate;
import io.tidemark.views.AlertRule;
import io.tidemark.views.Measure;
import io.tidemark.views.Measures;
import io.tidemark.views.View;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Interval;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out one key's alerts from its events, by the contract's words. It shares a view's
 * expressions with the owners, and nothing of how they add up a window.
 */
final class KeyAlerts implements Measures {
  /**
   * One of the key's events.
   *
   * @param cases for each choice of its subqueries' answers, what it gives to each aggregate, or
   *     null for nothing. That of the midpoints comes first
   * @param event null in a view of windows
   */
  record Row(
      long earliest, long latest, List<List<@Nullable Object>> cases, @Nullable JudgedEvent event) {
    long midpoint() {
      return Math.floorDiv(earliest + latest, 2);
    }
  }

  /** One measure of one aggregate. */
  private static final class Tally {
    final Map<Object, Integer> distinct = new HashMap<>();
    long sum;

    long result() {
      return sum + distinct.size();
    }
  }

  private final View view;
  private final ViewResult.Origin origin;
  private final long stepMicros;
  private final long sizeMicros;
  private final Map<Measure, List<Tally>> tallies = new EnumMap<>(Measure.class);

  /** In a view of single events, the one that it judges. */
  private @Nullable Row subject;

  private KeyAlerts(View view, int version) {
    origin = new ViewResult.Origin(version, view.valueNames(), false);
    this.view = view;
    stepMicros = view.hop().stepMicros();
    sizeMicros = view.hop().sizeMicros();
    for (Measure measure : Measure.values()) {
      tallies.put(measure, view.aggregates().stream().map(each -> new Tally()).toList());
    }
  }

  /** The view takes all of those rows. */
  static List<ViewResult> of(
      View view, int version, long sinceMicros, ViewKey key, List<Row> rows) {
    return view.isPerEvent()
        ? rows.stream()
            .map(row -> new KeyAlerts(view, version).judge(row, rows))
            .filter(result -> result.grade() != AlertGrade.NONE)
            .toList()
        : new KeyAlerts(view, version).alerts(sinceMicros, key, rows);
  }

  private ViewResult judge(Row own, List<Row> rows) {
    subject = own;
    long range = requireNonNull(view.perEvent()).shape().rangeMicros();
    for (Row row : view.hasFrame() ? rows : List.<Row>of()) {
      if (row.earliest <= own.latest && row.latest >= own.earliest - range) {
        boolean isSure =
            row.equals(own) || (row.latest <= own.earliest && row.earliest >= own.latest - range);
        count(
            row,
            row.midpoint() <= own.midpoint() && row.midpoint() >= own.midpoint() - range,
            isSure,
            1);
      }
    }
    long end = view.hop().stepOf(own.latest) + stepMicros;
    return new ViewResult(
        requireNonNull(own.event), end, Status.FINAL, grade(), view.values(this), origin);
  }

  private List<ViewResult> alerts(long sinceMicros, ViewKey key, List<Row> rows) {
    List<ViewResult> alerts = new ArrayList<>();
    AlertGrade before = AlertGrade.NONE;
    for (var changing : byChangingEnd(sinceMicros, rows).entrySet()) {
      long end = changing.getKey();
      for (Row row : changing.getValue()) {
        count(row, end, 1);
        if (end - stepMicros > sinceMicros) {
          count(row, end - stepMicros, -1);
        }
      }
      AlertGrade grade = grade();
      if (grade != before) {
        alerts.add(new ViewResult(key, end, Status.FINAL, grade, view.values(this), origin));
      }
      before = grade;
    }
    return alerts;
  }

  /** Each row is under the ends of the windows in which it may count otherwise than before. */
  private NavigableMap<Long, List<Row>> byChangingEnd(long sinceMicros, List<Row> rows) {
    NavigableMap<Long, List<Row>> byEnd = new TreeMap<>();
    for (Row row : rows) {
      LongStream.of(row.earliest, row.midpoint(), row.latest)
          .flatMap(time -> LongStream.of(time, time + sizeMicros))
          .map(time -> view.hop().stepOf(Math.max(time, sinceMicros)) + stepMicros)
          .distinct()
          .forEach(end -> byEnd.computeIfAbsent(end, first -> new ArrayList<>()).add(row));
    }
    return byEnd;
  }

  /** Adds or takes away what the row gives to the window that ends then. */
  private void count(Row row, long end, int sign) {
    long start = end - sizeMicros;
    boolean touches = row.latest >= start && row.earliest < end;
    boolean isFiled = row.midpoint() >= start && row.midpoint() < end;
    boolean isInside = row.earliest >= start && row.latest < end;
    if (touches) {
      count(row, isFiled, isInside, sign);
    }
  }

  private void count(Row row, boolean isFiled, boolean isInside, int sign) {
    for (int aggregate = 0; aggregate < view.aggregates().size(); aggregate++) {
      if (view.aggregates().get(aggregate).isOwn()) {
        continue;
      }
      long least = isInside ? Long.MAX_VALUE : 0;
      long most = isInside ? Long.MIN_VALUE : 0;
      Object given = null;
      for (List<@Nullable Object> operands : row.cases) {
        Object operand = operands.get(aggregate);
        long weight = operand == null ? 0 : isSum(aggregate) ? (Long) operand : 1;
        least = Math.min(least, weight);
        most = Math.max(most, weight);
        given = operand == null ? given : operand;
      }
      Object filed = row.cases.get(0).get(aggregate);
      if (filed != null && isFiled) {
        add(Measure.VALUE, aggregate, filed, sign);
      }
      if (isSum(aggregate)) {
        add(Measure.LOW, aggregate, least, sign);
        add(Measure.HIGH, aggregate, most, sign);
      } else if (given != null) {
        add(Measure.LOW, aggregate, given, least > 0 ? sign : 0);
        add(Measure.HIGH, aggregate, given, sign);
      }
    }
  }

  private void add(Measure measure, int aggregate, Object operand, int times) {
    Tally tally = tally(measure, aggregate);
    if (isSum(aggregate)) {
      tally.sum = Math.addExact(tally.sum, times * (Long) operand);
    } else if (tally.distinct.merge(operand, times, Integer::sum) == 0) {
      tally.distinct.remove(operand);
    }
  }

  private boolean isSum(int aggregate) {
    return view.aggregates().get(aggregate).function() == Aggregate.Function.SUM;
  }

  private Tally tally(Measure measure, int aggregate) {
    return requireNonNull(tallies.get(measure)).get(aggregate);
  }

  private AlertGrade grade() {
    if (holds(view.having(), Measure.LOW, Measure.HIGH)) {
      return AlertGrade.CERTAIN;
    } else if (holds(view.having(), Measure.VALUE, Measure.VALUE)) {
      return AlertGrade.LIKELY;
    }
    return holds(view.having(), Measure.HIGH, Measure.LOW) ? AlertGrade.POSSIBLE : AlertGrade.NONE;
  }

  private boolean holds(AlertRule rule, Measure forAbove, Measure forBelow) {
    if (rule instanceof AlertRule.Junction junction) {
      Predicate<AlertRule> isMet = part -> holds(part, forAbove, forBelow);
      Stream<AlertRule> parts = junction.parts().stream();
      return junction.all() ? parts.allMatch(isMet) : parts.anyMatch(isMet);
    }
    if (rule instanceof AlertRule.Computed computed) {
      return computed.isMet(this, forAbove);
    }
    var threshold = (AlertRule.Threshold) rule;
    long above = tally(forAbove, threshold.aggregate()).result();
    long below = tally(forBelow, threshold.aggregate()).result();
    return switch (threshold.comparison()) {
      case GREATER -> above > threshold.limit();
      case GREATER_OR_EQUAL -> above >= threshold.limit();
      case LESS -> below < threshold.limit();
      case LESS_OR_EQUAL -> below <= threshold.limit();
      default -> throw new IllegalStateException("HAVING has " + threshold);
    };
  }

  @Override
  public @Nullable Object value(int aggregate) {
    if (view.aggregates().get(aggregate).isOwn()) {
      return requireNonNull(subject).cases.get(0).get(aggregate);
    }
    return view.aggregates().get(aggregate).isExtreme()
        ? extreme(aggregate, Measure.VALUE, isMax(aggregate))
        : (Object) tally(Measure.VALUE, aggregate).result();
  }

  @Override
  public Interval interval(int aggregate) {
    if (view.aggregates().get(aggregate).isOwn()) {
      return requireNonNull(subject).cases.stream()
          .map(one -> Interval.exactly(one.get(aggregate)))
          .reduce(Interval::union)
          .orElseThrow();
    }
    if (!view.aggregates().get(aggregate).isExtreme()) {
      return Interval.between(
          tally(Measure.LOW, aggregate).result(), tally(Measure.HIGH, aggregate).result());
    }
    Object least = extreme(aggregate, Measure.HIGH, false);
    Object most = extreme(aggregate, Measure.HIGH, true);
    Object sure = extreme(aggregate, Measure.LOW, isMax(aggregate));
    if (least == null || most == null) {
      return Interval.NULL;
    } else if (sure == null) {
      return Interval.between(least, most).orNull(true);
    }
    return isMax(aggregate) ? Interval.between(sure, most) : Interval.between(least, sure);
  }

  private boolean isMax(int aggregate) {
    return view.aggregates().get(aggregate).function() == Aggregate.Function.MAX;
  }

  private @Nullable Object extreme(int aggregate, Measure measure, boolean greatest) {
    Stream<Object> numbers = tally(measure, aggregate).distinct.keySet().stream();
    return (greatest ? numbers.max(Exact::compare) : numbers.min(Exact::compare)).orElse(null);
  }
}
