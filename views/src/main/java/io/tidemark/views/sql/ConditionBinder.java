package io.tidemark.views.sql;

import io.tidemark.event.Field;
import io.tidemark.views.Comparison;
import io.tidemark.views.Condition;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.jspecify.annotations.Nullable;

/** Turns parsed conditions into ones on rows. It looks names up, and checks types. */
final class ConditionBinder {
  static final Map<SqlKind, Comparison> COMPARISONS =
      Map.of(
          SqlKind.EQUALS, Comparison.EQUAL,
          SqlKind.NOT_EQUALS, Comparison.NOT_EQUAL,
          SqlKind.LESS_THAN, Comparison.LESS,
          SqlKind.LESS_THAN_OR_EQUAL, Comparison.LESS_OR_EQUAL,
          SqlKind.GREATER_THAN, Comparison.GREATER,
          SqlKind.GREATER_THAN_OR_EQUAL, Comparison.GREATER_OR_EQUAL);

  private final List<Field> columns;
  private final Set<Integer> used = new HashSet<>();

  ConditionBinder(List<Field> columns) {
    this.columns = columns;
  }

  Set<Integer> usedColumns() {
    return Set.copyOf(used);
  }

  Condition condition(SqlNode node) {
    if (!(node instanceof SqlCall call)) {
      throw new SqlFault(node, SqlForms.CONDITION);
    }
    Comparison comparison = COMPARISONS.get(call.getKind());
    if (comparison != null) {
      return compare(call.operand(0), comparison, call.operand(1));
    }
    return switch (call.getKind()) {
      case AND -> Condition.and(List.of(condition(call.operand(0)), condition(call.operand(1))));
      case OR -> Condition.or(List.of(condition(call.operand(0)), condition(call.operand(1))));
      case NOT -> new Condition.Not(condition(call.operand(0)));
      case IS_NULL -> new Condition.IsNull(operand(call.operand(0)));
      case IS_NOT_NULL -> new Condition.Not(new Condition.IsNull(operand(call.operand(0))));
      case IN -> in(call);
      case NOT_IN -> new Condition.Not(in(call));
      case BETWEEN -> between(call);
      default -> throw new SqlFault(call, SqlForms.CONDITION);
    };
  }

  Condition.Column column(SqlNode node, String allowed) {
    if (!(node instanceof SqlIdentifier name) || !name.isSimple() || name.getCollation() != null) {
      throw new SqlFault(node, allowed);
    }
    for (int i = 0; i < columns.size(); i++) {
      if (isNamed(name, columns.get(i).name())) {
        used.add(i);
        return new Condition.Column(i);
      }
    }
    throw new SqlFault(
        node,
        "There is no column '%s' to use here, only %s. To add one: ALTER TABLE events ADD COLUMN name type."
            .formatted(
                name.getSimple(),
                columns.stream().map(Field::name).collect(Collectors.joining(", "))));
  }

  /** Null for NULL, which compares with any type. */
  Field.@Nullable Type typeOf(Condition.Operand operand) {
    if (operand instanceof Condition.Column column) {
      return columns.get(column.index()).type();
    }
    Object value = ((Condition.Literal) operand).value();
    return value == null ? null : value instanceof Long ? Field.Type.BIGINT : Field.Type.STRING;
  }

  static boolean isNamed(SqlNode node, String name) {
    return node instanceof SqlIdentifier identifier
        && identifier.isSimple()
        && identifier.getSimple().equalsIgnoreCase(name);
  }

  static long integer(SqlNode node, String allowed) {
    if (!(node instanceof SqlNumericLiteral literal)) {
      throw new SqlFault(node, allowed);
    }
    BigDecimal number = literal.getValueAs(BigDecimal.class);
    if (!literal.isExact()
        || number.scale() != 0
        || number.unscaledValue().bitLength() >= Long.SIZE) {
      throw new SqlFault(node, "A number is an integer of 64 bits. Amounts are in whole cents.");
    }
    return number.longValueExact();
  }

  private Condition compare(SqlNode left, Comparison comparison, SqlNode right) {
    Condition.Operand first = operand(left);
    return new Condition.Compare(first, comparison, operandLike(first, right));
  }

  private Condition between(SqlCall call) {
    SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      throw new SqlFault(call, "Write BETWEEN low AND high, without SYMMETRIC.");
    }
    Condition within =
        Condition.and(
            List.of(
                compare(call.operand(0), Comparison.GREATER_OR_EQUAL, call.operand(1)),
                compare(call.operand(0), Comparison.LESS_OR_EQUAL, call.operand(2))));
    return operator.isNegated() ? new Condition.Not(within) : within;
  }

  private Condition in(SqlCall call) {
    String allowed = "IN takes a list of 'strings' or of integers.";
    Condition.Operand sought = operand(call.operand(0));
    SqlNode right = call.operand(1);
    if (!(right instanceof SqlNodeList list)) {
      throw new SqlFault(right, allowed);
    }
    Set<Object> values = new HashSet<>();
    boolean hasNull = false;
    for (SqlNode item : list) {
      if (!(operandLike(sought, item) instanceof Condition.Literal literal)) {
        throw new SqlFault(item, allowed);
      } else if (literal.value() == null) {
        hasNull = true;
      } else {
        values.add(literal.value());
      }
    }
    return new Condition.In(sought, Collections.unmodifiableSet(values), hasNull);
  }

  private Condition.Operand operandLike(Condition.Operand other, SqlNode node) {
    Condition.Operand operand = operand(node);
    Field.Type expected = typeOf(other);
    Field.Type type = typeOf(operand);
    if (expected != null && type != null && type != expected) {
      throw new SqlFault(
          node,
          "A %s is compared with a %s. Strings go in single quotes, and integers in none."
              .formatted(expected, type));
    }
    return operand;
  }

  private Condition.Operand operand(SqlNode node) {
    if (node instanceof SqlIdentifier) {
      return column(node, SqlForms.CONDITION);
    } else if (node instanceof SqlCharStringLiteral text) {
      return new Condition.Literal(text.getValueAs(String.class));
    }
    return new Condition.Literal(
        SqlUtil.isNullLiteral(node, false) ? null : integer(node, SqlForms.CONDITION));
  }
}
