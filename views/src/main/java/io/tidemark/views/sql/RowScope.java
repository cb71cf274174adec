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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** In an expression about one event, a name is a column. */
final class RowScope implements ExpressionBinder.Scope {
  private final List<Field> columns;
  private final Set<Integer> used = new HashSet<>();

  private final ViewLimits limits;
  private String alias = "";

  /** What an inner SELECT has named. A name without a value depends on a frame. */
  private final Map<String, @Nullable Typed> named = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  RowScope(List<Field> columns, ViewLimits limits) {
    this.columns = columns;
    this.limits = limits;
  }

  /** What FROM calls the events. It is empty if FROM gives no name. */
  String alias() {
    return alias;
  }

  void setAlias(String alias) {
    this.alias = alias;
  }

  /** A column's name without the alias. Any other node stays as it is. */
  SqlNode unqualified(SqlNode node) {
    return node instanceof SqlIdentifier name ? SqlNodes.unqualified(name, alias) : node;
  }

  Set<Integer> usedColumns() {
    return Set.copyOf(used);
  }

  /** From now on the name stands for that value, and not for a column. */
  void define(String name, @Nullable Typed value) {
    named.put(name, value);
  }

  @Override
  public Typed name(SqlIdentifier given) {
    SqlIdentifier name = SqlNodes.unqualified(given, alias);
    if (!name.isSimple() || name.getCollation() != null || !named.containsKey(name.getSimple())) {
      return column(given);
    }
    Typed value = named.get(name.getSimple());
    if (value == null) {
      throw new SqlFault(given, "This comes of OVER, so a subquery can't use it.");
    }
    return value;
  }

  /** An event's own, whatever an inner SELECT has named. */
  Typed column(SqlIdentifier given) {
    SqlIdentifier name = SqlNodes.unqualified(given, alias);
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
    if (name.names.size() == 2 && !name.isStar()) {
      throw new SqlFault(
          name,
          "No events are called '%s' here. To name them, write FROM TABLE(...) AS %<s."
              .formatted(name.names.get(0)));
    } else if (!name.isSimple() || name.getCollation() != null) {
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
    if (call.getKind() == SqlKind.EXISTS) {
      return new SubqueryBinder(this, limits).bind(call);
    }
    throw new SqlFault(
        call, call.getKind() == SqlKind.OVER ? SqlForms.OVER_IN_SELECT : SqlForms.EXPRESSION);
  }

  @Override
  public KindCheck kinds() {
    return new KindCheck(limits);
  }

  @Override
  public boolean isRow() {
    return true;
  }
}
