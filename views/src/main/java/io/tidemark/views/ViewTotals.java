package io.tidemark.views;

import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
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
public final class ViewTotals implements AlertRule.Measures {
  private static final int VALUE = Measure.VALUE.ordinal();
  private static final int LOW = Measure.LOW.ordinal();
  private static final int HIGH = Measure.HIGH.ordinal();
  private static final int OWN_BYTES = 80;
  private static final int AGGREGATE_BYTES = 28;

  private final WideSums sums;
  private final @Nullable DistinctValues[] distinct;

  public ViewTotals(int aggregates) {
    sums = new WideSums(aggregates * Measure.COUNT);
    distinct = new DistinctValues[aggregates];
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
    include(step, isFirst, roles -> ifAll(roles, Hop.BEGINS | Hop.ENDS, 1));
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

  public BigInteger get(int aggregate, Measure measure) {
    return sums.get(aggregate * Measure.COUNT + measure.ordinal());
  }

  /** Those of the first so many aggregates. */
  public List<Bounds> bounds(int aggregates) {
    List<Bounds> all = new ArrayList<>(aggregates);
    for (int i = 0; i < aggregates; i++) {
      all.add(new Bounds(get(i, Measure.VALUE), get(i, Measure.LOW), get(i, Measure.HIGH)));
    }
    return all;
  }

  public AlertGrade grade(AlertRule having) {
    if (!having.holds(this, Measure.HIGH)) {
      return AlertGrade.NONE;
    } else if (having.holds(this, Measure.LOW)) {
      return AlertGrade.CERTAIN;
    }
    return having.holds(this, Measure.VALUE) ? AlertGrade.LIKELY : AlertGrade.POSSIBLE;
  }

  /** Whether every measure is 0. */
  public boolean isZero() {
    return sums.areZero();
  }

  public void writeMeasures(WireWriter out) {
    sums.write(out);
  }

  /** The measures of totals that share no distinct value add up. */
  public void addMeasures(WireReader in) {
    sums.addWritten(in);
  }

  /** It keeps its distinct values, so that the measures then show how they have changed since. */
  public void clearMeasures() {
    sums.clear();
  }

  /** Partials that give other totals the same distinct values, by entering them. */
  public Iterable<Partial> distinctValues(int aggregate) {
    DistinctValues values = distinct[aggregate];
    if (values == null) {
      return List.of();
    }
    IntFunction<Partial> ofSlot =
        slot -> {
          byte[] value = values.valueAt(slot).bytes();
          Partial partial = new Partial();
          partial.addTerm(aggregate, Hop.FILED, values.count(slot, VALUE), value, 0, value.length);
          partial.addTerm(
              aggregate, Hop.ENDS | Hop.FITS, values.count(slot, LOW), value, 0, value.length);
          partial.addTerm(aggregate, Hop.BEGINS, values.count(slot, HIGH), value, 0, value.length);
          return partial;
        };
    return () -> values.used().mapToObj(ofSlot).iterator();
  }

  public long heapBytes() {
    long bytes = OWN_BYTES;
    for (DistinctValues values : distinct) {
      bytes += AGGREGATE_BYTES + (values == null ? 0 : values.heapBytes());
    }
    return bytes;
  }

  @Override
  public int compare(int aggregate, Measure measure, long limit) {
    return sums.compare(aggregate * Measure.COUNT + measure.ordinal(), limit);
  }

  private void enterTerm(
      int aggregate, int roles, long weight, byte[] value, int offset, int length) {
    add(
        aggregate,
        weight < 0,
        ifAll(roles, Hop.FILED, weight),
        ifAll(roles, Hop.ENDS | Hop.FITS, weight),
        ifAll(roles, Hop.BEGINS, weight),
        value,
        offset,
        length);
  }

  private void leaveTerm(
      int aggregate, int roles, long weight, byte[] value, int offset, int length) {
    add(
        aggregate,
        weight < 0,
        ifAll(roles, Hop.FILED, -weight),
        ifAll(roles, Hop.BEGINS | Hop.FITS, -weight),
        ifAll(roles, Hop.ENDS, -weight),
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
    }
    DistinctValues values = distinct[aggregate];
    if (values == null) {
      values = new DistinctValues();
      distinct[aggregate] = values;
    }
    int slot = values.claim(value, offset, length);
    sums.add(first + VALUE, values.add(slot, VALUE, filed));
    sums.add(first + LOW, values.add(slot, LOW, wholly));
    sums.add(first + HIGH, values.add(slot, HIGH, touching));
    values.releaseIfUnused(slot);
  }
}
