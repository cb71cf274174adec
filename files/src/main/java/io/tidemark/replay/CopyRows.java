package io.tidemark.replay;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Kind;
import io.tidemark.input.InputRow;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Stamp;
import io.tidemark.views.ViewCatalog;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Copies of events as rows that sort in the contract's order, and its rule for which ones count.
 */
final class CopyRows {
  interface Counted {
    /** The row has only the columns that some view uses, and is used again afterwards. */
    void accept(Stamp stamp, @Nullable Object[] row) throws IOException;
  }

  private final Settings settings;
  private final List<Field> columns;
  private final boolean[] used;
  private final LongAdder repeats = new LongAdder();
  private long conflicts;
  private @Nullable String leastConflictingId;

  CopyRows(ViewCatalog catalog, Settings settings) {
    this.settings = settings;
    columns = catalog.columns();
    used = new boolean[columns.size()];
    catalog.views().forEach(view -> view.usedColumns().forEach(column -> used[column] = true));
  }

  static SortKey encode(InputRow.Sound copy, SortKey out) {
    Event event = copy.event();
    Shuffle.beginGroup(out).text(event.id()).text(event.key()).flag(event.kind() == Kind.SIGNAL);
    Shuffle.endGroup(out).number(event.savedStamp().earliest()).number(event.savedStamp().latest());
    out.number(event.amount()).text(Objects.requireNonNullElse(event.device(), ""));
    for (Object value : event.fields()) {
      out.flag(value != null);
      if (value != null) {
        writeValue(value, out);
      }
    }
    return out;
  }

  static void writeValue(Object value, SortKey out) {
    if (value instanceof String text) {
      out.text(text);
    } else {
      out.number((Long) value);
    }
  }

  static Object readValue(Field column, SortKey.Fields in) {
    return column.type() == Field.Type.STRING ? in.text() : (Object) in.number();
  }

  /** Passes on each copy that does not follow another of its event by at most two horizons. */
  void countOnce(ExternalSorter.Source sorted, Counted counted) throws IOException {
    @Nullable Object[] row = ViewCatalog.newRow();
    byte[] counting = {};
    long lastEarliest = 0;
    for (byte[] copy; (copy = sorted.next()) != null; ) {
      SortKey.Fields in = Shuffle.fieldsOf(copy);
      row[ViewCatalog.ID] = read(ViewCatalog.ID, in);
      row[ViewCatalog.KEY] = read(ViewCatalog.KEY, in);
      boolean isSignal = in.flag();
      boolean sameEvent = Shuffle.beginAlike(copy, counting, in.tail().position());
      Stamp stamp = new Stamp(in.number(), in.number());
      if (sameEvent && stamp.earliest() - lastEarliest <= 2 * settings.horizonMicros()) {
        repeats.increment();
        int content = in.tail().position();
        if (!Arrays.equals(copy, content, copy.length, counting, content, counting.length)) {
          noteConflict(Shuffle.fieldsOf(copy).text());
        }
      } else {
        counting = copy;
        readContent(in, isSignal, row);
        row[ViewCatalog.EVENT_TIME] = stamp.midpoint();
        counted.accept(stamp, row);
      }
      lastEarliest = stamp.earliest();
    }
  }

  synchronized ReplayReport.Repeats repeats() {
    return new ReplayReport.Repeats(repeats.sum(), conflicts, leastConflictingId);
  }

  private synchronized void noteConflict(String id) {
    conflicts++;
    if (leastConflictingId == null || id.compareTo(leastConflictingId) < 0) {
      leastConflictingId = id;
    }
  }

  private void readContent(SortKey.Fields in, boolean isSignal, @Nullable Object[] row) {
    long amount = in.number();
    Object device = read(ViewCatalog.DEVICE, in);
    row[ViewCatalog.KIND] = isSignal ? settings.signalKind() : settings.authorizationKind();
    row[ViewCatalog.AMOUNT] = isSignal ? null : amount;
    row[ViewCatalog.DEVICE] = "".equals(device) ? null : device;
    for (int column = ViewCatalog.FIRST_FIELD; column < columns.size(); column++) {
      row[column] = in.tail().remaining() > 0 && in.flag() ? read(column, in) : null;
    }
  }

  private @Nullable Object read(int column, SortKey.Fields in) {
    if (!used[column] && columns.get(column).type() == Field.Type.STRING) {
      in.skipText();
      return null;
    }
    return readValue(columns.get(column), in);
  }
}
