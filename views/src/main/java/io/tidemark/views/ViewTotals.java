package io.tidemark.views;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One key's aggregates in a window, with their bounds. Steps enter in order, and each leaves one
 * window's size later, by the table in {@link Hop}. The steps that are in the window don't tell
 * all: a stamp may have begun in one that has left.
 *
 * <p>What raises an aggregate is in {@code low} if it is wholly in the window, and in {@code high}
 * if it touches the window. For a negative addend it is the other way round.
 */
public final class ViewTotals {
  private static final int VALUE = Measure.VALUE.ordinal();
  private static final int LOW = Measure.LOW.ordinal();
  private static final int HIGH = Measure.HIGH.ordinal();

  private final WideSums sums;

  /** For each aggregate and distinct value, how many events give it to each measure. */
  private final List<Map<Object, long[]>> holders = new ArrayList<>();

  private long heapBytes;

  public ViewTotals(int aggregates) {
    sums = new WideSums(aggregates * Measure.COUNT);
    while (holders.size() < aggregates) {
      holders.add(new HashMap<>());
    }
  }

  public void enter(Partial step) {
    apply(step, 1, Hop.BEGINS, Hop.ENDS | Hop.FITS);
  }

  public void leave(Partial step) {
    apply(step, -1, Hop.ENDS, Hop.BEGINS | Hop.FITS);
  }

  public BigInteger get(int aggregate, Measure measure) {
    return sums.get(aggregate * Measure.COUNT + measure.ordinal());
  }

  public AlertGrade grade(AlertRule having) {
    if (!having.holds(this, Measure.HIGH)) {
      return AlertGrade.NONE;
    } else if (having.holds(this, Measure.LOW)) {
      return AlertGrade.CERTAIN;
    }
    return having.holds(this, Measure.VALUE) ? AlertGrade.LIKELY : AlertGrade.POSSIBLE;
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
    return () ->
        holders.get(aggregate).entrySet().stream()
            .map(
                held -> {
                  Partial partial = new Partial();
                  partial.addTerm(aggregate, Hop.FILED, held.getKey(), held.getValue()[VALUE]);
                  partial.addTerm(
                      aggregate, Hop.ENDS | Hop.FITS, held.getKey(), held.getValue()[LOW]);
                  partial.addTerm(aggregate, Hop.BEGINS, held.getKey(), held.getValue()[HIGH]);
                  return partial;
                })
            .iterator();
  }

  long heapBytes() {
    return heapBytes;
  }

  int compare(int aggregate, Measure measure, long limit) {
    return sums.compare(aggregate * Measure.COUNT + measure.ordinal(), limit);
  }

  private void apply(Partial step, int sign, int touchingRoles, int whollyRoles) {
    List<Partial.Term> terms = step.terms();
    for (int i = 0; i < terms.size(); i++) {
      Partial.Term term = terms.get(i);
      long weight = sign * term.weight;
      long filed = (term.roles & Hop.FILED) != 0 ? weight : 0;
      long touching = (term.roles & touchingRoles) != 0 ? weight : 0;
      long wholly = (term.roles & whollyRoles) == whollyRoles ? weight : 0;
      int first = term.aggregate * Measure.COUNT;
      if (term.group instanceof Boolean negative) {
        sums.add(first + VALUE, filed);
        sums.add(first + LOW, negative ? touching : wholly);
        sums.add(first + HIGH, negative ? wholly : touching);
        continue;
      }
      Map<Object, long[]> values = holders.get(term.aggregate);
      long[] counts = values.get(term.group);
      if (counts == null) {
        counts = new long[Measure.COUNT];
        values.put(term.group, counts);
        heapBytes += Partial.heapBytesOf(term.group);
      }
      hold(first, counts, VALUE, filed);
      hold(first, counts, LOW, wholly);
      hold(first, counts, HIGH, touching);
      if ((counts[VALUE] | counts[LOW] | counts[HIGH]) == 0) {
        values.remove(term.group);
        heapBytes -= Partial.heapBytesOf(term.group);
      }
    }
  }

  private void hold(int first, long[] counts, int measure, long change) {
    long before = counts[measure];
    counts[measure] += change;
    if (counts[measure] < 0) {
      throw new IllegalStateException("A value left a window that it had not entered.");
    }
    sums.add(first + measure, Long.signum(counts[measure]) - Long.signum(before));
  }
}
