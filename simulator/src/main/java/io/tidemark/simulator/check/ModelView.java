package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view as SQL, beside what that should give, by brute force. It shares no arithmetic with the
 * owners.
 *
 * @param aggregates those that it selects
 * @param having any of these lists, with all of its comparisons. Empty for none
 * @param exists a further part of WHERE
 * @param rangeMicros null for a view of windows. Otherwise it is a {@link ModelEventView}
 */
public record ModelView(
    String name,
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    Filter where,
    List<Column> groups,
    List<Sum> aggregates,
    List<List<Limit>> having,
    @Nullable Exists exists,
    @Nullable Long rangeMicros) {
  public ModelView(
      String name,
      long stepMicros,
      long sizeMicros,
      long offsetMicros,
      Filter where,
      List<Column> groups,
      List<Sum> aggregates,
      List<List<Limit>> having) {
    this(name, stepMicros, sizeMicros, offsetMicros, where, groups, aggregates, having, null, null);
  }

  public record Column(String sql, Function<Event, @Nullable Object> value) {}

  public record Filter(String sql, Predicate<Event> holds) {}

  /**
   * EXISTS, or NOT EXISTS, over the signals of an authorization's key.
   *
   * @param sql further conditions on {@code a} and {@code s}, which {@code matches} judges
   */
  public record Exists(
      boolean isNegated,
      long fromMicros,
      long toMicros,
      String sql,
      BiPredicate<Event, Event> matches) {
    String condition() {
      return (" AND a.kind = 'authorization' AND %sEXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = a.key AND %s"
              + " AND s.event_time BETWEEN a.event_time + %s AND a.event_time + %s)")
          .formatted(isNegated ? "NOT " : "", sql, interval(fromMicros), interval(toMicros));
    }

    /** How surely an event passes, given all that count. */
    AlertGrade grade(Event a, List<Event> ofKey) {
      if (a.kind() == Kind.SIGNAL) {
        return AlertGrade.NONE;
      }
      int best = 0;
      for (Event s : ofKey) {
        long least = s.savedStamp().earliest() - a.savedStamp().latest();
        long most = s.savedStamp().latest() - a.savedStamp().earliest();
        long middle = s.savedStamp().midpoint() - a.savedStamp().midpoint();
        if (s.kind() == Kind.SIGNAL
            && least <= toMicros
            && most >= fromMicros
            && matches.test(a, s)) {
          boolean isCertain = least >= fromMicros && most <= toMicros;
          best = Math.max(best, isCertain ? 3 : middle >= fromMicros && middle <= toMicros ? 2 : 1);
        }
      }
      return List.of(AlertGrade.NONE, AlertGrade.POSSIBLE, AlertGrade.LIKELY, AlertGrade.CERTAIN)
          .get(isNegated ? 3 - best : best);
    }
  }

  public enum Total {
    SUM,
    DISTINCT,
    AVG,
    MIN,
    MAX,
    STDDEV_SAMP
  }

  /** A count if it has no column. */
  public record Sum(@Nullable Column column, Total total, @Nullable Filter filter) {
    public Sum(@Nullable Column column, boolean isDistinct, @Nullable Filter filter) {
      this(column, isDistinct ? Total.DISTINCT : Total.SUM, filter);
    }

    public boolean isCount() {
      return column == null || total == Total.DISTINCT;
    }

    String sql() {
      String call =
          column == null
              ? "COUNT(*)"
              : (total == Total.DISTINCT ? "COUNT(DISTINCT " : total + "(") + column.sql() + ")";
      return filter == null ? call : call + " FILTER (WHERE " + filter.sql() + ")";
    }
  }

  public record Limit(Sum of, boolean isAbove, long limit) {
    String sql() {
      return of.sql() + (isAbove ? " > " : " <= ") + limit;
    }
  }

  public String sql() {
    if (rangeMicros != null) {
      return new ModelEventView(this, rangeMicros).sql();
    }
    String keys = groups.stream().map(Column::sql).collect(Collectors.joining(", "));
    return ("CREATE OR REPLACE VIEW %s AS SELECT %s, %s FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), %s, %s, %s))"
            + "%s WHERE %s GROUP BY %s, window_start, window_end%s")
        .formatted(
            name,
            keys,
            IntStream.range(0, aggregates.size())
                .mapToObj(i -> aggregates.get(i).sql() + " AS a" + i)
                .collect(Collectors.joining(", ")),
            interval(stepMicros),
            interval(sizeMicros),
            interval(offsetMicros),
            exists == null ? "" : " AS a",
            where.sql() + (exists == null ? "" : exists.condition()),
            keys,
            having.isEmpty()
                ? ""
                : having.stream()
                    .map(all -> all.stream().map(Limit::sql).collect(Collectors.joining(" AND ")))
                    .collect(Collectors.joining(" OR ", " HAVING ", "")));
  }

  static String interval(long micros) {
    return "INTERVAL '%s' SECOND".formatted(BigDecimal.valueOf(micros, 6).toPlainString());
  }

  public ModelView with(List<List<Limit>> otherHaving) {
    return new ModelView(
        name,
        stepMicros,
        sizeMicros,
        offsetMicros,
        where,
        groups,
        aggregates,
        otherHaving,
        exists,
        rangeMicros);
  }

  public ModelView with(Exists subquery) {
    return new ModelView(
        name,
        stepMicros,
        sizeMicros,
        offsetMicros,
        where,
        groups,
        aggregates,
        having,
        subquery,
        rangeMicros);
  }

  /** Empty if the event is not one of the view's. */
  public Optional<List<Object>> keyOf(Event event) {
    List<Object> key =
        groups.stream().flatMap(column -> Stream.ofNullable(column.value().apply(event))).toList();
    return key.size() == groups.size() && where.holds().test(event)
        ? Optional.of(key)
        : Optional.empty();
  }

  /** A window that was cut short starts where it would have. */
  long startOf(long end) {
    return endFrom(end) - sizeMicros;
  }

  /** The first edge of a step at or after that time. */
  long endFrom(long time) {
    return time + Math.floorMod(offsetMicros - time, stepMicros);
  }

  /** The final of a view without a subquery. */
  ViewResult result(List<Object> key, List<Event> events, long end) {
    return result(key, events, any -> AlertGrade.CERTAIN, end);
  }

  /** The final, from all of the key's events, and how surely each passes the subquery. */
  ViewResult result(
      List<Object> key, List<Event> events, Function<Event, AlertGrade> passes, long end) {
    long start = startOf(end);
    List<Event> touching =
        events.stream()
            .filter(
                event ->
                    event.savedStamp().earliest() < end && event.savedStamp().latest() >= start)
            .toList();
    Function<Sum, ModelAggregate> inWindow =
        one ->
            new ModelAggregate(
                one,
                touching,
                event ->
                    passes.apply(event) == AlertGrade.CERTAIN
                        && event.savedStamp().earliest() >= start
                        && event.savedStamp().latest() < end,
                event ->
                    passes.apply(event) != AlertGrade.POSSIBLE
                        && event.savedStamp().midpoint() >= start
                        && event.savedStamp().midpoint() < end);
    AlertGrade grade = grade(inWindow).orElse(AlertGrade.NONE);
    List<Bounds> values = aggregates.stream().map(inWindow).map(ModelAggregate::bounds).toList();
    return new ViewResult(
        ViewKey.of(key),
        end,
        Status.FINAL,
        grade,
        values,
        new ViewResult.Origin(1, valueNames(), false));
  }

  /** Empty without HAVING. */
  Optional<AlertGrade> grade(Function<Sum, ModelAggregate> totals) {
    return having.stream()
        .map(
            all ->
                all.stream()
                    .map(one -> totals.apply(one.of()).grade(one))
                    .min(Comparator.naturalOrder())
                    .orElseThrow())
        .max(Comparator.naturalOrder());
  }

  List<String> valueNames() {
    return IntStream.range(0, aggregates.size()).mapToObj(i -> "a" + i).toList();
  }
}
