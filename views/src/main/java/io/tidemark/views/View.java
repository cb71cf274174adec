package io.tidemark.views;

import io.tidemark.result.ViewShape;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view's definition. Columns are indexes into {@link ViewCatalog#columns}.
 *
 * @param sql the statement that made it
 * @param valueNames the names of the first aggregates. Any others appear only in HAVING
 * @param usedColumns all that it mentions
 */
public record View(
    String name,
    String sql,
    Hop hop,
    Condition where,
    List<Integer> keyColumns,
    List<Aggregate> aggregates,
    List<String> valueNames,
    AlertRule having,
    Set<Integer> usedColumns) {

  public ViewShape shape() {
    return new ViewShape(
        hop.stepMicros(), hop.sizeMicros(), hop.offsetMicros(), keyColumns, valueNames);
  }

  /** Whether the row is one of this view's events: it passes WHERE, and has a whole key. */
  public boolean takes(@Nullable Object[] row) {
    for (int i = 0; i < keyColumns.size(); i++) {
      if (row[keyColumns.get(i)] == null) {
        return false;
      }
    }
    return where.accepts(row);
  }

  /** Whether the parts of WHERE hold that are only about the kind. */
  public boolean mayTake(String kind) {
    @Nullable Object[] row = new Object[ViewCatalog.FIRST_FIELD];
    row[ViewCatalog.KIND] = kind;
    return conjuncts(where).filter(View::isAboutKind).allMatch(part -> part.accepts(row));
  }

  /** The other parts of WHERE. */
  public Stream<Condition> conditionsBeyondKind() {
    return conjuncts(where).filter(part -> !isAboutKind(part));
  }

  /** A closed range. */
  public record Amounts(long least, long most) {}

  /** WHERE takes no other amount. If that rules any out, it takes no signal either. */
  public Amounts possibleAmounts() {
    Condition.Operand amount = new Condition.Column(ViewCatalog.AMOUNT);
    long least = Long.MIN_VALUE;
    long most = Long.MAX_VALUE;
    for (Condition part : conjuncts(where).toList()) {
      if (part instanceof Condition.Compare compare
          && compare.left().equals(amount)
          && compare.right() instanceof Condition.Literal literal
          && literal.value() instanceof Long limit) {
        least = compare.comparison().holds(-1) ? least : Math.max(least, limit);
        most = compare.comparison().holds(1) ? most : Math.min(most, limit);
      }
    }
    return new Amounts(least, most);
  }

  private static Stream<Condition> conjuncts(Condition condition) {
    return condition instanceof Condition.Junction and && and.decisive() == Condition.Truth.FALSE
        ? and.parts().stream().flatMap(View::conjuncts)
        : Stream.of(condition);
  }

  private static boolean isAboutKind(Condition condition) {
    return condition
        .operands()
        .allMatch(
            operand ->
                !(operand instanceof Condition.Column column)
                    || column.index() == ViewCatalog.KIND);
  }

  /** The columns that it compares or sums. Of any others it only tells values apart. */
  public int[] computedColumns() {
    Stream<Condition.Operand> summed =
        aggregates.stream()
            .filter(one -> one.function() == Aggregate.Function.SUM)
            .map(Aggregate::operand);
    Stream<Condition.Operand> compared =
        Stream.concat(Stream.of(where), aggregates.stream().map(Aggregate::filter))
            .flatMap(Condition::operands);
    return Stream.concat(summed, compared)
        .filter(Condition.Column.class::isInstance)
        .mapToInt(operand -> ((Condition.Column) operand).index())
        .distinct()
        .toArray();
  }
}
