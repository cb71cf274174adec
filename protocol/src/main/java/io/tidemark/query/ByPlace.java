package io.tidemark.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Things of each chain {@code C}, in the order of {@link Query.Chained#place}, and at one place the
 * newest first. A search gives only the nearest few, so that no number of readers makes it slow.
 */
final class ByPlace<C, T> {
  private static final int MOST_FOUND = 32;

  private final Map<C, NavigableMap<Long, Deque<T>>> chains = new HashMap<>();

  void add(C chain, long place, T thing) {
    chains
        .computeIfAbsent(chain, first -> new TreeMap<>())
        .computeIfAbsent(place, first -> new ArrayDeque<>(1))
        .addFirst(thing);
  }

  void remove(C chain, long place, T thing) {
    chains.computeIfPresent(
        chain,
        (same, places) -> {
          places.computeIfPresent(
              place,
              (there, things) ->
                  things.removeLastOccurrence(thing) && things.isEmpty() ? null : things);
          return places.isEmpty() ? null : places;
        });
  }

  List<T> above(C chain, long place) {
    NavigableMap<Long, Deque<T>> places = chains.get(chain);
    return places == null || places.lastKey() <= place
        ? List.of()
        : firstOf(places.tailMap(place, false));
  }

  List<T> downFrom(C chain, long place) {
    NavigableMap<Long, Deque<T>> places = chains.get(chain);
    return places == null ? List.of() : firstOf(places.headMap(place, true).descendingMap());
  }

  /** The first of {@link #downFrom}. */
  @Nullable T floor(C chain, long place) {
    NavigableMap<Long, Deque<T>> places = chains.get(chain);
    Map.Entry<Long, Deque<T>> nearest = places == null ? null : places.floorEntry(place);
    return nearest == null ? null : nearest.getValue().peek();
  }

  private List<T> firstOf(NavigableMap<Long, Deque<T>> places) {
    List<T> first = new ArrayList<>();
    for (Deque<T> things : places.values()) {
      for (T thing : things) {
        first.add(thing);
        if (first.size() == MOST_FOUND) {
          return first;
        }
      }
    }
    return first;
  }
}
