package io.tidemark.views.sql;

import static io.tidemark.views.expr.Expression.call;
import static io.tidemark.views.sql.SqlNodes.isNamed;

import io.tidemark.event.Field;
import io.tidemark.result.AlertGrade;
import io.tidemark.views.AlertRule;
import io.tidemark.views.Formula;
import io.tidemark.views.Hop;
import io.tidemark.views.PairedView;
import io.tidemark.views.Selected;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.util.Litmus;

/** Turns one parsed query into a view. */
final class QueryBinder {
  /** Of those that owners keep. One of a statement may take several. */
  private static final int MAX_KEPT_AGGREGATES = 512;

  private static final List<String> WINDOW_COLUMNS = List.of("window_start", "window_end");

  private final ViewLimits limits;
  private final boolean emptySumIsZero;
  private final RowScope columns;
  private final ExpressionBinder rows;
  private final WindowScope aggregates;
  private final ExpressionBinder windows;
  private final FormulaPlanner formulas;
  private final KeyBinder key;
  private final List<Selected> selected = new ArrayList<>();

  QueryBinder(List<Field> fields, ViewLimits limits, boolean emptySumIsZero) {
    this.limits = limits;
    this.emptySumIsZero = emptySumIsZero;
    columns = new RowScope(fields, limits);
    rows = new ExpressionBinder(columns);
    key = new KeyBinder(columns, rows, SqlForms.GROUP_BY);
    aggregates = new WindowScope(rows);
    windows = new ExpressionBinder(aggregates);
    formulas = new FormulaPlanner(aggregates.calls, emptySumIsZero);
  }

  /** Only one of this and {@link #bindUpToHaving} may be called, and once. */
  View bind(String name, String sql, SqlNode query) {
    View values = bindUpToHaving(name, sql, query);
    SqlNode having = ((SqlSelect) query).getHaving();
    AlertRule rule = having == null ? AlertRule.never() : rule(having);
    if (formulas.aggregates.isEmpty()) {
      throw new SqlFault(query, "This view has no aggregate. " + SqlForms.SELECT);
    }
    View view = view(name, sql, values.hop(), values.where(), rule);
    requireWithinLimits(view, query, columns.alias(), limits);
    if (having != null && new ViewTotals(view).grade(rule) != AlertGrade.NONE) {
      throw new SqlFault(
          having,
          "HAVING must be false for an empty window, or every idle key would alert. Add AND COUNT(*) > 0.");
    }
    return view;
  }

  /** {@code alias} is what FROM calls the events. */
  static void requireWithinLimits(View view, SqlNode query, String alias, ViewLimits limits) {
    if (view.aggregates().size() > MAX_KEPT_AGGREGATES) {
      throw new SqlFault(
          query,
          "This view needs %d sums and counts, and may have %d. Divide it."
              .formatted(view.aggregates().size(), MAX_KEPT_AGGREGATES));
    } else if (view.subqueries().size() > PairedView.MAX_SUBQUERIES) {
      throw new SqlFault(
          query,
          "A view may have %d different subqueries. Divide it."
              .formatted(PairedView.MAX_SUBQUERIES));
    } else if (!view.subqueries().isEmpty() && view.mayTake(limits.signalKind())) {
      throw new SqlFault(
          query,
          "A view with EXISTS is about authorizations. Begin its WHERE with %s.kind = '%s' AND."
              .formatted(alias, limits.authorizationKind()));
    }
  }

  View bindUpToHaving(String name, String sql, SqlNode query) {
    if (!(query instanceof SqlSelect select)) {
      throw new SqlFault(query, SqlForms.QUERY);
    }
    SqlNode from = select.getFrom();
    SqlNodeList group = select.getGroup();
    refuseOtherClauses(
        select,
        Arrays.asList(select.getSelectList(), from, select.getWhere(), group, select.getHaving()),
        SqlForms.QUERY);
    if (from == null) {
      throw new SqlFault(select, SqlForms.FROM);
    }
    columns.setAlias(SqlNodes.aliasOf(from, ""));
    Hop hop = WindowBinder.bind(SqlNodes.withoutAlias(from), limits);
    if (group == null) {
      throw new SqlFault(select, "This view has no GROUP BY. " + SqlForms.GROUP_BY);
    }
    SqlNode filter = select.getWhere();
    Expression where = filter == null ? Literal.TRUE : rows.condition(filter).expression();
    bindKey(group);
    select.getSelectList().forEach(item -> bindSelected(item, group));
    return view(name, sql, hop, where, AlertRule.never());
  }

  private View view(String name, String sql, Hop hop, Expression where, AlertRule having) {
    return new View(
        name,
        sql,
        hop,
        where,
        List.copyOf(key.keyColumns),
        List.copyOf(key.keys),
        List.copyOf(formulas.aggregates),
        List.copyOf(selected),
        having,
        columns.usedColumns(),
        emptySumIsZero,
        null);
  }

  /** It goes by what is known, so that a clause which the parser learns later is refused too. */
  static void refuseOtherClauses(SqlSelect select, List<SqlNode> known, String allowed) {
    for (SqlNode clause : select.getOperandList()) {
      boolean absent = clause == null || (clause instanceof SqlNodeList list && list.isEmpty());
      if (!absent && !known.contains(clause)) {
        throw new SqlFault(clause instanceof SqlNodeList list ? list.get(0) : clause, allowed);
      }
    }
  }

  private void bindKey(SqlNodeList group) {
    for (SqlNode given : group) {
      SqlNode item = columns.unqualified(given);
      if (!isWindowColumn(item)) {
        key.add(item);
      }
      if (item instanceof SqlIdentifier name) {
        aggregates.groupNames.addAll(name.names);
      }
    }
    if (key.keys.isEmpty()
        || !WINDOW_COLUMNS.stream()
            .allMatch(
                name ->
                    group.stream().anyMatch(item -> isNamed(columns.unqualified(item), name)))) {
      throw new SqlFault(group, SqlForms.GROUP_BY);
    }
  }

  private void bindSelected(SqlNode item, SqlNodeList group) {
    boolean hasName = item.getKind() == SqlKind.AS;
    SqlNode node = columns.unqualified(hasName ? ((SqlCall) item).operand(0) : item);
    if (node instanceof SqlIdentifier name) {
      if (!isWindowColumn(name)
          && !key.keyColumns.contains(columns.indexOf(name, SqlForms.SELECT))) {
        throw new SqlFault(name, "This column is not in GROUP BY. " + SqlForms.SELECT);
      }
    } else if (group.stream().noneMatch(one -> one.equalsDeep(node, Litmus.IGNORE))) {
      addValue(item, node, hasName);
      return;
    }
    if (hasName) {
      aggregates.groupNames.addAll(((SqlCall) item).<SqlIdentifier>operand(1).names);
    }
  }

  private void addValue(SqlNode item, SqlNode node, boolean hasName) {
    Typed value = windows.bind(node);
    Formula formula = formulas.formula(value.expression());
    if (formula.aggregates().isEmpty()) {
      throw new SqlFault(node, "This has no aggregate. " + SqlForms.SELECT);
    } else if (value.type() == SqlType.BOOLEAN) {
      throw new SqlFault(node, "A value is a number. Write CASE WHEN ... THEN 1 ELSE 0 END.");
    } else if (!hasName) {
      throw new SqlFault(item, "Name this aggregate, as in COUNT(*) AS n.");
    }
    SqlIdentifier alias = ((SqlCall) item).operand(1);
    aggregates.define(alias, value);
    selected.add(formulas.selected(alias.getSimple(), value.type(), formula));
  }

  private AlertRule rule(SqlNode having) {
    requireInequalities(having);
    return new RulePlanner(formulas).rule(windows.condition(having).expression());
  }

  private static void requireInequalities(SqlNode node) {
    Operator comparison = ExpressionBinder.COMPARISONS.get(node.getKind());
    if (!(node instanceof SqlCall call)) {
      throw new SqlFault(node, SqlForms.HAVING);
    } else if (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR) {
      requireInequalities(call.operand(0));
      requireInequalities(call.operand(1));
    } else if (call.getOperator() instanceof SqlBetweenOperator between
        ? between.isNegated()
        : comparison == null || !comparison.isInequality()) {
      throw new SqlFault(call, SqlForms.HAVING);
    }
  }

  private static boolean isWindowColumn(SqlNode node) {
    return WINDOW_COLUMNS.stream().anyMatch(name -> isNamed(node, name));
  }
}
