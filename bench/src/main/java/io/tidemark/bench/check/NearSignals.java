package io.tidemark.bench.check;

import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Subquery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One merchant's signals, as one subquery takes them. It tries their pairs one by one. */
final class NearSignals {
  private record Signal(CountedEvent event, List<@Nullable Object> values) {}

  private final Subquery subquery;

  /** By the values that a pair shares, and then by {@code earliest}. */
  private final Map<List<@Nullable Object>, NavigableMap<Long, List<Signal>>> groups =
      new HashMap<>();

  private long widestMicros;

  NearSignals(
      Subquery subquery,
      List<CountedEvent> events,
      Function<CountedEvent, @Nullable Object[]> rows) {
    this.subquery = subquery;
    events.stream().filter(CountedEvent::isSignal).forEach(one -> add(one, rows.apply(one)));
  }

  Subquery subquery() {
    return subquery;
  }

  private void add(CountedEvent event, @Nullable Object[] row) {
    List<@Nullable Object> values = valuesOf(subquery.ofSignal(), row);
    if (subquery.filter().accepts(row) && !values.contains(null)) {
      widestMicros = Math.max(widestMicros, event.latest() - event.earliest());
      groups
          .computeIfAbsent(values.subList(0, subquery.equalities()), first -> new TreeMap<>())
          .computeIfAbsent(event.earliest(), first -> new ArrayList<>(1))
          .add(new Signal(event, values));
    }
  }

  /** What the subquery may be for an authorization. What the midpoints give comes first. */
  List<Boolean> answers(CountedEvent event, @Nullable Object[] row) {
    List<@Nullable Object> values = valuesOf(subquery.ofAuthorization(), row);
    var group = values.contains(null) ? null : groups.get(values.subList(0, subquery.equalities()));
    if (group == null) {
      return List.of(false);
    }
    long from = subquery.fromMicros();
    long to = subquery.toMicros();
    boolean isLikely = false;
    boolean isPossible = false;
    Collection<List<Signal>> near =
        group
            .subMap(event.earliest() + from - widestMicros, true, event.latest() + to, true)
            .values();
    for (List<Signal> some : near) {
      for (Signal signal : some) {
        long least = signal.event().earliest() - event.latest();
        long most = signal.event().latest() - event.earliest();
        long middle = signal.event().midpointMicros() - event.midpointMicros();
        if (subquery.hasDifference() && Objects.equals(signal.values(), values)) {
          continue;
        } else if (least >= from && most <= to) {
          return List.of(true);
        }
        isLikely |= middle >= from && middle <= to;
        isPossible |= least <= to && most >= from;
      }
    }
    return isPossible ? List.of(isLikely, !isLikely) : List.of(false);
  }

  private static List<@Nullable Object> valuesOf(List<Expression> parts, @Nullable Object[] row) {
    List<@Nullable Object> values = new ArrayList<>(parts.size());
    parts.forEach(part -> values.add(part.of(row)));
    return values;
  }
}
