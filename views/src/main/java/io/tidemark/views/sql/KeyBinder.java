package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;

import io.tidemark.cluster.ViewShape;
import io.tidemark.result.ViewKey;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Collects the columns and expressions of a GROUP BY or a PARTITION BY. */
final class KeyBinder {
  private static final BigInteger KEY_LIMIT = BigInteger.TEN.pow(18);

  /** As in {@link ViewShape}. */
  final List<Integer> keyColumns = new ArrayList<>();

  final List<Expression> keys = new ArrayList<>();
  private final RowScope columns;
  private final ExpressionBinder rows;
  private final String allowed;

  KeyBinder(RowScope columns, ExpressionBinder rows, String allowed) {
    this.columns = columns;
    this.rows = rows;
    this.allowed = allowed;
  }

  void add(SqlNode item) {
    int column = item instanceof SqlIdentifier name ? columns.indexOf(name, allowed) : -1;
    Typed bound = rows.value(item);
    Expression key =
        bound.type() == SqlType.BOOLEAN ? asText(bound.expression()) : bound.expression();
    boolean isInteger = bound.type() == SqlType.BIGINT && bound.most().compareTo(KEY_LIMIT) < 0;
    if (keys.contains(key)
        || keys.size() == ViewKey.MAX_VALUES
        || key.columns(new BitSet()).isEmpty()) {
      throw new SqlFault(item, allowed);
    } else if (!isInteger && bound.type() != SqlType.STRING && bound.type() != SqlType.BOOLEAN) {
      throw new SqlFault(item, "A key is a string, a boolean, or an integer of up to 18 digits.");
    } else if (!bound.fitsAField()) {
      throw new SqlFault(item, SqlForms.LONG_STRING);
    }
    keys.add(key);
    int computed = isInteger ? ViewShape.COMPUTED_INTEGER : ViewShape.COMPUTED_STRING;
    keyColumns.add(
        key instanceof Expression.Column plain ? plain.index() : column < 0 ? computed : column);
  }

  /** A boolean as the string that stands for it. */
  static Expression asText(Expression truth) {
    return call(
        Operator.CASE,
        truth,
        new Literal("true"),
        call(Operator.NOT, truth),
        new Literal("false"),
        Literal.NULL);
  }
}
