package io.tidemark.views;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What statements have made: the added fields and the views, each in the order of its making. Names
 * match whatever their case. Fields are never removed, so a column keeps its index.
 */
public record ViewCatalog(List<Field> fields, List<View> views) {
  public static final ViewCatalog EMPTY = new ViewCatalog(List.of(), List.of());

  public static final int ID = 0;
  public static final int KEY = 1;
  public static final int KIND = 2;

  /** Null for a signal. */
  public static final int AMOUNT = 3;

  public static final int DEVICE = 4;
  public static final int FIRST_FIELD = 5;

  /** The stamp's midpoint. It is in a row, but not among the {@link #columns}. */
  public static final int EVENT_TIME = FIRST_FIELD + AddedFields.MAX_FIELDS;

  /** Where a row has the answers to a view's subqueries, once {@link PairedView} has taken it. */
  public static final int SUBQUERIES = EVENT_TIME + 1;

  public ViewCatalog {
    fields = List.copyOf(fields);
    views = List.copyOf(views);
  }

  /** It has a place for every column that there can be. */
  public static @Nullable Object[] newRow() {
    return new Object[SUBQUERIES + 1];
  }

  /** The first columns of a row. */
  public List<Field> columns() {
    return Field.columnsWith(fields);
  }

  /** For each view, the types of its key's values. */
  public List<List<Field>> keyFields() {
    return views.stream().map(view -> view.shape().keyFields(fields)).toList();
  }

  public boolean hasColumn(String name) {
    return columns().stream().anyMatch(column -> column.name().equalsIgnoreCase(name));
  }

  public boolean hasView(String name) {
    return views.stream().anyMatch(view -> view.name().equalsIgnoreCase(name));
  }

  public ViewCatalog with(Field field) {
    return new ViewCatalog(Stream.concat(fields.stream(), Stream.of(field)).toList(), views);
  }

  /** A view of the same name is replaced where it stands. */
  public ViewCatalog with(View view) {
    List<View> all = new ArrayList<>(views);
    all.replaceAll(old -> old.name().equalsIgnoreCase(view.name()) ? view : old);
    if (!hasView(view.name())) {
      all.add(view);
    }
    return new ViewCatalog(fields, all);
  }

  public ViewCatalog withoutView(String name) {
    return new ViewCatalog(
        fields, views.stream().filter(view -> !view.name().equalsIgnoreCase(name)).toList());
  }
}
