package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.ViewShape;
import io.tidemark.result.Bounds;
import io.tidemark.time.Stamp;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import io.tidemark.views.expr.Subquery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view's definition. Columns are indexes into a {@linkplain ViewCatalog#newRow row}.
 *
 * @param sql the statement that made it
 * @param keyColumns as in {@link ViewShape}
 * @param keys what gives each of those its value
 * @param aggregates those of the selected values come first. Any others serve only HAVING
 * @param usedColumns all of {@link ViewCatalog#columns} that it mentions
 * @param emptySumIsZero as in the views of 0.3.0, and not NULL. Its formulas already say so, and a
 *     new HAVING must follow them
 * @param perEvent null for a view of windows. Otherwise its keys are those of PARTITION BY, its
 *     rule grades single events, and a window has all events that the frames of its last step can
 *     need
 */
public record View(
    String name,
    String sql,
    Hop hop,
    Expression where,
    List<Integer> keyColumns,
    List<Expression> keys,
    List<Aggregate> aggregates,
    List<Selected> selected,
    AlertRule having,
    Set<Integer> usedColumns,
    boolean emptySumIsZero,
    @Nullable PerEvent perEvent) {
  public boolean isPerEvent() {
    return perEvent != null;
  }

  /** Whether it has aggregates OVER a range of time. */
  public boolean hasFrame() {
    return perEvent != null && perEvent.shape().hasFrame();
  }

  /** What gives the strings among its values. */
  public List<Expression> texts() {
    return perEvent == null ? List.of() : perEvent.texts();
  }

  /**
   * The time of a stamp that must not lie before the view's {@code since}. It is the one that
   * chooses the event's step, so that no event falls between two versions.
   */
  public long filedAt(long earliest, long latest) {
    return perEvent == null ? Stamp.midpoint(earliest, latest) : latest;
  }

  public ViewShape shape() {
    return new ViewShape(
        hop.stepMicros(),
        hop.sizeMicros(),
        hop.offsetMicros(),
        keyColumns,
        valueNames(),
        selected.stream().map(Selected::type).toList(),
        perEvent == null ? null : perEvent.shape());
  }

  public List<String> valueNames() {
    return selected.stream().map(Selected::name).toList();
  }

  /** A result's values. */
  public List<Bounds> values(Measures totals) {
    List<Bounds> all = new ArrayList<>(selected.size());
    for (Selected one : selected) {
      all.add(one.bounds(totals));
    }
    return all;
  }

  /** The same view with other aggregates, in which its own have those numbers, and another rule. */
  public View with(List<Aggregate> others, int[] numbers, AlertRule rule) {
    List<Selected> values = selected.stream().map(one -> one.renumbered(numbers)).toList();
    return new View(
        name,
        sql,
        hop,
        where,
        keyColumns,
        keys,
        others,
        values,
        rule,
        usedColumns,
        emptySumIsZero,
        perEvent);
  }

  /** Whether both give the same values, so that one state can serve them. */
  public boolean differsOnlyInHaving(View other) {
    int[] numbers = aggregates.stream().mapToInt(other.aggregates::indexOf).toArray();
    int[] firsts = other.aggregates.stream().mapToInt(other.aggregates::indexOf).toArray();
    return shape().equals(other.shape())
        && where.conjuncts().equals(other.where.conjuncts())
        && keys.equals(other.keys)
        && texts().equals(other.texts())
        && with(aggregates, numbers, having)
            .selected
            .equals(other.with(aggregates, firsts, having).selected);
  }

  /** The different ones in WHERE and in its aggregates. */
  public List<Subquery> subqueries() {
    Set<Subquery> all = where.subqueries(new LinkedHashSet<>());
    for (Aggregate one : aggregates) {
      one.operand().subqueries(one.filter().subqueries(all));
    }
    return List.copyOf(all);
  }

  /** The view as far as one event decides it. {@link PairedView} judges the rest of WHERE. */
  public View withoutSubqueriesInWhere() {
    List<Expression> parts = where.conjuncts().stream().filter(part -> !hasSubquery(part)).toList();
    return !hasSubquery(where)
        ? this
        : new View(
            name,
            sql,
            hop,
            new Expression.Call(Operator.AND, parts),
            keyColumns,
            keys,
            aggregates,
            selected,
            having,
            usedColumns,
            emptySumIsZero,
            perEvent);
  }

  static boolean hasSubquery(Expression expression) {
    return expression.columns(new BitSet()).get(ViewCatalog.SUBQUERIES);
  }

  /** Whether the row is one of this view's events: it passes WHERE, and has a whole key. */
  public boolean takes(@Nullable Object[] row) {
    for (int i = 0; i < keys.size(); i++) {
      if (keys.get(i).of(row) == null) {
        return false;
      }
    }
    return where.accepts(row);
  }

  /** Of a row that it {@link #takes}. */
  public List<Object> keyOf(@Nullable Object[] row) {
    List<Object> key = new ArrayList<>(keys.size());
    keys.forEach(part -> key.add(requireNonNull(part.of(row))));
    return key;
  }

  /** Whether the parts of WHERE hold that are only about the kind. */
  public boolean mayTake(String kind) {
    @Nullable Object[] row = ViewCatalog.newRow();
    row[ViewCatalog.KIND] = kind;
    return where.conjuncts().stream().filter(View::isAboutKind).allMatch(part -> part.accepts(row));
  }

  /** The other parts of WHERE, but for those with a subquery. */
  public Stream<Expression> conditionsBeyondKind() {
    return where.conjuncts().stream().filter(part -> !isAboutKind(part) && !hasSubquery(part));
  }

  /** A closed range. */
  public record Amounts(long least, long most) {}

  /** WHERE takes no other amount. If that rules any out, it takes no signal either. */
  public Amounts possibleAmounts() {
    Expression amount = new Expression.Column(ViewCatalog.AMOUNT);
    long least = Long.MIN_VALUE;
    long most = Long.MAX_VALUE;
    for (Expression part : where.conjuncts()) {
      if (part instanceof Expression.Call call
          && call.operator().isComparison()
          && call.operand(0).equals(amount)
          && call.operand(1) instanceof Expression.Literal literal
          && literal.value() instanceof Long limit) {
        Operator comparison = call.operator();
        least = comparison.holds(-1) ? least : Math.max(least, limit);
        most = comparison.holds(1) ? most : Math.min(most, limit);
      }
    }
    return new Amounts(least, most);
  }

  private static boolean isAboutKind(Expression condition) {
    return condition.columns(new BitSet()).stream().allMatch(column -> column == ViewCatalog.KIND);
  }

  /** The columns that it computes with. Of any others it only tells values apart. */
  public int[] computedColumns() {
    BitSet computed = where.columns(new BitSet());
    texts().stream()
        .filter(text -> Partial.plainColumn(text) < 0)
        .forEach(text -> text.columns(computed));
    keys.stream()
        .filter(key -> key instanceof Expression.Call)
        .forEach(key -> key.columns(computed));
    for (Aggregate one : aggregates) {
      one.filter().columns(computed);
      if (one.plainColumn() < 0) {
        one.operand().columns(computed);
      }
    }
    computed.clear(ViewCatalog.SUBQUERIES);
    return computed.stream().toArray();
  }
}
