package io.tidemark.views;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.ViewShape;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.ExpressionCodec;
import io.tidemark.views.expr.Operator;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A view as a cluster saves it. So a view means the same in every release, whatever its parser, and
 * no node parses SQL in order to start. The order of each enum's constants is part of the format.
 */
public final class ViewCodec {
  private static final int JUNCTION = 0;
  private static final int THRESHOLD = 1;
  private static final int COMPUTED = 2;

  private ViewCodec() {}

  public static CompiledView encode(View view) {
    WireWriter out = view.shape().writeTo(new WireWriter());
    ExpressionCodec.write(out, view.where());
    view.keys().forEach(key -> ExpressionCodec.write(out, key));
    out.list(view.aggregates(), ViewCodec::writeAggregate);
    view.selected().forEach(one -> writeFormula(out, one.formula()));
    writeRule(out, view.having());
    out.list(new TreeSet<>(view.usedColumns()), (to, column) -> to.varint(column));
    out.bool(view.emptySumIsZero());
    view.texts().forEach(text -> ExpressionCodec.write(out, text));
    return new CompiledView(view.name(), view.sql(), out.toBytes());
  }

  public static View decode(CompiledView saved) {
    try {
      return ViewShape.isOfFirstVersion(saved.plan()) ? FirstPlans.decode(saved) : read(saved);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("A saved view is impossible: " + e.getMessage());
    }
  }

  private static View read(CompiledView saved) {
    WireReader in = saved.plan();
    ViewShape shape = ViewShape.read(in);
    Expression where = readOfRow(in);
    List<Expression> keys = new ArrayList<>();
    while (keys.size() < shape.keyColumns().size()) {
      keys.add(ExpressionCodec.read(in, ViewCatalog.SUBQUERIES));
    }
    List<Aggregate> aggregates = in.list(ViewCodec::readAggregate);
    List<Selected> selected = new ArrayList<>();
    for (String name : shape.valueNames()) {
      selected.add(
          new Selected(
              name, shape.valueTypes().get(selected.size()), readFormula(in, aggregates.size())));
    }
    View view =
        new View(
            saved.name(),
            saved.sql(),
            new Hop(shape.stepMicros(), shape.sizeMicros(), shape.offsetMicros()),
            where,
            shape.keyColumns(),
            List.copyOf(keys),
            aggregates,
            List.copyOf(selected),
            readRule(in, aggregates.size(), 0),
            Set.copyOf(in.list(WireReader::natural)),
            in.bool(),
            readPerEvent(in, shape.perEvent()));
    if (view.subqueries().size() > PairedView.MAX_SUBQUERIES) {
      throw new MalformedException("A saved view has too many subqueries.");
    } else if (!view.isPerEvent() && aggregates.stream().anyMatch(Aggregate::isOwn)) {
      throw new MalformedException("A saved view of windows asks for one event's value.");
    }
    return view;
  }

  private static @Nullable PerEvent readPerEvent(WireReader in, @Nullable EventShape shape) {
    return shape == null
        ? null
        : new PerEvent(
            shape,
            shape.textNames().stream()
                .map(name -> ExpressionCodec.read(in, ViewCatalog.SUBQUERIES))
                .toList());
  }

  private static Expression readOfRow(WireReader in) {
    return ExpressionCodec.readWithSubqueries(in, ViewCatalog.SUBQUERIES);
  }

  private static void writeAggregate(WireWriter out, Aggregate aggregate) {
    ExpressionCodec.write(out.varint(aggregate.function().ordinal()), aggregate.operand());
    ExpressionCodec.write(out, aggregate.filter());
  }

  private static Aggregate readAggregate(WireReader in) {
    return new Aggregate(in.oneOf(Aggregate.Function.values()), readOfRow(in), readOfRow(in));
  }

  private static void writeFormula(WireWriter out, Formula formula) {
    out.list(formula.aggregates(), (to, aggregate) -> to.varint(aggregate));
    ExpressionCodec.write(out, formula.expression());
  }

  private static Formula readFormula(WireReader in, int aggregates) {
    List<Integer> used = in.list(from -> from.below(aggregates));
    return new Formula(ExpressionCodec.read(in, used.size()), used);
  }

  private static void writeRule(WireWriter out, AlertRule rule) {
    if (rule instanceof AlertRule.Threshold threshold) {
      out.varint(THRESHOLD)
          .varint(threshold.aggregate())
          .varint(threshold.comparison().ordinal())
          .zigzag(threshold.limit());
    } else if (rule instanceof AlertRule.Computed computed) {
      writeFormula(out.varint(COMPUTED), computed.comparison());
    } else {
      var junction = (AlertRule.Junction) rule;
      out.varint(JUNCTION).bool(junction.all()).varint(junction.parts().size());
      for (AlertRule part : junction.parts()) {
        writeRule(out, part);
      }
    }
  }

  /** Both versions of the plan spell it alike. */
  static AlertRule readRule(WireReader in, int aggregates, int depth) {
    int below = ExpressionCodec.deeper(depth);
    return switch (in.below(COMPUTED + 1)) {
      case THRESHOLD ->
          new AlertRule.Threshold(in.below(aggregates), in.oneOf(Operator.values()), in.zigzag());
      case COMPUTED -> new AlertRule.Computed(readFormula(in, aggregates));
      default -> {
        boolean all = in.bool();
        AlertRule[] parts = new AlertRule[in.count()];
        for (int i = 0; i < parts.length; i++) {
          parts[i] = readRule(in, aggregates, below);
        }
        yield new AlertRule.Junction(all, List.of(parts));
      }
    };
  }
}
