package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedFields;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Stamp;
import io.tidemark.views.EventRecord;
import io.tidemark.views.MergedView;
import io.tidemark.views.PairedView;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One saved event at a time as a view's row. It makes objects only of what is compared or summed.
 */
final class EventRow implements Partial.Values {
  private final View view;
  private final MergedView merged;
  private final Settings settings;
  private final int[] computed;

  /**
   * By {@link EventColumns#signal}, whether the parts of WHERE hold that are only about the kind.
   */
  private final boolean[] takesKind = new boolean[2];

  private final ViewKey[] kinds = new ViewKey[2];
  private final View.Amounts amounts;
  private final Expression[] otherConditions;

  /** Those of the key that are plain columns. */
  private final int[] keyColumns;

  private final Expression[] keys;
  private final @Nullable Object[] objects;

  /**
   * Where each added field starts, as far as {@link #fieldsFound} of them have been stepped over.
   */
  private final int[] fieldStarts = new int[AddedFields.MAX_FIELDS + 1];

  private int fieldsFound;
  private EventColumns events = new EventColumns();
  private WireReader fields = new WireReader(new byte[0]);
  private int signalInObjects = -1;
  private int row;

  EventRow(ViewPlan plan) {
    view = plan.view;
    merged = plan.merged;
    settings = plan.settings;
    amounts = view.possibleAmounts();
    keys = view.keys().toArray(Expression[]::new);
    keyColumns =
        Stream.of(keys)
            .filter(Expression.Column.class::isInstance)
            .mapToInt(key -> ((Expression.Column) key).index())
            .toArray();
    objects = ViewCatalog.newRow();
    computed =
        IntStream.of(view.computedColumns()).filter(column -> column != ViewCatalog.KIND).toArray();
    otherConditions = view.conditionsBeyondKind().toArray(Expression[]::new);
    for (int signal = 0; signal < takesKind.length; signal++) {
      takesKind[signal] = view.mayTake(kindOf(signal));
      kinds[signal] = ViewKey.of(List.of(kindOf(signal)));
    }
  }

  private String kindOf(int signal) {
    return signal == 0 ? settings.authorizationKind() : settings.signalKind();
  }

  /** Later calls are about this page's events. */
  void turnTo(EventColumns page) {
    events = page;
    fields = new WireReader(page.fields().bytes());
  }

  /** Rules out most events that are not the view's. Kinds and amounts follow no pattern. */
  @SuppressWarnings("ShortCircuitBoolean") // && would be a branch.
  boolean mayTake(int index) {
    long amount = events.amounts()[index];
    return takesKind[events.signal(index)] & amount >= amounts.least() & amount <= amounts.most();
  }

  /** Later calls are about this event, whether or not it is the view's. */
  void select(int index) {
    row = index;
    fieldsFound = 0;
  }

  /** Returns a row that has those columns of the event. */
  @Nullable Object[] decode(int[] columns) {
    for (int column : columns) {
      objects[column] = has(column) ? decode(column) : null;
    }
    return objects;
  }

  long earliest() {
    return events.earliest()[row];
  }

  long latest() {
    return events.latest()[row];
  }

  /** Returns whether an event that it {@link #mayTake} is one of the view's, subqueries aside. */
  boolean moveTo(int index) {
    select(index);
    for (int column : keyColumns) {
      if (!has(column)) {
        return false;
      }
    }
    decode(computed);
    if (events.signal(index) != signalInObjects) {
      signalInObjects = events.signal(index);
      objects[ViewCatalog.KIND] = kindOf(signalInObjects);
    }
    for (Expression condition : otherConditions) {
      if (!condition.accepts(objects)) {
        return false;
      }
    }
    for (Expression key : keys) {
      if (key instanceof Expression.Call && key.of(objects) == null) {
        return false;
      }
    }
    return true;
  }

  void writeKey(WireWriter out) {
    for (Expression key : keys) {
      if (key instanceof Expression.Column column) {
        write(column.index(), out);
      } else {
        ViewKey.writeValue(requireNonNull(key.of(objects)), out);
      }
    }
  }

  void writePartial(int roles, WireWriter out) {
    Partial.writeEvent(view, objects, this, roles, out);
  }

  void writeRecord(@Nullable PairedView paired, WireWriter out) {
    EventRecord.write(view, paired, new Stamp(earliest(), latest()), objects, this, out);
  }

  boolean isTakenBy(PairedView paired) {
    return paired.takes(objects);
  }

  void writePartial(PairedView paired, int roles, WireWriter out) {
    paired.writeEvent(objects, this, roles, out);
  }

  @Override
  public boolean isNeededBy(int aggregate) {
    return merged.needs(aggregate, earliest(), latest());
  }

  @Override
  public boolean has(int column) {
    return switch (column) {
      case ViewCatalog.ID, ViewCatalog.KEY, ViewCatalog.KIND, ViewCatalog.EVENT_TIME -> true;
      case ViewCatalog.AMOUNT -> events.signal(row) == 0;
      case ViewCatalog.DEVICE -> events.devices().length(row) > 0;
      default -> hasField(column - ViewCatalog.FIRST_FIELD);
    };
  }

  /** The event must {@linkplain #has have} the column. */
  @Override
  public void write(int column, WireWriter out) {
    switch (column) {
      case ViewCatalog.KEY -> writeText(events.keys(), out);
      case ViewCatalog.DEVICE -> writeText(events.devices(), out);
      case ViewCatalog.ID -> {
        byte[] id = idText();
        ViewKey.writeText(id, 0, id.length, out);
      }
      case ViewCatalog.KIND -> out.raw(kinds[events.signal(row)].bytes());
      case ViewCatalog.AMOUNT -> ViewKey.writeValue(decode(column), out);
      default -> {
        int start = fieldStarts[column - ViewCatalog.FIRST_FIELD];
        out.raw(
            events.fields().bytes(),
            start,
            fieldStarts[column - ViewCatalog.FIRST_FIELD + 1] - start);
      }
    }
  }

  private void writeText(ByteColumn texts, WireWriter out) {
    ViewKey.writeText(texts.bytes(), texts.start(row), texts.length(row), out);
  }

  private byte[] idText() {
    return IdSpelling.text(events.ids().bytes(), events.ids().start(row), events.ids().length(row));
  }

  private Object decode(int column) {
    return switch (column) {
      case ViewCatalog.ID -> new String(idText(), StandardCharsets.UTF_8);
      case ViewCatalog.KEY -> events.keys().text(row);
      case ViewCatalog.KIND -> kindOf(events.signal(row));
      case ViewCatalog.AMOUNT -> Long.valueOf(events.amounts()[row]);
      case ViewCatalog.DEVICE -> events.devices().text(row);
      case ViewCatalog.EVENT_TIME ->
          Long.valueOf(Stamp.midpoint(events.earliest()[row], events.latest()[row]));
      default ->
          requireNonNull(
              ViewKey.readValue(fields.at(fieldStarts[column - ViewCatalog.FIRST_FIELD])));
    };
  }

  private boolean hasField(int field) {
    if (fieldsFound <= field) {
      fieldStarts[0] = events.fields().start(row);
      WireReader in = fields.at(fieldStarts[fieldsFound]);
      while (fieldsFound <= field && in.position() < events.fields().start(row + 1)) {
        ViewKey.skipValue(in);
        fieldStarts[++fieldsFound] = in.position();
      }
    }
    return field < fieldsFound && events.fields().bytes()[fieldStarts[field]] != 0;
  }
}
