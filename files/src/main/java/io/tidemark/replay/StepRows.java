package io.tidemark.replay;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Field;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Stamp;
import io.tidemark.views.EventRecord;
import io.tidemark.views.Hop;
import io.tidemark.views.PairedView;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Partials as rows that are grouped by view and key, and sort by their step's end. An instance
 * reads them back, a key at a time.
 */
final class StepRows {
  /** In place of a step's end: the key has no more steps. */
  static final long NONE = Long.MAX_VALUE;

  /** Writes the partial of one event. */
  interface Terms {
    void write(int roles, WireWriter out);
  }

  /** Makes one thread's rows. */
  static final class Maker {
    private final List<View> views;
    private final Shuffle.Inlet steps;
    private final SortKey out = new SortKey();

    Maker(List<View> views, Shuffle.Inlet steps) {
      this.views = views;
      this.steps = steps;
    }

    /**
     * Adds an event that this view takes, and that begins before its last end. If that cuts a step
     * short, the rest of the stamp belongs to the next one.
     */
    void add(int index, Stamp stamp, long lastEndMicros, @Nullable Object[] row, Terms terms)
        throws IOException {
      Hop hop = views.get(index).hop();
      long[] times = {stamp.earliest(), stamp.midpoint(), stamp.latest()};
      for (int i = 1; i < times.length; i++) {
        times[i] =
            times[i] < lastEndMicros ? times[i] : hop.stepOf(lastEndMicros - 1) + hop.stepMicros();
      }
      long end = Long.MIN_VALUE;
      for (long time : times) {
        if (time >= end) {
          long start = hop.stepOf(time);
          end = start + hop.stepMicros();
          beginStep(index, end, row);
          terms.write(hop.roles(times[0], times[1], times[2], start, end), out.tail());
          steps.add(out);
        }
      }
    }

    /** Adds an event of a view that judges each. Its row sorts by its {@code earliest}. */
    void addRecord(int index, @Nullable PairedView paired, Stamp stamp, @Nullable Object[] row)
        throws IOException {
      beginStep(index, stamp.earliest(), row);
      EventRecord.write(views.get(index), paired, stamp, row, Partial.valuesOf(row), out.tail());
      steps.add(out);
    }

    private void beginStep(int index, long end, @Nullable Object[] row) {
      View view = views.get(index);
      Shuffle.beginGroup(out).tail().int8(index);
      for (int i = 0; i < view.keys().size(); i++) {
        CopyRows.writeValue(requireNonNull(view.keys().get(i).of(row)), out);
      }
      Shuffle.endGroup(out).number(end);
    }
  }

  private final ExternalSorter.Source sorted;
  private final List<List<Field>> keyFields;
  private byte @Nullable [] next;
  private byte[] firstOfKey = {};
  private int groupLength;
  private SortKey.Fields fields = new SortKey.Fields(firstOfKey);
  private long endMicros = NONE;

  StepRows(ExternalSorter.Source sorted, ViewCatalog catalog) throws IOException {
    this.sorted = sorted;
    keyFields = catalog.keyFields();
    next = sorted.next();
  }

  /** Moves on, once a key's steps have all been taken. Returns whether there is another key. */
  boolean nextKey() {
    if (next == null) {
      return false;
    }
    firstOfKey = next;
    fields = Shuffle.fieldsOf(next);
    for (Field column : keyFields.get(fields.tail().int8())) {
      if (column.type() == Field.Type.STRING) {
        fields.skipText();
      } else {
        fields.number();
      }
    }
    groupLength = fields.tail().position();
    endMicros = fields.number();
    return true;
  }

  int viewIndex() {
    return firstOfKey[Integer.BYTES] & 0xFF;
  }

  /** Appends the view's index, in one byte, and the key's values. */
  void writeViewAndKey(SortKey out) {
    out.tail().raw(firstOfKey, Integer.BYTES, groupLength - Integer.BYTES);
  }

  /** The end of the key's next step, or {@link #NONE}. */
  long endMicros() {
    return endMicros;
  }

  /** Takes the next step, or only some of it if that is already larger than {@code maxBytes}. */
  Partial take(long maxBytes) throws IOException {
    Partial step = new Partial();
    long stepEnd = endMicros;
    do {
      step.merge(fields.tail());
      moveOn();
    } while (endMicros == stepEnd && step.heapBytes() <= maxBytes);
    return step;
  }

  /** Takes the key's next {@link EventRecord}, which is the rest of the reader. */
  WireReader takeRecord() throws IOException {
    WireReader record = fields.tail();
    moveOn();
    return record;
  }

  private void moveOn() throws IOException {
    next = sorted.next();
    endMicros = NONE;
    if (next != null && Shuffle.beginAlike(next, firstOfKey, groupLength)) {
      fields = new SortKey.Fields(next);
      fields.tail().skip(groupLength);
      endMicros = fields.number();
    }
  }
}
