package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isNamed;

import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;

/** In an expression about one event, a name is a column. */
final class RowScope implements ExpressionBinder.Scope {
  private final List<Field> columns;
  private final Set<Integer> used = new HashSet<>();

  RowScope(List<Field> columns) {
    this.columns = columns;
  }

  Set<Integer> usedColumns() {
    return Set.copyOf(used);
  }

  @Override
  public Typed name(SqlIdentifier name) {
    if (isNamed(name, "event_time") && name.getCollation() == null) {
      Expression time = new Expression.Column(ViewCatalog.EVENT_TIME);
      return Typed.leaf(time, SqlType.TIMESTAMP, BigInteger.ONE.shiftLeft(Long.SIZE - 1));
    }
    int index = indexOf(name, SqlForms.EXPRESSION);
    Expression column = new Expression.Column(index);
    return switch (columns.get(index).type()) {
      case STRING -> Typed.leaf(column, SqlType.STRING, BigInteger.valueOf(Field.MAX_TEXT_BYTES));
      case BOOLEAN ->
          Typed.call(
              Operator.EQUAL,
              SqlType.BOOLEAN,
              List.of(
                  Typed.leaf(column, SqlType.BIGINT, BigInteger.ONE),
                  Typed.literal(1L, SqlType.BIGINT)));
      case BIGINT -> Typed.leaf(column, SqlType.BIGINT, BigInteger.valueOf(Event.AMOUNT_LIMIT));
    };
  }

  int indexOf(SqlIdentifier name, String allowed) {
    if (!name.isSimple() || name.getCollation() != null) {
      throw new SqlFault(name, allowed);
    }
    for (int i = 0; i < columns.size(); i++) {
      if (isNamed(name, columns.get(i).name())) {
        used.add(i);
        return i;
      }
    }
    throw new SqlFault(
        name,
        "There is no column '%s' to use here, only %s. To add one: ALTER TABLE events ADD COLUMN name type."
            .formatted(
                name.getSimple(),
                columns.stream().map(Field::name).collect(Collectors.joining(", "))));
  }

  @Override
  public Typed other(SqlCall call) {
    throw new SqlFault(call, SqlForms.EXPRESSION);
  }

  @Override
  public boolean isRow() {
    return true;
  }
}
