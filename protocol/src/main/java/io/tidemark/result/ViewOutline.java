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
 * @param offsetMicros windows end this long after each multiple of the step. It is below the step
 * @param keyColumns the grouping columns, in order
 */
public record ViewOutline(
    String name,
    long id,
    long sinceMicros,
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    List<Field> keyColumns,
    List<String> valueNames,
    List<ValueType> valueTypes) {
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
   * that no event goes ungraded. If a new view's alerts would have to wait for such a window, all
   * that are open end where it begins. So no view has a window that ends before one of an earlier
   * view.
   */
  public static long lastEndMicros(Schema schema, Schema.ReplacedView replaced) {
    long end = of(schema, replaced.view()).endFrom(replaced.untilMicros());
    long latestEnd = Micros.BEGINNING;
    for (Schema.ReplacedView one : schema.replaced(replaced.view().name())) {
      latestEnd = Math.max(latestEnd, of(schema, one.view()).endFrom(one.untilMicros()));
      if (of(schema, one.successor()).firstEndMicros() < latestEnd) {
        latestEnd = one.untilMicros();
        end = one.view().id() < replaced.view().id() ? end : Math.min(end, latestEnd);
      }
    }
    return end;
  }

  /** The first end of one of its windows at or after that time, or never. */
  public long nextEndMicros(long timeMicros, Schema schema) {
    long from = Math.max(timeMicros, sinceMicros + 1);
    Schema.ReplacedView replaced = schema.replaced(id).orElse(null);
    if (replaced != null && from > endFrom(replaced.untilMicros())) {
      return Micros.NEVER;
    }
    long lastEnd = replaced == null ? Micros.NEVER : lastEndMicros(schema, replaced);
    return from > lastEnd ? Micros.NEVER : Math.min(endFrom(from), lastEnd);
  }

  /** The start of the window with that end. One that was cut short starts where it would have. */
  public long startMicros(long endMicros) {
    return endFrom(endMicros) - sizeMicros;
  }

  /** The end of the first window that has results. */
  public long firstEndMicros() {
    return endFrom(sinceMicros + 1);
  }

  /** The first edge of a step at or after that time. */
  public long endFrom(long timeMicros) {
    return timeMicros + Math.floorMod(offsetMicros - timeMicros, stepMicros);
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
    return startMicros(result.endMicros()) < sinceMicros;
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
