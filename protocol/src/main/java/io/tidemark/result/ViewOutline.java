package io.tidemark.result;

import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.ValueType;
import io.tidemark.cluster.ViewShape;
import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that a reader must know of a view on a cluster: how to spell its results, and whom to ask.
 *
 * @param id tells it from an earlier or later view of the same name
 * @param fromMicros it has the windows that end after this
 * @param offsetMicros windows end this long after each multiple of the step. It is below the step
 * @param keyColumns those of GROUP BY or PARTITION BY, in order
 * @param perEvent null for a view of windows
 */
public record ViewOutline(
    String name,
    long id,
    long sinceMicros,
    long fromMicros,
    long stepMicros,
    long sizeMicros,
    long offsetMicros,
    List<Field> keyColumns,
    List<String> valueNames,
    List<ValueType> valueTypes,
    @Nullable EventShape perEvent) {
  /** Every partition sends to each that has keys of the view, so the pairs are limited. */
  private static final int MOST_PAIRS = 1 << 16;

  /** Of a view of windows. */
  public ViewOutline(
      String name,
      long id,
      long sinceMicros,
      long fromMicros,
      long stepMicros,
      long sizeMicros,
      long offsetMicros,
      List<Field> keyColumns,
      List<String> valueNames,
      List<ValueType> valueTypes) {
    this(
        name,
        id,
        sinceMicros,
        fromMicros,
        stepMicros,
        sizeMicros,
        offsetMicros,
        keyColumns,
        valueNames,
        valueTypes,
        null);
  }

  public static ViewOutline of(Schema schema, Schema.SavedView view) {
    ViewShape shape = ViewShape.read(view.newest().view().plan());
    return new ViewOutline(
        view.name(),
        view.id(),
        view.sinceMicros(),
        view.fromMicros(),
        shape.stepMicros(),
        shape.sizeMicros(),
        shape.offsetMicros(),
        shape.keyFields(schema.fields()),
        shape.valueNames(),
        shape.valueTypes(),
        shape.perEvent());
  }

  /** Of the view that has this name, in any case. */
  public static Optional<ViewOutline> find(Schema schema, String name) {
    return schema.views().stream()
        .filter(view -> view.name().equalsIgnoreCase(name))
        .findFirst()
        .map(view -> of(schema, view));
  }

  /** Of the last view that has had this name, even if it has been dropped. */
  public static Optional<ViewOutline> newest(Schema schema, String name) {
    return schema.readable(name).reduce((earlier, later) -> later).map(view -> of(schema, view));
  }

  /** Of the view of that name that has the window with that end, or else of the present one. */
  public static Optional<ViewOutline> find(Schema schema, String name, long endMicros) {
    return ViewWindows.at(schema, name, endMicros).map(ViewWindows::view);
  }

  /** The first end at or after that time of one of its windows or its closing alerts, or never. */
  public long nextEndMicros(long timeMicros, Schema schema) {
    long end = ViewWindows.of(schema, this).nextEndMicros(timeMicros);
    Schema.EndedView ended = schema.ended(id).orElse(null);
    if (ended == null || end != Micros.NEVER) {
      return end;
    }
    return timeMicros <= ended.closingMicros() && schema.clearedBy(ended).isPresent()
        ? ended.closingMicros()
        : Micros.NEVER;
  }

  /** The start of the window with that end. One that was cut short starts where it would have. */
  public long startMicros(long endMicros) {
    return endFrom(endMicros) - sizeMicros;
  }

  /** The start of a result's window. That of a closing alert is empty. */
  public long startMicros(ViewResult result) {
    return result.isClosing() ? result.endMicros() : startMicros(result.endMicros());
  }

  /** The end of the first window that has results. */
  public long firstEndMicros() {
    return endFrom(fromMicros + 1);
  }

  /** The first edge of a step at or after that time. */
  public long endFrom(long timeMicros) {
    return timeMicros + Math.floorMod(offsetMicros - timeMicros, stepMicros);
  }

  /** As {@link ViewResult#named}. */
  public Map<String, Bounds> named(ViewResult result) {
    return result.named();
  }

  /**
   * Whether a result's window or frame starts before the view did, and so lacks the events until
   * then.
   */
  public boolean isPartial(ViewResult result) {
    JudgedEvent event = result.event();
    if (perEvent == null || event == null) {
      return startMicros(result) < sinceMicros;
    }
    return perEvent.hasFrame() && event.stamp().earliest() - perEvent.rangeMicros() < sinceMicros;
  }

  /** Why no key of it can be read, or null. */
  public @Nullable String whyNoKeys() {
    return perEvent == null
        ? null
        : "The view %s gives a result for each event, and has no keys to read. Follow its alerts."
            .formatted(name);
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
