package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isCall;
import static io.tidemark.views.sql.SqlNodes.isNamed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;

/**
 * In an expression about a window, a name is a value that SELECT has named. Each aggregate becomes
 * a column, numbered as in {@link #calls}.
 */
final class WindowScope implements ExpressionBinder.Scope {
  static final int MAX_AGGREGATES = 64;

  final List<AggregateCall> calls = new ArrayList<>();

  /** The grouping columns, and the names that SELECT gives them. */
  final List<String> groupNames = new ArrayList<>();

  private final Map<String, Typed> named = new LinkedHashMap<>();
  private final ExpressionBinder rows;

  /** Of all that the calls compute for each event. */
  private int size;

  WindowScope(ExpressionBinder rows) {
    this.rows = rows;
  }

  void define(SqlIdentifier alias, Typed value) {
    if (!alias.isSimple() || !SqlTokens.NAME.matcher(alias.getSimple()).matches()) {
      throw new SqlFault(alias, SqlTokens.NAME_RULE);
    } else if (named.putIfAbsent(SqlTokens.fold(alias.getSimple()), value) != null) {
      throw new SqlFault(alias, "Another aggregate has this name. Give each its own.");
    } else if (named.size() > MAX_AGGREGATES) {
      throw tooMany(alias);
    }
  }

  @Override
  public Typed name(SqlIdentifier name) {
    if (groupNames.stream().anyMatch(group -> isNamed(name, group))) {
      throw new SqlFault(
          name,
          "This names a grouping column. Give the aggregate a name of its own. "
              + SqlForms.FORMULA);
    }
    Typed value = name.isSimple() ? named.get(SqlTokens.fold(name.getSimple())) : null;
    if (value == null) {
      throw new SqlFault(name, "No aggregate has this name. " + SqlForms.FORMULA);
    }
    return value;
  }

  @Override
  public Typed other(SqlCall node) {
    boolean filtered = node.getKind() == SqlKind.FILTER;
    SqlNode inner = filtered ? node.operand(0) : node;
    if (!(inner instanceof SqlCall call)) {
      throw new SqlFault(inner, SqlForms.AGGREGATE);
    } else if (call.getKind() == SqlKind.EXISTS) {
      throw new SqlFault(call, SqlForms.EXISTS);
    } else if (call.getKind() == SqlKind.OVER) {
      throw new SqlFault(call, SqlForms.OVER_IN_WINDOWS);
    }
    AggregateCall.Function function = functionOf(call);
    Typed filter =
        filtered ? rows.condition(node.operand(1)) : Typed.literal(true, SqlType.BOOLEAN);
    Typed operand = operandOf(function, call.operand(0));
    return columnFor(node, function, operand, filter);
  }

  /** A value of the one event that a result is about, as an operand beside the aggregates. */
  Typed own(SqlNode at, Typed value) {
    return columnFor(at, AggregateCall.Function.OWN, value, Typed.literal(true, SqlType.BOOLEAN));
  }

  private Typed columnFor(
      SqlNode node, AggregateCall.Function function, Typed operand, Typed filter) {
    var aggregate = new AggregateCall(function, operand, filter.expression());
    if (!calls.contains(aggregate)) {
      calls.add(aggregate);
      size += operand.size() + filter.size();
      ExpressionBinder.requireSmall(node, size, 0);
    }
    if (calls.stream().filter(one -> one.function() != AggregateCall.Function.OWN).count()
        > MAX_AGGREGATES) {
      throw tooMany(node);
    }
    return aggregate.asColumn(calls.indexOf(aggregate));
  }

  @Override
  public boolean isRow() {
    return false;
  }

  static boolean isAggregate(SqlCall call) {
    return call.getKind() == SqlKind.FILTER
        || Stream.of(AggregateCall.Function.values()).anyMatch(one -> isCall(call, one.name(), 1));
  }

  private static AggregateCall.Function functionOf(SqlCall call) {
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    for (AggregateCall.Function function : AggregateCall.Function.values()) {
      boolean countsDistinct = function == AggregateCall.Function.COUNT_DISTINCT;
      if (function != AggregateCall.Function.OWN
          && distinct == countsDistinct
          && isCall(call, countsDistinct ? "COUNT" : function.name(), 1)) {
        return function;
      }
    }
    throw new SqlFault(call, SqlForms.AGGREGATE + " " + SqlForms.FORMULA);
  }

  private Typed operandOf(AggregateCall.Function function, SqlNode node) {
    if (function == AggregateCall.Function.COUNT
        && node instanceof SqlIdentifier all
        && all.isStar()
        && all.names.size() == 1) {
      return Typed.literal(1L, SqlType.BIGINT);
    }
    Typed operand = rows.value(node);
    boolean isOrdered =
        function == AggregateCall.Function.MIN || function == AggregateCall.Function.MAX;
    if (function == AggregateCall.Function.COUNT_DISTINCT && !operand.fitsAField()) {
      throw new SqlFault(node, SqlForms.LONG_STRING);
    } else if (function != AggregateCall.Function.COUNT
        && function != AggregateCall.Function.COUNT_DISTINCT
        && !operand.type().isNumber()
        && !(isOrdered && operand.type() == SqlType.TIMESTAMP)) {
      throw new SqlFault(
          node,
          "%s takes integers or decimals%s, and this is a %s."
              .formatted(function, isOrdered ? " or times" : "", operand.type()));
    }
    return operand.type() == SqlType.NULL ? operand.as(SqlType.BIGINT) : operand;
  }

  private static SqlFault tooMany(SqlNode at) {
    return new SqlFault(at, "A view may have at most " + MAX_AGGREGATES + " aggregates.");
  }
}
