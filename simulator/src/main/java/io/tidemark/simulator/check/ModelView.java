package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  /** A count if it has no column. */
  public record Sum(@Nullable Column column, boolean isDistinct, @Nullable Filter filter) {
    String sql() {
      String call =
          column == null
              ? "COUNT(*)"
              : (isDistinct ? "COUNT(DISTINCT " : "SUM(") + column.sql() + ")";
      return filter == null ? call : call + " FILTER (WHERE " + filter.sql() + ")";
    }

    /** Value, low and high, of events that all touch the window. */
    private long[] of(List<Event> touching, long start, long end) {
      long[] sums = new long[3];
      List<Set<Object>> seen = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>());
      for (Event event : touching) {
        Object value = column == null ? Long.valueOf(1) : column.value().apply(event);
        if (value == null || (filter != null && !filter.holds().test(event))) {
          continue;
        }
        Stamp stamp = event.savedStamp();
        boolean isInside = stamp.earliest() >= start && stamp.latest() < end;
        boolean lowers = !isDistinct && (Long) value < 0;
        boolean[] counts = {
          stamp.midpoint() >= start && stamp.midpoint() < end,
          isInside || lowers,
          isInside || !lowers
        };
        for (int i = 0; i < 3; i++) {
          if (counts[i] && (!isDistinct || seen.get(i).add(value))) {
            sums[i] += isDistinct ? 1 : (Long) value;
          }
        }
      }
      return sums;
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
    AlertGrade grade =
        holds(touching, end, 1, 2)
            ? AlertGrade.CERTAIN
            : holds(touching, end, 0, 0)
                ? AlertGrade.LIKELY
                : holds(touching, end, 2, 1) ? AlertGrade.POSSIBLE : AlertGrade.NONE;
    List<Bounds> values =
        aggregates.stream()
            .map(one -> one.of(touching, start, end))
            .map(
                of ->
                    new Bounds(
                        BigInteger.valueOf(of[0]),
                        BigInteger.valueOf(of[1]),
                        BigInteger.valueOf(of[2])))
            .toList();
    return new ViewResult(ViewKey.of(key), end, Status.FINAL, grade, values);
  }

  private boolean holds(List<Event> touching, long end, int forAbove, int forBelow) {
    Predicate<Limit> isMet =
        one -> {
          long[] measures = one.of().of(touching, startOf(end), end);
          return one.isAbove()
              ? measures[forAbove] > one.limit()
              : measures[forBelow] <= one.limit();
        };
    return having.stream().anyMatch(all -> all.stream().allMatch(isMet));
  }
}
