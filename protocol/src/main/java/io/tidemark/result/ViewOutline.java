package io.tidemark.result;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * All that a reader must know of a view on a cluster: how to spell its results, and whom to ask.
 *
 * @param id tells it from an earlier or later view of the same name
 * @param keyColumns the grouping columns, in order
 */
public record ViewOutline(
    String name,
    long id,
    long sinceMicros,
    long stepMicros,
    long sizeMicros,
    List<Field> keyColumns,
    List<String> valueNames) {
  /** Every partition sends to each that has keys of the view, so the pairs are limited. */
  private static final int MOST_PAIRS = 1 << 16;

  public static ViewOutline of(Schema schema, Schema.SavedView view) {
    return ViewShape.read(view.newest().view().plan())
        .outline(view.name(), view.id(), view.sinceMicros(), schema.fields());
  }

  /** Of the view that has this name, in any case. */
  public static Optional<ViewOutline> find(Schema schema, String name) {
    return schema.views().stream()
        .filter(view -> view.name().equalsIgnoreCase(name))
        .findFirst()
        .map(view -> of(schema, view));
  }

  /**
   * The end of a replaced view's last window. That is the one in which its successor begins, so
   * that no event goes ungraded. Only if that would keep a later view's alerts waiting is it the
   * one before.
   */
  public static long lastEndMicros(Schema schema, Schema.ReplacedView replaced) {
    ViewOutline old = of(schema, replaced.view());
    long end = old.endFrom(replaced.untilMicros());
    return end <= firstEndAfter(schema, old) ? end : end - old.stepMicros();
  }

  /** The earliest end of a window of the views that have taken that one's name, or never. */
  public static long firstEndAfter(Schema schema, ViewOutline view) {
    return schema.replaced(view.name()).stream()
        .filter(old -> old.view().id() >= view.id())
        .mapToLong(old -> of(schema, old.successor()).firstEndMicros())
        .min()
        .orElse(Micros.NEVER);
  }

  /** The end of the first window that has results. */
  public long firstEndMicros() {
    return endFrom(sinceMicros + 1);
  }

  /** The first multiple of the step at or after that time. */
  public long endFrom(long timeMicros) {
    return timeMicros + Math.floorMod(-timeMicros, stepMicros);
  }

  /** A result's aggregates, each under its name, in the order of SELECT. */
  public Map<String, Bounds> named(ViewResult result) {
    Map<String, Bounds> named = new LinkedHashMap<>();
    for (int place = 0; place < valueNames.size(); place++) {
      named.put(valueNames.get(place), result.values().get(place));
    }
    return named;
  }

  /** Whether a result's window starts before the view did, and so lacks the events until then. */
  public boolean isPartial(ViewResult result) {
    return result.endMicros() - sizeMicros < sinceMicros;
  }

  /** Whether it groups by {@code key}, so that each of its keys has all events in one partition. */
  public boolean followsEvents() {
    return placeOfEventKey() >= 0;
  }

  private int placeOfEventKey() {
    return keyColumns.indexOf(new Field("key", Field.Type.STRING));
  }

  /** How many of a cluster's partitions have keys of this view. Each has one <em>share</em>. */
  public int shares(int partitions) {
    return followsEvents() ? partitions : Math.min(partitions, MOST_PAIRS / partitions);
  }

  /** The partition of each share. */
  public int[] partitions(int partitions) {
    int shares = shares(partitions);
    return IntStream.range(0, shares).map(share -> share * partitions / shares).toArray();
  }

  /** The key must {@link #fits fit}. */
  public int partitionOf(ViewKey key, int partitions) {
    long hash =
        followsEvents()
            ? KeyHash.hash((String) key.values().get(placeOfEventKey()))
            : KeyHash.hash(key.bytes(), 0, key.bytes().length);
    return KeyHash.partition(hash, shares(partitions)) * partitions / shares(partitions);
  }

  /** Whether the key has a value of the right type for each grouping column. */
  public boolean fits(ViewKey key) {
    return key.values().stream()
        .map(value -> value instanceof Long ? Field.Type.BIGINT : Field.Type.STRING)
        .toList()
        .equals(keyColumns.stream().map(Field::type).toList());
  }
}
