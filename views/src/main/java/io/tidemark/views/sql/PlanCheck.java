package io.tidemark.views.sql;

import io.tidemark.cluster.Schema;
import io.tidemark.views.Aggregate;
import io.tidemark.views.AlertRule;
import io.tidemark.views.View;
import io.tidemark.views.ViewCodec;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Subquery;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.List;
import org.apache.calcite.sql.parser.impl.Token;

/** Refuses a view that a cluster could not save, or whose nodes could not read it back. */
final class PlanCheck {
  private final Token statement;
  private final WireWriter value = new WireWriter();

  /** The plan takes at least so many. */
  private long bytes;

  private PlanCheck(Token statement) {
    this.statement = statement;
  }

  static void require(View view, Token statement) {
    // A plan spells a part out wherever it is used, so a small view could fill the heap.
    new PlanCheck(statement).measure(view);
    try {
      ViewCodec.decode(ViewCodec.encode(view));
    } catch (MalformedException unreadable) {
      throw new SqlFault(
          statement, "This view can't be saved. Simplify it. " + unreadable.getMessage());
    }
  }

  private void measure(View view) {
    measure(view.where());
    measure(view.keys());
    measure(view.texts());
    for (Aggregate aggregate : view.aggregates()) {
      measure(aggregate.operand());
      measure(aggregate.filter());
    }
    view.selected().forEach(one -> measure(one.formula().expression()));
    measure(view.having());
  }

  private void measure(AlertRule rule) {
    if (rule instanceof AlertRule.Computed computed) {
      measure(computed.comparison().expression());
    } else if (rule instanceof AlertRule.Junction junction) {
      for (AlertRule part : junction.parts()) {
        measure(part);
      }
    }
  }

  private void measure(List<Expression> expressions) {
    for (Expression expression : expressions) {
      measure(expression);
    }
  }

  private void measure(Expression expression) {
    value.clear();
    if (expression instanceof Expression.Literal literal) {
      ExpressionCodec.writeValue(value, literal.value());
    }
    bytes += 1 + Math.max(1, value.size());
    if (bytes > Schema.MAX_CHANGE_BYTES) {
      throw new SqlFault(
          statement,
          "This view takes over %d bytes when saved, which is the limit. Shorten it, or divide it."
              .formatted(Schema.MAX_CHANGE_BYTES));
    } else if (expression instanceof Expression.Call call) {
      measure(call.operands());
    } else if (expression instanceof Subquery subquery) {
      measure(subquery.filter());
      measure(subquery.ofAuthorization());
      measure(subquery.ofSignal());
    }
  }
}
