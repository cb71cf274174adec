package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isNamed;
import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.EventShape;
import io.tidemark.event.Field;
import io.tidemark.views.AlertRule;
import io.tidemark.views.Hop;
import io.tidemark.views.PerEvent;
import io.tidemark.views.Selected;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query without GROUP BY into a view that gives a result for each event. The inner WHERE
 * chooses the view's events, and an outer one is its rule.
 */
final class EventQueryBinder {
  /** Every result has these, so SELECT need not. */
  private static final List<String> IDENTITY = List.of("id", "key", "kind");

  private static final List<Integer> IDENTITY_COLUMNS =
      List.of(ViewCatalog.ID, ViewCatalog.KEY, ViewCatalog.KIND);

  /** One of SELECT's. Its value is about the row alone, unless it needs the frame. */
  private record Item(SqlNode at, String name, Typed value, boolean needsFrame) {}

  private final List<Field> fields;
  private final ViewLimits limits;
  private final RowScope columns;
  private final ExpressionBinder rows;
  private final FrameScope frame;
  private final ExpressionBinder frames;
  private final FormulaPlanner formulas;
  private final List<Selected> selected = new ArrayList<>();
  private final Map<String, Expression> texts = new LinkedHashMap<>();

  EventQueryBinder(List<Field> fields, ViewLimits limits) {
    this.fields = fields;
    this.limits = limits;
    columns = new RowScope(fields, limits);
    rows = new ExpressionBinder(columns);
    frame = new FrameScope(columns, rows, limits);
    frames = new ExpressionBinder(frame);
    formulas = new FormulaPlanner(frame.aggregates.calls, false);
  }

  static boolean isFor(SqlNode query) {
    return query instanceof SqlSelect select
        && select.getGroup() == null
        && select.getFrom() != null
        && (sourceOf(select) instanceof SqlSelect || isNamed(sourceOf(select), "events"));
  }

  private static SqlNode sourceOf(SqlSelect select) {
    SqlNode from = select.getFrom();
    return from == null ? select.getSelectList() : SqlNodes.withoutAlias(from);
  }

  /** It may be called once. */
  View bind(String name, String sql, SqlSelect query) {
    SqlSelect inner = sourceOf(query) instanceof SqlSelect nested ? nested : query;
    if (!isNamed(sourceOf(inner), "events")) {
      throw new SqlFault(sourceOf(inner), SqlForms.PER_EVENT);
    }
    enter(inner, inner.getWindowList());
    String alias = columns.alias();
    SqlNode filter = inner.getWhere();
    Typed where = filter == null ? Typed.literal(true, SqlType.BOOLEAN) : rows.condition(filter);
    List<Item> items = bindItems(inner, null);
    SqlNode condition = null;
    if (sourceOf(query) instanceof SqlSelect) {
      enter(query, null);
      items.forEach(this::define);
      items = bindItems(query, items);
      condition = query.getWhere();
    }
    items.forEach(this::select);
    List<AlertRule> rule = new ArrayList<>();
    if (filter != null && where.hasSubquery()) {
      if (frame.rangeMicros() > 0) {
        throw new SqlFault(
            filter,
            "Beside OVER, EXISTS belongs in an aggregate's FILTER (WHERE ...), or in the outer WHERE.");
      }
      rule.add(new RulePlanner(formulas).rule(frame.aggregates.own(filter, where).expression()));
    }
    if (condition != null) {
      rule.add(new RulePlanner(formulas).rule(frames.condition(condition).expression()));
    }
    View view =
        view(name, sql, where.expression(), new AlertRule.Junction(true, List.copyOf(rule)));
    QueryBinder.requireWithinLimits(view, query, alias.isEmpty() ? "events" : alias, limits);
    return view;
  }

  private void enter(SqlSelect select, @Nullable SqlNodeList windows) {
    SqlNode from = requireNonNull(select.getFrom());
    QueryBinder.refuseOtherClauses(
        select,
        Arrays.asList(select.getSelectList(), from, select.getWhere(), windows),
        SqlForms.PER_EVENT);
    columns.setAlias(SqlNodes.aliasOf(from, ""));
    frame.declare(windows);
  }

  /** {@code inner} is null for the query that reads the events. */
  private List<Item> bindItems(SqlSelect select, @Nullable List<Item> inner) {
    List<Item> items = new ArrayList<>();
    for (SqlNode node : select.getSelectList()) {
      if (!(node instanceof SqlIdentifier all) || !all.isStar()) {
        items.add(bindItem(node));
      } else if (all.names.size() > 2
          || (all.names.size() == 2 && !all.names.get(0).equalsIgnoreCase(columns.alias()))) {
        throw new SqlFault(node, "No events have this name here.");
      } else if (inner != null) {
        items.addAll(inner);
      } else {
        fields.forEach(
            field ->
                items.add(bindItem(new SqlIdentifier(field.name(), node.getParserPosition()))));
      }
    }
    Set<String> names = new HashSet<>();
    for (Item item : items) {
      if (!names.add(SqlTokens.fold(item.name()))) {
        throw new SqlFault(item.at(), "Another value has this name. Give each its own.");
      }
    }
    return items;
  }

  private Item bindItem(SqlNode item) {
    boolean hasName = item.getKind() == SqlKind.AS;
    SqlNode node = hasName ? ((SqlCall) item).operand(0) : item;
    boolean needsFrame = frame.needsFrame(node);
    if (!needsFrame && node instanceof SqlCall call && WindowScope.isAggregate(call)) {
      throw new SqlFault(node, "This aggregate has neither OVER nor GROUP BY. " + SqlForms.OVER);
    }
    Typed value = needsFrame ? frames.bind(node) : rows.bind(node);
    if (!((hasName ? ((SqlCall) item).operand(1) : columns.unqualified(node))
        instanceof SqlIdentifier name)) {
      throw new SqlFault(item, "Name this value, as in amount / 100 AS dollars.");
    } else if (!name.isSimple() || !SqlTokens.NAME.matcher(name.getSimple()).matches()) {
      throw new SqlFault(name, SqlTokens.NAME_RULE);
    } else {
      return new Item(node, name.getSimple(), value, needsFrame);
    }
  }

  private void define(Item item) {
    columns.define(item.name(), item.needsFrame() ? null : item.value());
    if (item.needsFrame()) {
      frame.define(item.name(), item.value());
    }
  }

  private void select(Item item) {
    Typed value = item.value();
    int place = IDENTITY.indexOf(SqlTokens.fold(item.name()));
    if (place >= 0
        && !item.needsFrame()
        && value.expression().equals(new Expression.Column(IDENTITY_COLUMNS.get(place)))) {
      return;
    } else if (value.type() != SqlType.STRING && value.type() != SqlType.BOOLEAN) {
      Typed operand = item.needsFrame() ? value : frame.aggregates.own(item.at(), value);
      selected.add(
          formulas.selected(item.name(), value.type(), formulas.formula(operand.expression())));
    } else if (item.needsFrame() || value.hasSubquery()) {
      throw new SqlFault(
          item.at(), "A value that has bounds is a number. Write CASE WHEN ... THEN 1 ELSE 0 END.");
    } else if (!value.fitsAField()) {
      throw new SqlFault(item.at(), SqlForms.LONG_STRING);
    } else {
      texts.put(
          item.name(),
          value.type() == SqlType.BOOLEAN
              ? KeyBinder.asText(value.expression())
              : value.expression());
    }
    if (selected.size() + texts.size() > ViewCatalog.EVENT_TIME) {
      throw new SqlFault(
          item.at(),
          "A view of single events may have %d values.".formatted(ViewCatalog.EVENT_TIME));
    }
  }

  /** Without a frame, each event is judged in its own partition. */
  private View view(String name, String sql, Expression where, AlertRule rule) {
    long rangeMicros = frame.rangeMicros();
    long step = limits.windowMicros();
    long reachMicros = rangeMicros == 0 ? 0 : rangeMicros + 2 * limits.widestMicros();
    Set<Integer> used = new HashSet<>(columns.usedColumns());
    used.addAll(List.of(ViewCatalog.ID, ViewCatalog.KEY));
    return new View(
        name,
        sql,
        new Hop(step, step + (reachMicros + step - 1) / step * step, 0),
        where,
        rangeMicros == 0 ? List.of(ViewCatalog.KEY) : List.copyOf(frame.key.keyColumns),
        rangeMicros == 0
            ? List.of(new Expression.Column(ViewCatalog.KEY))
            : List.copyOf(frame.key.keys),
        List.copyOf(formulas.aggregates),
        List.copyOf(selected),
        rule,
        Set.copyOf(used),
        false,
        new PerEvent(
            new EventShape(rangeMicros, List.copyOf(texts.keySet())), List.copyOf(texts.values())));
  }
}
