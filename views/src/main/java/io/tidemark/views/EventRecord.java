package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Interval;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event of a view that gives a result for each, as it is sent, stored and sorted. Its partial
 * is what it adds to a frame. The stamp comes last, so that it is found without reading the rest.
 *
 * <pre>
 * partial  (own value  [its interval])*  text*  id  key  kind  earliest:int64  latest:int64
 * </pre>
 */
public final class EventRecord {
  /** As {@link ViewKey#readValue} reads it. */
  private static final int ABSENT = 0;

  private static final int STAMP_BYTES = 2 * Long.BYTES;
  private static final int[] IDENTITY = {ViewCatalog.ID, ViewCatalog.KEY, ViewCatalog.KIND};
  private static final Partial.Terms IGNORED =
      (aggregate, roles, weight, value, offset, length) -> {};

  private final byte[] bytes;
  private final int offset;
  private final int length;

  /** The bytes must not change while it is used. */
  public EventRecord(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  /**
   * Writes that of a row which the view takes.
   *
   * @param paired null unless the view has subqueries. It has just taken the row
   */
  public static void write(
      View view,
      @Nullable PairedView paired,
      Stamp stamp,
      @Nullable Object[] row,
      Partial.Values values,
      WireWriter out) {
    if (paired == null) {
      Partial.writeEvent(view, row, values, Hop.ALL_ROLES, out);
    } else {
      paired.writeEvent(row, values, Hop.ALL_ROLES, out);
    }
    for (Aggregate one : view.aggregates()) {
      if (one.isOwn()) {
        Object value = paired == null ? one.operand().of(row) : paired.value(one.operand(), row);
        ExpressionCodec.writeValue(out, value);
        writeInterval(value, paired == null ? null : paired.interval(one.operand(), row), out);
      }
    }
    for (Expression text : view.texts()) {
      if (!Partial.writeValue(text, row, values, out)) {
        out.int8(ABSENT);
      }
    }
    for (int column : IDENTITY) {
      values.write(column, out);
    }
    out.int64(stamp.earliest()).int64(stamp.latest());
  }

  private static void writeInterval(
      @Nullable Object value, @Nullable Interval all, WireWriter out) {
    if (all == null || all.equals(Interval.exactly(value))) {
      out.bool(false);
    } else {
      ExpressionCodec.writeValue(out.bool(true), all.low());
      ExpressionCodec.writeValue(out, all.high());
      out.bool(all.mayBeNull());
    }
  }

  public long earliest() {
    return LittleEndian.getLong(bytes, offset + length - STAMP_BYTES);
  }

  public long latest() {
    return LittleEndian.getLong(bytes, offset + length - Long.BYTES);
  }

  public long midpoint() {
    return Stamp.midpoint(earliest(), latest());
  }

  public int sizeBytes() {
    return length;
  }

  /** One that holds on to no other bytes. */
  public EventRecord copy() {
    return new EventRecord(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
  }

  void forEachTerm(Partial.Terms sink) {
    Partial.read(new WireReader(bytes, offset, length), sink);
  }

  /** Throws {@link MalformedException} unless that view can have it. */
  public void check(View view) {
    WireReader in = new WireReader(bytes, offset, length);
    Partial.check(in, view);
    for (Aggregate one : view.aggregates()) {
      if (one.isOwn()) {
        readOwn(in);
      }
    }
    for (int text = 0; text < view.texts().size(); text++) {
      ViewKey.skipValue(in);
    }
    boolean isNamed = true;
    for (int part = 0; part < IDENTITY.length; part++) {
      isNamed &= ViewKey.skipText(in);
    }
    if (!isNamed || in.remaining() != STAMP_BYTES || earliest() > latest()) {
      throw new MalformedException("A view's record does not name an event.");
    }
  }

  private record Own(@Nullable Object value, Interval interval) {}

  private static Own readOwn(WireReader in) {
    Object value = ExpressionCodec.readValue(in);
    return new Own(
        value,
        in.bool()
            ? new Interval(
                true, ExpressionCodec.readValue(in), ExpressionCodec.readValue(in), in.bool())
            : Interval.exactly(value));
  }

  /** {@code frame} is null where that is not known, or the view has none. */
  public Judged in(View view, @Nullable ViewTotals frame) {
    return new Judged(view, frame);
  }

  /** The event's own values, beside the aggregates of its frame. */
  public final class Judged implements AlertRule.Totals, Measures {
    private final View view;
    private final @Nullable ViewTotals frame;

    /** By aggregate. Those of the frame are null. */
    private final @Nullable Own[] own;

    private final int textsStart;

    private Judged(View view, @Nullable ViewTotals frame) {
      this.view = view;
      this.frame = frame;
      own = new Own[view.aggregates().size()];
      WireReader in = new WireReader(bytes, offset, length);
      Partial.read(in, IGNORED);
      for (int i = 0; i < own.length; i++) {
        own[i] = view.aggregates().get(i).isOwn() ? readOwn(in) : null;
      }
      textsStart = in.position();
    }

    @Override
    public @Nullable Object value(int aggregate) {
      Own one = own[aggregate];
      return one != null ? one.value() : requireNonNull(frame).value(aggregate);
    }

    @Override
    public Interval interval(int aggregate) {
      Own one = own[aggregate];
      return one != null ? one.interval() : requireNonNull(frame).interval(aggregate);
    }

    /** An unknown frame may have any totals. */
    @Override
    public int compare(int aggregate, Measure measure, long limit) {
      return frame != null
          ? frame.compare(aggregate, measure, limit)
          : measure == Measure.LOW ? -1 : 1;
    }

    @Override
    public boolean meets(AlertRule.Computed rule, Measure forAbove) {
      for (int aggregate : rule.comparison().aggregates()) {
        if (frame == null && own[aggregate] == null) {
          return forAbove == Measure.HIGH;
        }
      }
      return rule.isMet(this, forAbove);
    }

    /** Its final, with the grade that some rule has given it. */
    public ViewResult result(AlertGrade grade, ViewResult.Origin origin) {
      long endMicros = view.hop().stepOf(latest()) + view.hop().stepMicros();
      return new ViewResult(event(), endMicros, Status.FINAL, grade, view.values(this), origin);
    }

    private JudgedEvent event() {
      WireReader in = new WireReader(bytes, textsStart, offset + length - textsStart);
      Map<String, @Nullable String> texts = new LinkedHashMap<>();
      for (String name : requireNonNull(view.perEvent()).shape().textNames()) {
        texts.put(name, Objects.toString(ViewKey.readValue(in), null));
      }
      return new JudgedEvent(name(in), name(in), name(in), new Stamp(earliest(), latest()), texts);
    }

    private static String name(WireReader in) {
      return (String) requireNonNull(ViewKey.readValue(in));
    }
  }
}
