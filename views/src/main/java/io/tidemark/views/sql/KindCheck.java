package io.tidemark.views.sql;

import io.tidemark.event.Names;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/** Refuses a test of {@code kind} against a name that no event has, as it would never alert. */
record KindCheck(ViewLimits limits) {
  private static final Expression KIND = new Expression.Column(ViewCatalog.KIND);

  /** {@code test} is EQUAL, or LIKE if the literal is a pattern. Other operands pass. */
  void require(Typed column, Operator test, Typed literal, SqlNode at) {
    if (column.expression().equals(KIND)
        && literal.constant() != null
        && Stream.of(limits.authorizationKind(), limits.signalKind())
            .map(kind -> Expression.call(test, new Expression.Literal(kind), literal.expression()))
            .noneMatch(matches -> matches.accepts(ViewCatalog.newRow()))) {
      throw new SqlFault(
          at,
          "No event's kind matches %s. It is '%s' or '%s', however a file spells it."
              .formatted(
                  Names.shortened(at.toString()), limits.authorizationKind(), limits.signalKind()));
    }
  }
}
