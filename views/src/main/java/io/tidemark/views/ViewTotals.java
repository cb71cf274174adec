package io.tidemark.views;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.views.expr.Exact;
import io.tidemark.views.expr.Interval;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One key's aggregates in a window, with their bounds. Steps enter in order, and each leaves one
 * window's size later, by the table in {@link Hop}. The steps in which a stamp has a role don't
 * tell all: it may have begun in one that has left. So a window can be {@linkplain #include put
 * together} afresh only from partials that have each event in every step that its stamp touches.
 *
 * <p>What raises an aggregate is in {@code low} if it is wholly in the window, and in {@code high}
 * if it touches the window. For a negative addend it is the other way round.
 */
public final class ViewTotals implements AlertRule.Totals, Measures {
  private static final int VALUE = Measure.VALUE.ordinal();
  private static final int LOW = Measure.LOW.ordinal();
  private static final int HIGH = Measure.HIGH.ordinal();
  private static final int OWN_BYTES = 88;
  private static final int AGGREGATE_BYTES = 28;

  private static final @Nullable RankedValues[] NO_EXTREMES = {};

  private final List<Aggregate> aggregates;

  /** Those of MIN and MAX stay 0. */
  private final WideSums sums;

  private final @Nullable DistinctValues[] distinct;

  /** By aggregate, one for each MIN and MAX. It is empty if there are none. */
  private final @Nullable RankedValues[] ranked;

  private boolean takesHalves;

  /** Of an empty window. */
  public ViewTotals(View view) {
    this(view.aggregates());
  }

  /**
   * The same for steps from several owners. After a loss those may differ, so that only one of the
   * steps which a stamp touches has its event. The bounds are then wrong, but it does not fail.
   */
  public static ViewTotals takingHalves(View view) {
    ViewTotals totals = new ViewTotals(view);
    totals.takesHalves = true;
    return totals;
  }

  private ViewTotals(List<Aggregate> aggregates) {
    this.aggregates = aggregates;
    sums = new WideSums(aggregates.size() * Measure.COUNT);
    distinct = new DistinctValues[aggregates.size()];
    @Nullable RankedValues[] extremes = NO_EXTREMES;
    for (int i = 0; i < distinct.length; i++) {
      if (aggregates.get(i).isExtreme()) {
        extremes = extremes.length == 0 ? new RankedValues[distinct.length] : extremes;
        extremes[i] = new RankedValues(aggregates.get(i).function() == Aggregate.Function.MAX);
      }
    }
    ranked = extremes;
  }

  private @Nullable RankedValues rankedOf(int aggregate) {
    return ranked.length == 0 ? null : ranked[aggregate];
  }

  public void enter(Partial step) {
    step.forEachTerm(this::enterTerm);
  }

  /** The same for a written partial. */
  public void enter(WireReader step) {
    Partial.read(step, this::enterTerm);
  }

  public void leave(Partial step) {
    step.forEachTerm(this::leaveTerm);
  }

  public void leave(WireReader step) {
    Partial.read(step, this::leaveTerm);
  }

  /** Takes an {@link #enter} back. What has left since must have been taken back first. */
  public void undoEnter(WireReader step) {
    Partial.read(
        step,
        (aggregate, roles, weight, value, offset, length) ->
            move(-1, Hop.ENDS, Hop.BEGINS, aggregate, roles, weight, value, offset, length));
  }

  /** Takes a {@link #leave} back. */
  public void undoLeave(WireReader step) {
    Partial.read(
        step,
        (aggregate, roles, weight, value, offset, length) ->
            move(1, Hop.BEGINS, Hop.ENDS, aggregate, roles, weight, value, offset, length));
  }

  /**
   * Adds a written partial to new totals, which are given all steps of one window in order.
   *
   * @param isFirst whether the window begins with its step
   * @param isLast whether the window ends with it
   */
  public void include(WireReader step, boolean isFirst, boolean isLast) {
    include(
        step,
        isFirst,
        roles -> {
          long goesOn = isLast ? ifAll(roles ^ Hop.ENDS, Hop.ENDS | Hop.FITS, 1) : 0;
          return ifAll(roles, Hop.BEGINS | Hop.FITS, 1) - goesOn;
        });
  }

  /**
   * As {@link #include}, for so few of a window's first steps that a stamp may reach over all of
   * them. Its roles can't tell such a stamp from one that began within, so only one within a single
   * step counts as wholly inside.
   */
  public void includeAmongFew(WireReader step, boolean isFirst) {
    include(step, isFirst, roles -> ifAll(roles, Hop.BEGINS | Hop.ENDS | Hop.FITS, 1));
  }

  private void include(WireReader step, boolean isFirst, IntToLongFunction wholly) {
    Partial.read(
        step,
        (aggregate, roles, weight, value, offset, length) ->
            add(
                aggregate,
                weight < 0,
                ifAll(roles, Hop.FILED, weight),
                wholly.applyAsLong(roles) * weight,
                isFirst ? weight : ifAll(roles, Hop.BEGINS, weight),
                value,
                offset,
                length));
  }

  /** Of a sum or a count. It is a number of {@link Exact}. */
  public Object get(int aggregate, Measure measure) {
    return sums.get(aggregate * Measure.COUNT + measure.ordinal());
  }

  @Override
  public @Nullable Object value(int aggregate) {
    RankedValues values = rankedOf(aggregate);
    return values == null ? get(aggregate, Measure.VALUE) : values.value();
  }

  @Override
  public Interval interval(int aggregate) {
    RankedValues values = rankedOf(aggregate);
    return values == null
        ? Interval.between(get(aggregate, Measure.LOW), get(aggregate, Measure.HIGH))
        : values.interval();
  }

  public AlertGrade grade(AlertRule having) {
    return having.grade(this);
  }

  /** Whether every measure is that of an empty window. */
  public boolean isZero() {
    for (RankedValues values : ranked) {
      if (values != null && !values.isEmpty()) {
        return false;
      }
    }
    return sums.areZero();
  }

  public void writeMeasures(WireWriter out) {
    sums.write(out);
    for (RankedValues values : ranked) {
      if (values != null) {
        values.writeChange(out);
      }
    }
  }

  /** The measures of totals that share no distinct value add up. */
  public void addMeasures(WireReader in) {
    sums.addWritten(in);
    for (RankedValues values : ranked) {
      if (values != null) {
        values.addChange(in);
      }
    }
  }

  /** It keeps its distinct values, so that it then writes how its measures have changed since. */
  public void clearMeasures() {
    sums.clear();
    for (RankedValues values : ranked) {
      if (values != null) {
        values.markBaseline();
      }
    }
  }

  /** Totals that have only its sums. With its {@link #distinctValues}, they are all of it. */
  public ViewTotals onlySums() {
    ViewTotals only = new ViewTotals(aggregates);
    for (int index = 0; index < distinct.length * Measure.COUNT; index++) {
      if (aggregates.get(index / Measure.COUNT).function() == Aggregate.Function.SUM) {
        only.sums.addFrom(sums, index);
      }
    }
    return only;
  }

  /** Partials that give other totals the same distinct values, by entering them. */
  public Iterable<Partial> distinctValues(int aggregate) {
    RankedValues numbers = rankedOf(aggregate);
    DistinctValues values = distinct[aggregate];
    if (numbers != null) {
      return () ->
          numbers.counts().entrySet().stream()
              .map(
                  one ->
                      entering(
                          aggregate,
                          TermValues.keyOf(one.getKey()),
                          measure -> one.getValue()[measure]))
              .iterator();
    } else if (values == null) {
      return List.of();
    }
    return () ->
        values
            .used()
            .mapToObj(
                slot ->
                    entering(
                        aggregate, values.valueAt(slot), measure -> values.count(slot, measure)))
            .iterator();
  }

  private static Partial entering(int aggregate, ViewKey distinctValue, IntToLongFunction counts) {
    byte[] value = distinctValue.bytes();
    Partial partial = new Partial();
    partial.addTerm(aggregate, Hop.FILED, counts.applyAsLong(VALUE), value, 0, value.length);
    partial.addTerm(
        aggregate, Hop.ENDS | Hop.FITS, counts.applyAsLong(LOW), value, 0, value.length);
    partial.addTerm(aggregate, Hop.BEGINS, counts.applyAsLong(HIGH), value, 0, value.length);
    return partial;
  }

  public long heapBytes() {
    long bytes = OWN_BYTES;
    for (DistinctValues values : distinct) {
      bytes += AGGREGATE_BYTES + (values == null ? 0 : values.heapBytes());
    }
    for (RankedValues values : ranked) {
      bytes += values == null ? 0 : values.heapBytes();
    }
    return bytes;
  }

  @Override
  public int compare(int aggregate, Measure measure, long limit) {
    return sums.compare(aggregate * Measure.COUNT + measure.ordinal(), limit);
  }

  @Override
  public boolean meets(AlertRule.Computed rule, Measure forAbove) {
    return rule.isMet(this, forAbove);
  }

  /** Takes terms into a frame, or with -1 out of it, for the measure that those roles decide. */
  Partial.Terms shifting(int sign, int deciding) {
    return (aggregate, roles, weight, value, offset, length) ->
        move(
            sign, Hop.ENDS, Hop.BEGINS, aggregate, roles & deciding, weight, value, offset, length);
  }

  private void enterTerm(
      int aggregate, int roles, long weight, byte[] value, int offset, int length) {
    move(1, Hop.ENDS, Hop.BEGINS, aggregate, roles, weight, value, offset, length);
  }

  private void leaveTerm(
      int aggregate, int roles, long weight, byte[] value, int offset, int length) {
    move(-1, Hop.BEGINS, Hop.ENDS, aggregate, roles, weight, value, offset, length);
  }

  /** One column of the table in {@link Hop}: the roles that decide "wholly" and "touches". */
  private void move(
      int sign,
      int whollyRole,
      int touchingRole,
      int aggregate,
      int roles,
      long weight,
      byte[] value,
      int offset,
      int length) {
    add(
        aggregate,
        weight < 0,
        ifAll(roles, Hop.FILED, sign * weight),
        ifAll(roles, whollyRole | Hop.FITS, sign * weight),
        ifAll(roles, touchingRole, sign * weight),
        value,
        offset,
        length);
  }

  private static long ifAll(int roles, int wanted, long weight) {
    return (roles & wanted) == wanted ? weight : 0;
  }

  private void add(
      int aggregate,
      boolean lowers,
      long filed,
      long wholly,
      long touching,
      byte[] value,
      int offset,
      int length) {
    int first = aggregate * Measure.COUNT;
    if (length == 0) {
      sums.add(first + VALUE, filed);
      sums.add(first + LOW, lowers ? touching : wholly);
      sums.add(first + HIGH, lowers ? wholly : touching);
      return;
    } else if (aggregates.get(aggregate).function() == Aggregate.Function.SUM) {
      sums.addCarries(first + VALUE, filed);
      sums.addCarries(first + LOW, lowers ? touching : wholly);
      sums.addCarries(first + HIGH, lowers ? wholly : touching);
      return;
    }
    RankedValues numbers = rankedOf(aggregate);
    if (numbers != null) {
      Object number = TermValues.readNumber(value, offset, length);
      if (takesHalves && (wholly < 0 || touching < 0)) {
        wholly = Math.max(wholly, -numbers.count(number, LOW));
        touching = Math.max(touching, -numbers.count(number, HIGH));
      }
      numbers.add(number, filed, wholly, touching);
      return;
    }
    DistinctValues values = distinct[aggregate];
    if (values == null) {
      values = new DistinctValues();
      distinct[aggregate] = values;
    }
    int slot = values.claim(value, offset, length);
    if (takesHalves && (wholly < 0 || touching < 0)) {
      wholly = Math.max(wholly, -values.count(slot, LOW));
      touching = Math.max(touching, -values.count(slot, HIGH));
    }
    sums.add(first + VALUE, values.add(slot, VALUE, filed));
    sums.add(first + LOW, values.add(slot, LOW, wholly));
    sums.add(first + HIGH, values.add(slot, HIGH, touching));
    values.releaseIfUnused(slot);
  }
}
