package io.tidemark.replay;

import io.tidemark.result.Grade;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Stamp;
import io.tidemark.views.PairedView;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Subquery;
import io.tidemark.views.pairs.LastSignals;
import io.tidemark.views.pairs.Nearness;
import io.tidemark.views.pairs.PairSide;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Answers the views' subqueries by two more sorts. A thread holds one event and one cell of {@link
 * LastSignals}, however many events are near each other.
 *
 * <pre>
 *  probes    by view, subquery, grade and group, and then by {@link Nearness start}. So an
 *            authorization comes after just the signals that start soon enough for it
 *  answers   by authorization: each subquery and grade for which it has a pair, and then its row
 * </pre>
 */
final class PairRows {
  private static final Grade[] GRADES = Grade.values();
  private static final int SERIAL_BITS = 40;

  /** In place of a subquery's number. It sorts after them all. */
  private static final int ROW = PairedView.MAX_SUBQUERIES;

  private final List<View> views;

  /** By view, those that an authorization takes along. */
  private final List<int[]> columns;

  private final Shuffle probes;
  private final Shuffle answers;
  private final AtomicInteger writers = new AtomicInteger();

  PairRows(List<View> views, ReplayResources resources) {
    this.views = views;
    columns = views.stream().map(PairRows::columnsOf).toList();
    probes = new Shuffle(resources);
    answers = new Shuffle(resources);
  }

  private static int[] columnsOf(View view) {
    BitSet read = view.where().columns(new BitSet());
    view.keys().forEach(key -> key.columns(read));
    view.aggregates().forEach(one -> one.operand().columns(one.filter().columns(read)));
    if (view.isPerEvent()) {
      view.texts().forEach(text -> text.columns(read));
      read.set(ViewCatalog.ID, ViewCatalog.KIND + 1);
    }
    read.clear(ViewCatalog.SUBQUERIES);
    return read.stream().toArray();
  }

  /** Takes one thread's events. */
  final class Writer {
    private record Sides(Nearness nearness, PairSide authorization, PairSide signal) {}

    private final int thread;
    private final List<List<Sides>> sides;
    private final SortKey out = new SortKey();
    private long serial = (long) writers.getAndIncrement() << SERIAL_BITS;

    Writer(int thread) {
      this.thread = thread;
      sides =
          views.stream()
              .map(view -> view.subqueries().stream().map(Writer::sidesOf).toList())
              .toList();
    }

    private static Sides sidesOf(Subquery one) {
      return new Sides(
          new Nearness(one.fromMicros(), one.toMicros()),
          PairSide.ofAuthorizations(one),
          PairSide.ofSignals(one));
    }

    boolean hasSubqueries(int view) {
      return !sides.get(view).isEmpty();
    }

    /** Of any time, and whatever the view's WHERE says. */
    void addSignal(int view, Stamp stamp, @Nullable Object[] row) throws IOException {
      for (int subquery = 0; subquery < sides.get(view).size(); subquery++) {
        PairSide side = sides.get(view).get(subquery).signal();
        if (side.spell(row, Partial.valuesOf(row))) {
          for (Grade grade : GRADES) {
            beginProbe(view, subquery, grade, side)
                .number(Nearness.start(grade, stamp.earliest(), stamp.latest()))
                .flag(false)
                .number(Nearness.end(grade, stamp.earliest(), stamp.latest()));
            endProbe(side);
          }
        }
      }
    }

    void addAuthorization(int view, Stamp stamp, long lastEndMicros, @Nullable Object[] row)
        throws IOException {
      serial++;
      for (int subquery = 0; subquery < sides.get(view).size(); subquery++) {
        Sides both = sides.get(view).get(subquery);
        if (both.authorization().spell(row, Partial.valuesOf(row))) {
          for (Grade grade : GRADES) {
            beginProbe(view, subquery, grade, both.authorization())
                .number(both.nearness().lastStart(grade, stamp.earliest(), stamp.latest()))
                .flag(true)
                .number(both.nearness().firstEnd(grade, stamp.earliest(), stamp.latest()))
                .number(serial);
            endProbe(both.authorization());
          }
        }
      }
      beginAnswer(serial, view, ROW, out)
          .number(stamp.earliest())
          .number(stamp.latest())
          .number(lastEndMicros);
      for (int column : columns.get(view)) {
        ExpressionCodec.writeValue(out.tail().varint(column), row[column]);
      }
      answers.inlet(thread).add(out);
    }

    private SortKey beginProbe(int view, int subquery, Grade grade, PairSide side) {
      Shuffle.beginGroup(out).tail().int8(view).int8(subquery).int8(grade.ordinal());
      out.tail().varint(side.groupLength()).raw(side.bytes(), 0, side.groupLength());
      return Shuffle.endGroup(out);
    }

    private void endProbe(PairSide side) throws IOException {
      out.tail().raw(side.bytes(), side.groupLength(), side.valueLength());
      probes.inlet(thread).add(out);
    }
  }

  /** Comes after all events, and adds their steps. */
  void finish(Workers workers, Shuffle steps) throws IOException {
    if (views.stream().anyMatch(view -> !view.subqueries().isEmpty())) {
      probes.drain(workers, "Pairing", (thread, rows) -> probe(rows, answers.inlet(thread)));
      answers.drain(
          workers,
          "Grading",
          (thread, rows) -> answer(rows, new StepRows.Maker(views, steps.inlet(thread))));
    }
  }

  private static SortKey beginAnswer(long serial, int view, int subquery, SortKey out) {
    Shuffle.endGroup(Shuffle.beginGroup(out).number(serial)).tail().int8(view).int8(subquery);
    return out;
  }

  private static void probe(ExternalSorter.Source sorted, Shuffle.Inlet found) throws IOException {
    var signals = new LastSignals();
    var out = new SortKey();
    byte[] previous = {};
    // Only the last signal's value needs to be told from others, so only it has a number.
    byte[] lastValue = {};
    long lastNumber = 0;
    for (byte[] row; (row = sorted.next()) != null; previous = row) {
      SortKey.Fields fields = Shuffle.fieldsOf(row);
      WireReader in = fields.tail();
      int view = in.int8() & 0xFF;
      int subquery = in.int8();
      int grade = in.int8();
      in.skip(in.natural());
      if (!Shuffle.beginAlike(row, previous, in.position())) {
        signals.reset(1);
      }
      in.skip(Long.BYTES);
      boolean isAuthorization = fields.flag();
      long endMicros = fields.number();
      long serial = isAuthorization ? fields.number() : 0;
      byte[] value = Arrays.copyOfRange(row, in.position(), row.length);
      long number =
          value.length > 0 && Arrays.equals(value, lastValue) ? lastNumber : lastNumber + 1;
      if (!isAuthorization) {
        if (signals.add(0, endMicros, number)) {
          lastValue = value;
          lastNumber = number;
        }
      } else if (signals.reaches(0, endMicros, number)) {
        beginAnswer(serial, view, subquery, out).tail().int8(grade);
        found.add(out);
      }
    }
  }

  private void answer(ExternalSorter.Source sorted, StepRows.Maker steps) throws IOException {
    List<PairedView> paired = views.stream().map(PairedView::new).toList();
    @Nullable Object[] row = ViewCatalog.newRow();
    for (byte[] next; (next = sorted.next()) != null; ) {
      SortKey.Fields fields = Shuffle.fieldsOf(next);
      WireReader in = fields.tail();
      in.skip(Long.BYTES);
      int index = in.int8() & 0xFF;
      PairedView view = paired.get(index);
      int subquery = in.int8();
      if (subquery != ROW) {
        view.found(subquery, GRADES[in.int8()]);
        continue;
      }
      Stamp stamp = new Stamp(fields.number(), fields.number());
      long lastEndMicros = fields.number();
      while (in.remaining() > 0) {
        row[in.natural()] = ExpressionCodec.readValue(in);
      }

      boolean isTaken = view.takes(row);
      if (isTaken && views.get(index).isPerEvent()) {
        steps.addRecord(index, view, stamp, row);
      } else if (isTaken) {
        Partial.Values values = Partial.valuesOf(row);
        steps.add(
            index,
            stamp,
            lastEndMicros,
            row,
            (roles, out) -> view.writeEvent(row, values, roles, out));
      }
      view.clear();
    }
  }
}
