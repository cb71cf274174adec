package io.tidemark.views.sql;

import static io.tidemark.views.sql.ConditionBinder.isNamed;

import io.tidemark.event.Field;
import io.tidemark.result.AlertGrade;
import io.tidemark.views.Aggregate;
import io.tidemark.views.AlertRule;
import io.tidemark.views.Comparison;
import io.tidemark.views.Condition;
import io.tidemark.views.Hop;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;

/** Turns one parsed query into a view. */
final class QueryBinder {
  private static final int MAX_KEY_COLUMNS = 4;
  private static final int MAX_AGGREGATES = 64;
  private static final List<String> WINDOW_COLUMNS = List.of("window_start", "window_end");

  private final ConditionBinder conditions;
  private final ViewLimits limits;
  private final List<Integer> keyColumns = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final List<String> valueNames = new ArrayList<>();

  /** The grouping columns, and the names that SELECT gives them. */
  private final List<String> groupNames = new ArrayList<>();

  QueryBinder(List<Field> columns, ViewLimits limits) {
    conditions = new ConditionBinder(columns);
    this.limits = limits;
  }

  View bind(String name, String sql, SqlNode query) {
    if (!(query instanceof SqlSelect select)) {
      throw new SqlFault(query, SqlForms.QUERY);
    }
    refuseOtherClauses(select);
    SqlNode from = select.getFrom();
    SqlNodeList group = select.getGroup();
    if (from == null) {
      throw new SqlFault(select, SqlForms.FROM);
    }
    Hop hop = WindowBinder.bind(from, limits);
    if (group == null) {
      throw new SqlFault(select, "This view has no GROUP BY. " + SqlForms.GROUP_BY);
    }
    SqlNode filter = select.getWhere();
    Condition where = filter == null ? Condition.always() : conditions.condition(filter);
    bindKey(group);
    select.getSelectList().forEach(this::bindSelected);
    SqlNode having = select.getHaving();
    AlertRule rule = having == null ? AlertRule.never() : rule(having);
    if (aggregates.isEmpty()) {
      throw new SqlFault(select, "This view has no aggregate. " + SqlForms.SELECT);
    } else if (having != null && new ViewTotals(aggregates.size()).grade(rule) != AlertGrade.NONE) {
      throw new SqlFault(
          having,
          "HAVING must be false for an empty window, or every idle key would alert. Add AND COUNT(*) > 0.");
    }
    return new View(
        name,
        sql,
        hop,
        where,
        List.copyOf(keyColumns),
        List.copyOf(aggregates),
        List.copyOf(valueNames),
        rule,
        conditions.usedColumns());
  }

  /** It goes by what is known, so that a clause which the parser learns later is refused too. */
  private static void refuseOtherClauses(SqlSelect select) {
    List<SqlNode> known =
        Arrays.asList(
            select.getSelectList(),
            select.getFrom(),
            select.getWhere(),
            select.getGroup(),
            select.getHaving());
    for (SqlNode clause : select.getOperandList()) {
      boolean absent = clause == null || (clause instanceof SqlNodeList list && list.isEmpty());
      if (!absent && !known.contains(clause)) {
        throw new SqlFault(
            clause instanceof SqlNodeList list ? list.get(0) : clause, SqlForms.QUERY);
      }
    }
  }

  private void bindKey(SqlNodeList group) {
    for (SqlNode item : group) {
      if (!isWindowColumn(item)) {
        int column = conditions.column(item, SqlForms.GROUP_BY).index();
        if (keyColumns.contains(column) || keyColumns.size() == MAX_KEY_COLUMNS) {
          throw new SqlFault(item, SqlForms.GROUP_BY);
        }
        keyColumns.add(column);
      }
      groupNames.addAll(((SqlIdentifier) item).names);
    }
    if (keyColumns.isEmpty()
        || !WINDOW_COLUMNS.stream()
            .allMatch(name -> group.stream().anyMatch(item -> isNamed(item, name)))) {
      throw new SqlFault(group, SqlForms.GROUP_BY);
    }
  }

  private void bindSelected(SqlNode item) {
    boolean hasName = item.getKind() == SqlKind.AS;
    SqlNode selected = hasName ? ((SqlCall) item).operand(0) : item;
    if (selected instanceof SqlIdentifier) {
      if (!isWindowColumn(selected)
          && !keyColumns.contains(conditions.column(selected, SqlForms.SELECT).index())) {
        throw new SqlFault(selected, "This column is not in GROUP BY. " + SqlForms.SELECT);
      } else if (hasName) {
        groupNames.addAll(((SqlCall) item).<SqlIdentifier>operand(1).names);
      }
      return;
    }
    add(aggregate(selected, SqlForms.SELECT), selected);
    if (!hasName) {
      throw new SqlFault(item, "Name this aggregate, as in COUNT(*) AS n.");
    }
    SqlIdentifier alias = ((SqlCall) item).operand(1);
    if (!alias.isSimple() || !SqlTokens.NAME.matcher(alias.getSimple()).matches()) {
      throw new SqlFault(alias, SqlTokens.NAME_RULE);
    } else if (valueNames.stream().anyMatch(name -> isNamed(alias, name))) {
      throw new SqlFault(alias, "Another aggregate has this name. Give each its own.");
    }
    valueNames.add(alias.getSimple());
  }

  private Aggregate aggregate(SqlNode node, String allowed) {
    boolean filtered = node.getKind() == SqlKind.FILTER;
    SqlNode function = filtered ? ((SqlCall) node).operand(0) : node;
    if (!(function instanceof SqlCall call)) {
      throw new SqlFault(function, allowed);
    }
    Condition filter =
        filtered ? conditions.condition(((SqlCall) node).operand(1)) : Condition.always();
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    if (WindowBinder.isCall(call, "SUM", 1) && !distinct) {
      Condition.Column column = conditions.column(call.operand(0), SqlForms.AGGREGATE);
      if (conditions.typeOf(column) != Field.Type.BIGINT) {
        throw new SqlFault(call.<SqlNode>operand(0), "SUM takes a column of integers.");
      }
      return new Aggregate(Aggregate.Function.SUM, column, filter);
    } else if (WindowBinder.isCall(call, "COUNT", 1) && distinct) {
      Condition.Column column = conditions.column(call.operand(0), SqlForms.AGGREGATE);
      return new Aggregate(Aggregate.Function.COUNT_DISTINCT, column, filter);
    } else if (WindowBinder.isCall(call, "COUNT", 1)
        && call.operand(0) instanceof SqlIdentifier all
        && all.isStar()
        && all.names.size() == 1) {
      return new Aggregate(Aggregate.Function.SUM, new Condition.Literal(1L), filter);
    }
    throw new SqlFault(call, allowed);
  }

  private AlertRule rule(SqlNode node) {
    if (!(node instanceof SqlCall call)) {
      throw new SqlFault(node, SqlForms.HAVING);
    } else if (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR) {
      return new AlertRule.Junction(
          call.getKind() == SqlKind.AND, List.of(rule(call.operand(0)), rule(call.operand(1))));
    }
    Comparison comparison = ConditionBinder.COMPARISONS.get(call.getKind());
    if (comparison == null
        || comparison == Comparison.EQUAL
        || comparison == Comparison.NOT_EQUAL) {
      throw new SqlFault(call, SqlForms.HAVING);
    }
    int limit = call.operand(0) instanceof SqlLiteral ? 0 : 1;
    return new AlertRule.Threshold(
        indexOf(call.operand(1 - limit)),
        limit == 0 ? comparison.mirrored() : comparison,
        ConditionBinder.integer(call.operand(limit), SqlForms.HAVING));
  }

  private int indexOf(SqlNode compared) {
    if (groupNames.stream().anyMatch(name -> isNamed(compared, name))) {
      throw new SqlFault(
          compared,
          "This names a grouping column. Give the aggregate a name of its own. " + SqlForms.HAVING);
    } else if (compared instanceof SqlIdentifier) {
      for (int i = 0; i < valueNames.size(); i++) {
        if (isNamed(compared, valueNames.get(i))) {
          return i;
        }
      }
      throw new SqlFault(compared, "No aggregate has this name. " + SqlForms.HAVING);
    }
    Aggregate aggregate = aggregate(compared, SqlForms.HAVING + " " + SqlForms.AGGREGATE);
    if (!aggregates.contains(aggregate)) {
      add(aggregate, compared);
    }
    return aggregates.indexOf(aggregate);
  }

  private void add(Aggregate aggregate, SqlNode at) {
    if (aggregates.size() == MAX_AGGREGATES) {
      throw new SqlFault(at, "A view may have at most " + MAX_AGGREGATES + " aggregates.");
    }
    aggregates.add(aggregate);
  }

  private static boolean isWindowColumn(SqlNode node) {
    return WINDOW_COLUMNS.stream().anyMatch(name -> isNamed(node, name));
  }
}
