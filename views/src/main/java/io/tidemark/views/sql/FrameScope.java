package io.tidemark.views.sql;

import static io.tidemark.views.sql.SqlNodes.isNamed;
import static java.util.Objects.requireNonNull;

import io.tidemark.time.Micros;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/**
 * In an expression about an event and its frame, each aggregate has an OVER. Each largest part that
 * is about the event alone is computed where the event is, and comes as one operand.
 */
final class FrameScope implements ExpressionBinder.Scope {
  final WindowScope aggregates;
  final KeyBinder key;

  private final RowScope columns;
  private final ExpressionBinder rows;
  private final ViewLimits limits;

  /** The values of an inner SELECT that depend on the frame. */
  private final Map<String, Typed> named = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final NodeSearch frameParts =
      new NodeSearch(
          part ->
              part.getKind() == SqlKind.OVER
                  || (part instanceof SqlIdentifier name && valueOf(name) != null));
  private final NodeSearch eventParts =
      new NodeSearch(part -> part instanceof SqlIdentifier || part.getKind() == SqlKind.EXISTS);

  /** Those of the WINDOW clause. Null once the inner query has been bound. */
  private @Nullable List<SqlNode> declared = List.of();

  private long rangeMicros;

  FrameScope(RowScope columns, ExpressionBinder rows, ViewLimits limits) {
    this.columns = columns;
    this.rows = rows;
    this.limits = limits;
    aggregates = new WindowScope(rows);
    key = new KeyBinder(columns, rows, SqlForms.PARTITION_BY);
  }

  /** 0 while it has seen no OVER. */
  long rangeMicros() {
    return rangeMicros;
  }

  /** With null, no further OVER is allowed. */
  void declare(@Nullable List<SqlNode> windows) {
    declared = windows;
    Set<String> names = new HashSet<>();
    for (SqlNode window : windows == null ? List.<SqlNode>of() : windows) {
      if (!names.add(SqlTokens.fold(String.valueOf(((SqlWindow) window).getDeclName())))) {
        throw new SqlFault(window, "Another WINDOW has this name. Give each its own.");
      }
    }
  }

  void define(String name, Typed value) {
    named.put(name, value);
  }

  boolean needsFrame(SqlNode node) {
    return frameParts.findsIn(node);
  }

  private @Nullable Typed valueOf(SqlIdentifier given) {
    SqlIdentifier name = SqlNodes.unqualified(given, columns.alias());
    return name.isSimple() && name.getCollation() == null ? named.get(name.getSimple()) : null;
  }

  /** Constants stay, so that a comparison with one can be a threshold. */
  @Override
  public @Nullable Typed whole(SqlNode node) {
    if (needsFrame(node) || !eventParts.findsIn(node)) {
      return null;
    }
    Typed value = rows.bind(node);
    if (value.type() == SqlType.STRING) {
      throw new SqlFault(node, "A string can't depend on an aggregate, or be compared with one.");
    }
    return aggregates.own(node, value);
  }

  @Override
  public Typed name(SqlIdentifier name) {
    return requireNonNull(valueOf(name));
  }

  @Override
  public Typed other(SqlCall call) {
    if (call.getKind() != SqlKind.OVER) {
      throw new SqlFault(call, SqlForms.FORMULA + " " + SqlForms.OVER);
    } else if (declared == null) {
      throw new SqlFault(call, SqlForms.OVER_IN_SELECT);
    }
    SqlNode given = call.operand(1);
    SqlNode window =
        given instanceof SqlIdentifier name && name.isSimple()
            ? declared.stream()
                .filter(one -> isNamed(((SqlWindow) one).getDeclName(), name.getSimple()))
                .findFirst()
                .orElseThrow(() -> new SqlFault(given, "No WINDOW has this name. " + SqlForms.OVER))
            : given;
    if (!(window instanceof SqlWindow frame) || !(call.operand(0) instanceof SqlCall aggregate)) {
      throw new SqlFault(call, SqlForms.OVER);
    }
    Typed value = aggregates.other(aggregate);
    bindFrame(frame);
    return value;
  }

  private void bindFrame(SqlWindow window) {
    SqlNodeList order = window.getOrderList();
    SqlNode upper = window.getUpperBound();
    if (window.getRefName() != null
        || window.isRows()
        || !window.isAllowPartial()
        || !SqlWindow.isExcludeNoOthers(window.getExclude())
        || window.getPartitionList().isEmpty()
        || order.size() != 1
        || !isNamed(columns.unqualified(order.get(0)), "event_time")
        || !(window.getLowerBound() instanceof SqlCall lower)
        || lower.getKind() != SqlKind.PRECEDING
        || (upper != null && !SqlWindow.isCurrentRow(upper))) {
      throw new SqlFault(window, SqlForms.OVER);
    }
    long micros = WindowBinder.length(lower.operand(0), limits);
    KeyBinder own = rangeMicros == 0 ? key : new KeyBinder(columns, rows, SqlForms.PARTITION_BY);
    window.getPartitionList().forEach(item -> own.add(columns.unqualified(item)));
    if (micros < 2 * limits.widestMicros()) {
      throw new SqlFault(
          lower,
          "A range must be at least twice the setting 'max_uncertainty', and so %s."
              .formatted(Micros.format(2 * limits.widestMicros())));
    } else if (rangeMicros != 0 && (micros != rangeMicros || !own.keys.equals(key.keys))) {
      throw new SqlFault(
          window,
          "Each OVER of a view must have the same PARTITION BY and range. Make a view for each.");
    }
    rangeMicros = micros;
  }

  @Override
  public boolean isRow() {
    return false;
  }
}
