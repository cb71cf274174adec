package io.tidemark.views;

import io.tidemark.cluster.CompiledView;
import io.tidemark.result.ViewShape;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A view as a cluster saves it. So a view means the same in every release, whatever its parser, and
 * no node parses SQL in order to start. The order of each enum's constants is part of the format.
 */
public final class ViewCodec {
  /** Each level takes an operator, and a statement has at most 1,000 of those. */
  private static final int MAX_DEPTH = 1_010;

  /** Of AND and OR, as the compiler makes them. */
  private static final int MAX_PARTS = 2;

  private static final int COMPARE = 0;
  private static final int IN = 1;
  private static final int IS_NULL = 2;
  private static final int NOT = 3;
  private static final int JUNCTION = 4;

  private static final int NULL = 0;
  private static final int INTEGER = 1;
  private static final int STRING = 2;

  private ViewCodec() {}

  public static CompiledView encode(View view) {
    WireWriter out = view.shape().writeTo(new WireWriter());
    writeCondition(out, view.where());
    out.list(view.aggregates(), ViewCodec::writeAggregate);
    writeRule(out, view.having());
    out.list(new TreeSet<>(view.usedColumns()), (to, column) -> to.varint(column));
    return new CompiledView(view.name(), view.sql(), out.toBytes());
  }

  public static View decode(CompiledView saved) {
    WireReader in = saved.plan();
    ViewShape shape = ViewShape.read(in);
    try {
      Condition where = readCondition(in, 0);
      List<Aggregate> aggregates = in.list(ViewCodec::readAggregate);
      if (shape.valueNames().size() > aggregates.size()) {
        throw new MalformedException("A saved view names more aggregates than it has.");
      }
      return new View(
          saved.name(),
          saved.sql(),
          new Hop(shape.stepMicros(), shape.sizeMicros(), shape.offsetMicros()),
          where,
          shape.keyColumns(),
          aggregates,
          shape.valueNames(),
          readRule(in, aggregates.size(), 0),
          Set.copyOf(in.list(WireReader::natural)));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("A saved view is impossible: " + e.getMessage());
    }
  }

  private static void writeAggregate(WireWriter out, Aggregate aggregate) {
    writeOperand(out.varint(aggregate.function().ordinal()), aggregate.operand());
    writeCondition(out, aggregate.filter());
  }

  private static Aggregate readAggregate(WireReader in) {
    return new Aggregate(
        in.oneOf(Aggregate.Function.values()), readOperand(in), readCondition(in, 0));
  }

  private static void writeCondition(WireWriter out, Condition condition) {
    if (condition instanceof Condition.Compare compare) {
      writeOperand(out.varint(COMPARE), compare.left());
      writeOperand(out.varint(compare.comparison().ordinal()), compare.right());
    } else if (condition instanceof Condition.In among) {
      writeOperand(out.varint(IN), among.operand());
      out.list(
              among.values().stream().sorted(Comparator.comparing(Object::toString)).toList(),
              ViewCodec::writeValue)
          .bool(among.listHasNull());
    } else if (condition instanceof Condition.IsNull isNull) {
      writeOperand(out.varint(IS_NULL), isNull.operand());
    } else if (condition instanceof Condition.Not not) {
      writeCondition(out.varint(NOT), not.negated());
    } else {
      var junction = (Condition.Junction) condition;
      out.varint(JUNCTION).varint(junction.decisive().ordinal()).varint(junction.parts().size());
      for (Condition part : junction.parts()) {
        writeCondition(out, part);
      }
    }
  }

  private static Condition readCondition(WireReader in, int depth) {
    int below = deeper(depth);
    return switch (in.below(JUNCTION + 1)) {
      case COMPARE ->
          new Condition.Compare(readOperand(in), in.oneOf(Comparison.values()), readOperand(in));
      case IN -> new Condition.In(readOperand(in), readValues(in), in.bool());
      case IS_NULL -> new Condition.IsNull(readOperand(in));
      case NOT -> new Condition.Not(readCondition(in, below));
      default -> {
        Condition.Truth decisive = in.oneOf(Condition.Truth.values());
        // A loop takes one frame of the stack for each level, where a lambda would take three more.
        Condition[] parts = new Condition[in.below(MAX_PARTS + 1)];
        for (int i = 0; i < parts.length; i++) {
          parts[i] = readCondition(in, below);
        }
        yield new Condition.Junction(decisive, List.of(parts));
      }
    };
  }

  private static void writeRule(WireWriter out, AlertRule rule) {
    if (rule instanceof AlertRule.Threshold threshold) {
      out.bool(true)
          .varint(threshold.aggregate())
          .varint(threshold.comparison().ordinal())
          .zigzag(threshold.limit());
    } else {
      var junction = (AlertRule.Junction) rule;
      out.bool(false).bool(junction.all()).varint(junction.parts().size());
      for (AlertRule part : junction.parts()) {
        writeRule(out, part);
      }
    }
  }

  private static AlertRule readRule(WireReader in, int aggregates, int depth) {
    int below = deeper(depth);
    if (in.bool()) {
      return new AlertRule.Threshold(
          in.below(aggregates), in.oneOf(Comparison.values()), in.zigzag());
    }
    boolean all = in.bool();
    AlertRule[] parts = new AlertRule[in.below(MAX_PARTS + 1)];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = readRule(in, aggregates, below);
    }
    return new AlertRule.Junction(all, List.of(parts));
  }

  private static int deeper(int depth) {
    if (depth == MAX_DEPTH) {
      throw new MalformedException("A saved view is nested too deeply.");
    }
    return depth + 1;
  }

  private static void writeOperand(WireWriter out, Condition.Operand operand) {
    if (operand instanceof Condition.Column column) {
      out.bool(true).varint(column.index());
    } else {
      writeValue(out.bool(false), ((Condition.Literal) operand).value());
    }
  }

  private static Condition.Operand readOperand(WireReader in) {
    return in.bool() ? new Condition.Column(in.natural()) : new Condition.Literal(readValue(in));
  }

  private static void writeValue(WireWriter out, @Nullable Object value) {
    if (value instanceof Long number) {
      out.varint(INTEGER).zigzag(number);
    } else if (value instanceof String text) {
      out.varint(STRING).string(text);
    } else {
      out.varint(NULL);
    }
  }

  private static @Nullable Object readValue(WireReader in) {
    return switch (in.below(STRING + 1)) {
      case INTEGER -> in.zigzag();
      case STRING -> in.string();
      default -> null;
    };
  }

  private static Set<Object> readValues(WireReader in) {
    Set<Object> values = new HashSet<>();
    for (int left = in.count(); left > 0; left--) {
      Object value = readValue(in);
      if (value == null) {
        throw new MalformedException("A saved view lists NULL among its values.");
      }
      values.add(value);
    }
    return Collections.unmodifiableSet(values);
  }
}
