package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isNamed;

import io.tidemark.time.Micros;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import io.tidemark.views.expr.Subquery;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.jspecify.annotations.Nullable;

/** Turns one EXISTS into a {@link Subquery}, by sorting its conditions by the events they name. */
final class SubqueryBinder implements ExpressionBinder.Scope {
  private enum Side {
    AUTHORIZATION,
    SIGNAL
  }

  private record Compared(Expression ofAuthorization, Expression ofSignal) {}

  private static final Expression KEY = new Expression.Column(ViewCatalog.KEY);

  private final RowScope outer;
  private final ViewLimits limits;
  private final ExpressionBinder binder = new ExpressionBinder(this);

  /** Those that the expression names which was bound last. */
  private final Set<Side> named = EnumSet.noneOf(Side.class);

  private final List<Expression> filters = new ArrayList<>();
  private final List<Expression> guards = new ArrayList<>();
  private final List<Compared> equal = new ArrayList<>();
  private @Nullable Compared different;
  private long @Nullable [] times;
  private boolean isOfSignals;
  private String alias = "events";
  private int size;
  private int depth;

  SubqueryBinder(RowScope outer, ViewLimits limits) {
    this.outer = outer;
    this.limits = limits;
  }

  /** It may be called once. */
  Typed bind(SqlCall exists) {
    SqlNode where = conditionOf(exists.operand(0));
    addConditions(where);
    String lacking =
        !isOfSignals
            ? "%s.kind = '%s'".formatted(alias, limits.signalKind())
            : equal.contains(new Compared(KEY, KEY))
                ? "a range of event_time"
                : "%s.key = %s.key".formatted(alias, outer.alias());
    if (!isOfSignals || !equal.contains(new Compared(KEY, KEY)) || times == null) {
      throw new SqlFault(where, "This subquery lacks " + lacking + ". " + SqlForms.SUBQUERY);
    }
    List<Compared> compared = new ArrayList<>(equal);
    if (different != null) {
      compared.add(different);
    }
    Expression found =
        new Subquery(
            ViewCatalog.SUBQUERIES,
            times[0],
            times[1],
            new Expression.Call(Operator.AND, filters),
            equal.size(),
            compared.stream().map(Compared::ofAuthorization).toList(),
            compared.stream().map(Compared::ofSignal).toList());
    if (!guards.isEmpty()) {
      guards.add(found);
      Expression all = new Expression.Call(Operator.AND, guards);
      found = Expression.call(Operator.COALESCE, all, new Expression.Literal(false));
    }
    ExpressionBinder.requireSmall(exists, size, depth + 3);
    return new Typed(found, SqlType.BOOLEAN, BigInteger.ONE, BigInteger.ONE, size, depth + 3);
  }

  private SqlNode conditionOf(SqlNode query) {
    if (!(query instanceof SqlSelect select)) {
      throw new SqlFault(query, SqlForms.SUBQUERY);
    }
    SqlNode from = select.getFrom();
    SqlNode where = select.getWhere();
    QueryBinder.refuseOtherClauses(
        select, Arrays.asList(select.getSelectList(), from, where), SqlForms.SUBQUERY);
    if (from == null || where == null || !isNamed(SqlNodes.withoutAlias(from), "events")) {
      throw new SqlFault(from == null ? select : from, SqlForms.SUBQUERY);
    }
    alias = SqlNodes.aliasOf(from, alias);
    if (outer.alias().isEmpty() || outer.alias().equalsIgnoreCase(alias)) {
      throw new SqlFault(
          from,
          "Give the view's events a name of their own, as in FROM TABLE(...) AS a. "
              + SqlForms.SUBQUERY);
    }
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlIdentifier name && !name.isStar()) {
        name(name);
      } else if (!(item instanceof SqlLiteral || item instanceof SqlIdentifier)) {
        throw new SqlFault(item, SqlForms.SUBQUERY);
      }
    }
    return where;
  }

  private void addConditions(SqlNode node) {
    if (node.getKind() == SqlKind.AND) {
      addConditions(((SqlCall) node).operand(0));
      addConditions(((SqlCall) node).operand(1));
    } else if (node.getKind() == SqlKind.BETWEEN
        && isTimeOf(Side.SIGNAL, ((SqlCall) node).operand(0))) {
      addTimes((SqlCall) node);
    } else {
      addCondition(node);
    }
  }

  private void addCondition(SqlNode node) {
    named.clear();
    Typed condition = binder.condition(node);
    size += condition.size();
    depth = Math.max(depth, condition.depth());
    Expression kind = new Expression.Column(ViewCatalog.KIND);
    Expression signal = new Expression.Literal(limits.signalKind());
    if (!named.contains(Side.SIGNAL)) {
      guards.add(condition.expression());
    } else if (named.contains(Side.AUTHORIZATION)) {
      addComparison(node);
    } else if (condition.expression().equals(Expression.call(Operator.EQUAL, kind, signal))
        || condition.expression().equals(Expression.call(Operator.EQUAL, signal, kind))) {
      isOfSignals = true;
    } else {
      filters.add(condition.expression());
    }
  }

  private void addComparison(SqlNode node) {
    if (node.getKind() != SqlKind.EQUALS && node.getKind() != SqlKind.NOT_EQUALS) {
      throw new SqlFault(node, SqlForms.CORRELATION);
    }
    Expression[] bySide = new Expression[Side.values().length];
    for (SqlNode operand : ((SqlCall) node).getOperandList()) {
      named.clear();
      Typed value = binder.bind(operand);
      if (named.size() != 1) {
        throw new SqlFault(node, SqlForms.CORRELATION);
      } else if (!value.fitsAField()) {
        throw new SqlFault(operand, SqlForms.LONG_STRING);
      } else if (value.hasSubquery()) {
        throw new SqlFault(
            operand, "This comes of EXISTS, so a subquery can't compare a signal with it.");
      }
      bySide[named.iterator().next().ordinal()] = value.expression();
    }
    var both = new Compared(bySide[Side.AUTHORIZATION.ordinal()], bySide[Side.SIGNAL.ordinal()]);
    if (node.getKind() == SqlKind.EQUALS) {
      equal.add(both);
    } else if (different == null) {
      different = both;
    } else {
      throw new SqlFault(
          node,
          "A subquery may have one <> between the two events. For either of two differences, join"
              + " two subqueries by OR.");
    }
  }

  private void addTimes(SqlCall range) {
    var between = (SqlBetweenOperator) range.getOperator();
    if (times != null || between.isNegated() || between.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      throw new SqlFault(range, SqlForms.NEAR);
    }
    times = new long[] {distance(range.operand(1)), distance(range.operand(2))};
    if (times[0] > times[1]) {
      throw new SqlFault(range, "The earlier time comes first. " + SqlForms.NEAR);
    }
  }

  /** From the authorization's time. */
  private long distance(SqlNode time) {
    if (isTimeOf(Side.AUTHORIZATION, time)) {
      return 0;
    } else if (!(time instanceof SqlCall sum)
        || (sum.getKind() != SqlKind.PLUS && sum.getKind() != SqlKind.MINUS)
        || !isTimeOf(Side.AUTHORIZATION, sum.operand(0))
        || !(sum.operand(1) instanceof SqlIntervalLiteral)) {
      throw new SqlFault(time, SqlForms.NEAR);
    }
    SqlNode interval = ((SqlCall) time).operand(1);
    long micros = WindowBinder.micros(interval, SqlForms.NEAR);
    if (Math.abs(micros) > limits.withinMicros()) {
      throw new SqlFault(
          interval,
          "A signal may be at most as far away as the setting 'within', which is %s."
              .formatted(Micros.format(limits.withinMicros())));
    }
    return time.getKind() == SqlKind.PLUS ? micros : -micros;
  }

  private boolean isTimeOf(Side side, SqlNode node) {
    return node instanceof SqlIdentifier name
        && name.getCollation() == null
        && sideOf(name) == side
        && isNamed(columnOf(name), "event_time");
  }

  private Side sideOf(SqlIdentifier name) {
    return SqlNodes.isQualifiedBy(name, outer.alias()) ? Side.AUTHORIZATION : Side.SIGNAL;
  }

  private SqlIdentifier columnOf(SqlIdentifier name) {
    return SqlNodes.unqualified(name, sideOf(name) == Side.SIGNAL ? alias : outer.alias());
  }

  @Override
  public Typed name(SqlIdentifier name) {
    named.add(sideOf(name));
    return sideOf(name) == Side.SIGNAL ? outer.column(columnOf(name)) : outer.name(columnOf(name));
  }

  @Override
  public Typed other(SqlCall call) {
    throw new SqlFault(
        call,
        call.getKind() == SqlKind.EXISTS ? "A subquery can't have another." : SqlForms.EXPRESSION);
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
