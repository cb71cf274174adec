package io.tidemark.views;

import static io.tidemark.views.expr.Expression.call;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.ValueType;
import io.tidemark.cluster.ViewShape;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Operator;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Reads version 1 of {@code VIEW_PLAN}, which releases up to 0.3.0 saved. Each condition becomes
 * the expression that its text compiles to, so that a new HAVING keeps the view's state.
 */
final class FirstPlans {
  private static final int COMPARE = 0;
  private static final int IN = 1;
  private static final int IS_NULL = 2;
  private static final int NOT = 3;
  private static final int JUNCTION = 4;

  /** Of AND and OR. None stands for TRUE. */
  private static final int MAX_PARTS = 2;

  /** The six comparisons come first among the operators, and SUM and COUNT_DISTINCT do too. */
  private static final int COMPARISONS = 6;

  private static final int FUNCTIONS = 2;

  /** False, unknown and true. A junction names the one that decides it. */
  private static final int TRUTHS = 3;

  private FirstPlans() {}

  static View decode(CompiledView saved) {
    WireReader in = saved.plan();
    ViewShape shape = ViewShape.read(in);
    Expression where = readCondition(in, 0);
    List<Aggregate> aggregates = in.list(FirstPlans::readAggregate);
    List<String> names = shape.valueNames();
    if (names.size() > aggregates.size()) {
      throw new MalformedException("A saved view names more aggregates than it has.");
    }
    return new View(
        saved.name(),
        saved.sql(),
        new Hop(shape.stepMicros(), shape.sizeMicros(), 0),
        where,
        shape.keyColumns(),
        shape.keyColumns().stream().<Expression>map(Expression.Column::new).toList(),
        aggregates,
        IntStream.range(0, names.size())
            .mapToObj(i -> new Selected(names.get(i), ValueType.INTEGER, Formula.of(i)))
            .toList(),
        ViewCodec.readRule(in, aggregates.size(), 0),
        Set.copyOf(in.list(WireReader::natural)),
        true,
        null);
  }

  private static Aggregate readAggregate(WireReader in) {
    return new Aggregate(
        Aggregate.Function.values()[in.below(FUNCTIONS)], readOperand(in), readCondition(in, 0));
  }

  private static Expression readCondition(WireReader in, int depth) {
    int below = ExpressionCodec.deeper(depth);
    return switch (in.below(JUNCTION + 1)) {
      case COMPARE -> {
        Expression left = readOperand(in);
        yield call(Operator.values()[in.below(COMPARISONS)], left, readOperand(in));
      }
      case IN -> {
        Expression among =
            call(Operator.IN, readOperand(in), new Literal(ExpressionCodec.readSet(in)));
        yield in.bool() ? call(Operator.OR, among, Literal.NULL) : among;
      }
      case IS_NULL -> call(Operator.IS_NULL, readOperand(in));
      case NOT -> call(Operator.NOT, readCondition(in, below));
      default -> {
        Operator junction = in.below(TRUTHS) == 0 ? Operator.AND : Operator.OR;
        Expression[] parts = new Expression[in.below(MAX_PARTS + 1)];
        for (int i = 0; i < parts.length; i++) {
          parts[i] = readCondition(in, below);
        }
        yield parts.length == 0 ? Literal.TRUE : call(junction, parts);
      }
    };
  }

  private static Expression readOperand(WireReader in) {
    return in.bool()
        ? new Expression.Column(in.below(ViewCatalog.EVENT_TIME))
        : new Literal(ExpressionCodec.readValue(in));
  }
}
