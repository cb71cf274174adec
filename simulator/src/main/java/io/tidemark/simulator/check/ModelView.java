package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
 */
public record ModelView(
    String name,
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    Filter where,
    List<Column> groups,
    List<Sum> aggregates,
    List<List<Limit>> having) {

  public record Column(String sql, Function<Event, @Nullable Object> value) {}

  public record Filter(String sql, Predicate<Event> holds) {}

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
    String keys = groups.stream().map(Column::sql).collect(Collectors.joining(", "));
    return ("CREATE OR REPLACE VIEW %s AS SELECT %s, %s FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), %s, %s, %s))"
            + " WHERE %s GROUP BY %s, window_start, window_end%s")
        .formatted(
            name,
            keys,
            IntStream.range(0, aggregates.size())
                .mapToObj(i -> aggregates.get(i).sql() + " AS a" + i)
                .collect(Collectors.joining(", ")),
            interval(stepMicros),
            interval(sizeMicros),
            interval(offsetMicros),
            where.sql(),
            keys,
            having.isEmpty()
                ? ""
                : having.stream()
                    .map(all -> all.stream().map(Limit::sql).collect(Collectors.joining(" AND ")))
                    .collect(Collectors.joining(" OR ", " HAVING ", "")));
  }

  private static String interval(long micros) {
    return "INTERVAL '%d.%03d' SECOND"
        .formatted(micros / Micros.SECOND, micros % Micros.SECOND / Micros.MILLI);
  }

  public ModelView with(List<List<Limit>> otherHaving) {
    return new ModelView(
        name, stepMicros, sizeMicros, offsetMicros, where, groups, aggregates, otherHaving);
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

  /** The final, from all of the key's events. */
  ViewResult result(List<Object> key, List<Event> events, long end) {
    long start = startOf(end);
    List<Event> touching =
        events.stream()
            .filter(
                event ->
                    event.savedStamp().earliest() < end && event.savedStamp().latest() >= start)
            .toList();
    Function<Sum, ModelAggregate> inWindow = one -> new ModelAggregate(one, touching, start, end);
    AlertGrade grade =
        having.stream()
            .map(
                all ->
                    all.stream()
                        .map(one -> inWindow.apply(one.of()).grade(one))
                        .min(Comparator.naturalOrder())
                        .orElseThrow())
            .max(Comparator.naturalOrder())
            .orElse(AlertGrade.NONE);
    List<Bounds> values = aggregates.stream().map(inWindow).map(ModelAggregate::bounds).toList();
    return new ViewResult(
        ViewKey.of(key),
        end,
        Status.FINAL,
        grade,
        values,
        new ViewResult.Origin(1, valueNames(), false));
  }

  List<String> valueNames() {
    return IntStream.range(0, aggregates.size()).mapToObj(i -> "a" + i).toList();
  }
}
