package io.tidemark.views;

import io.tidemark.result.Grade;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Interval;
import io.tidemark.views.expr.Subquery;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one authorization adds to a view with subqueries, given the grades of its pairs. It is for
 * one thread, and for one event at a time: {@link #clear}, {@link #found}, {@link #takes}, and then
 * {@link #writeEvent}.
 *
 * <p>A subquery whose best pair is only likely or possible may be true or false. A <em>case</em> is
 * one choice for all subqueries, as the bits of those that are true. What the event adds in every
 * case is sure. The rest is doubtful, just as if it straddled an edge, and is in the value as far
 * as it is added in the case of the midpoints.
 */
public final class PairedView {
  /** An event has at most two to this power of cases. */
  public static final int MAX_SUBQUERIES = 4;

  private final View view;
  private final List<Subquery> subqueries;
  private final List<Expression> conditions;
  private final IdentityHashMap<Subquery, Integer> numbers = new IdentityHashMap<>();
  private final Subquery.Answers answers = this::holds;

  /** By grade, the subqueries that have such a pair. */
  private final int[] paired = new int[Grade.values().length];

  /** The cases that pass WHERE. */
  private final int[] cases = new int[1 << MAX_SUBQUERIES];

  private int caseCount;
  private boolean passesAlways;
  private int assumed;

  public PairedView(View view) {
    this.view = view;
    subqueries = view.subqueries();
    conditions = view.where().conjuncts().stream().filter(View::hasSubquery).toList();
  }

  /** Their places here are their numbers. */
  public List<Subquery> subqueries() {
    return subqueries;
  }

  public void clear() {
    Arrays.fill(paired, 0);
  }

  /** Must be told of each grade that some pair earns, and not only of the best. */
  public void found(int subquery, Grade grade) {
    paired[grade.ordinal()] |= 1 << subquery;
  }

  /** Whether a row passes the parts of WHERE that have a subquery, in any case. */
  public boolean takes(@Nullable Object[] row) {
    row[ViewCatalog.SUBQUERIES] = answers;
    int sure = paired[Grade.CERTAIN.ordinal()];
    int open = openSubqueries();
    caseCount = 0;
    int chosen = open;
    do {
      assumed = sure | chosen;
      if (passes(row)) {
        cases[caseCount++] = assumed;
      }
      chosen = (chosen - 1) & open;
    } while (chosen != open);
    passesAlways = caseCount == 1 << Integer.bitCount(open);
    return caseCount > 0;
  }

  /** As {@link Partial#writeEvent}, for the row that it has last taken. */
  public void writeEvent(@Nullable Object[] row, Partial.Values values, int roles, WireWriter out) {
    for (int i = 0; i < view.aggregates().size(); i++) {
      Aggregate aggregate = view.aggregates().get(i);
      if (aggregate.isOwn() || !values.isNeededBy(i)) {
        continue;
      }
      long least = passesAlways ? Long.MAX_VALUE : 0;
      long most = passesAlways ? Long.MIN_VALUE : 0;
      long value = 0;
      for (int n = 0; n < caseCount; n++) {
        assumed = cases[n];
        long weight = weight(aggregate, row);
        least = Math.min(least, weight);
        most = Math.max(most, weight);
        value = assumed == paired[Grade.LIKELY.ordinal()] ? weight : value;
      }
      if (aggregate.function() == Aggregate.Function.SUM) {
        long sure = Math.max(least, Math.min(0, most));
        writeAddend(i, roles, sure, out);
        writeAddend(i, Hop.doubtful(roles, true), value - sure, out);
        writeAddend(i, Hop.doubtful(roles, false), most - Math.max(value, sure), out);
        writeAddend(i, Hop.doubtful(roles, false), least - Math.min(value, sure), out);
      } else if (most > 0) {
        int own = least > 0 ? roles : Hop.doubtful(roles, value > 0);
        Partial.writeOperand(i, aggregate, row, values, own, out);
      }
    }
    Partial.writeEnd((roles & Hop.FILED) != 0, out);
  }

  /** What an expression gives for the row that it has last taken, in the case of the midpoints. */
  @Nullable Object value(Expression expression, @Nullable Object[] row) {
    assumed = paired[Grade.LIKELY.ordinal()];
    return expression.of(row);
  }

  /** The same in all cases, whether or not they pass WHERE. */
  Interval interval(Expression expression, @Nullable Object[] row) {
    Interval all = Interval.exactly(value(expression, row));
    int open = openSubqueries();
    int chosen = open;
    do {
      assumed = paired[Grade.CERTAIN.ordinal()] | chosen;
      all = all.union(Interval.exactly(expression.of(row)));
      chosen = (chosen - 1) & open;
    } while (chosen != open);
    return all;
  }

  /** Only a sum's operand can depend on the case. Any other aggregate has its value, or not. */
  private static long weight(Aggregate aggregate, @Nullable Object[] row) {
    if (!aggregate.filter().accepts(row)) {
      return 0;
    } else if (aggregate.function() != Aggregate.Function.SUM) {
      return 1;
    }
    return aggregate.operand().of(row) instanceof Long addend ? addend : 0;
  }

  private static void writeAddend(int aggregate, int roles, long addend, WireWriter out) {
    if (addend != 0) {
      Partial.writeAddend(aggregate, roles, addend, out);
    }
  }

  private int openSubqueries() {
    return paired[Grade.POSSIBLE.ordinal()] & ~paired[Grade.CERTAIN.ordinal()];
  }

  private boolean passes(@Nullable Object[] row) {
    for (int i = 0; i < conditions.size(); i++) {
      if (!conditions.get(i).accepts(row)) {
        return false;
      }
    }
    return true;
  }

  private boolean holds(Subquery subquery) {
    Integer number = numbers.get(subquery);
    if (number == null) {
      number = subqueries.indexOf(subquery);
      numbers.put(subquery, number);
    }
    return (assumed >> number & 1) != 0;
  }
}
