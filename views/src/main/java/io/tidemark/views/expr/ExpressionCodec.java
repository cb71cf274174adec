package io.tidemark.views.expr;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Expressions as a view's plan saves them. */
public final class ExpressionCodec {
  /** The compiler takes 1,000 levels, and adds some of its own. */
  private static final int MAX_DEPTH = 1_200;

  private static final int COLUMN = 0;
  private static final int LITERAL = 1;
  private static final int CALL = 2;
  private static final int SUBQUERY = 3;

  private static final int NULL = 0;
  private static final int INTEGER = 1;
  private static final int STRING = 2;
  private static final int BOOLEAN = 3;
  private static final int FRACTION = 4;
  private static final int SET = 5;
  private static final int PATTERN = 6;

  private ExpressionCodec() {}

  public static void write(WireWriter out, Expression expression) {
    if (expression instanceof Expression.Column column) {
      out.varint(COLUMN).varint(column.index());
    } else if (expression instanceof Expression.Call call) {
      out.varint(CALL).varint(call.operator().ordinal()).varint(call.operands().size());
      for (Expression operand : call.operands()) {
        write(out, operand);
      }
    } else if (expression instanceof Subquery subquery) {
      write(
          out.varint(SUBQUERY).zigzag(subquery.fromMicros()).zigzag(subquery.toMicros()),
          subquery.filter());
      out.varint(subquery.equalities())
          .list(subquery.ofAuthorization(), ExpressionCodec::write)
          .list(subquery.ofSignal(), ExpressionCodec::write);
    } else {
      writeValue(out.varint(LITERAL), ((Expression.Literal) expression).value());
    }
  }

  /** Of a row with so many columns. */
  public static Expression read(WireReader in, int columns) {
    return read(in, columns, CALL, 0);
  }

  /** The same where it may have subqueries, whose answers follow those columns. */
  public static Expression readWithSubqueries(WireReader in, int columns) {
    return read(in, columns, SUBQUERY, 0);
  }

  private static Expression read(WireReader in, int columns, int lastTag, int depth) {
    int below = deeper(depth);
    return switch (in.below(lastTag + 1)) {
      case COLUMN -> new Expression.Column(in.below(columns));
      case LITERAL -> new Expression.Literal(readValue(in, PATTERN));
      case SUBQUERY ->
          new Subquery(
              columns,
              in.zigzag(),
              in.zigzag(),
              read(in, columns, CALL, below),
              in.natural(),
              in.list(from -> read(from, columns, CALL, below)),
              in.list(from -> read(from, columns, CALL, below)));
      default -> {
        Operator operator = in.oneOf(Operator.values());
        Expression[] operands = new Expression[in.count()];
        for (int i = 0; i < operands.length; i++) {
          operands[i] = read(in, columns, lastTag, below);
        }
        yield new Expression.Call(operator, List.of(operands));
      }
    };
  }

  /** Throws {@link MalformedException} before the stack would overflow. */
  public static int deeper(int depth) {
    if (depth == MAX_DEPTH) {
      throw new MalformedException("A saved view is nested too deeply.");
    }
    return depth + 1;
  }

  public static void writeValue(WireWriter out, @Nullable Object value) {
    if (value instanceof Long number) {
      out.varint(INTEGER).zigzag(number);
    } else if (value instanceof String text) {
      out.varint(STRING).string(text);
    } else if (value instanceof Boolean truth) {
      out.varint(BOOLEAN).bool(truth);
    } else if (value instanceof Fraction) {
      out.varint(FRACTION).string(value.toString());
    } else if (value instanceof Set<?> values) {
      out.varint(SET)
          .list(
              values.stream().sorted(Comparator.comparing(Object::toString)).toList(),
              ExpressionCodec::writeValue);
    } else if (value instanceof LikePattern pattern) {
      out.varint(PATTERN)
          .list(Arrays.stream(pattern.parts()).boxed().toList(), (to, part) -> to.zigzag(part));
    } else {
      out.varint(NULL);
    }
  }

  /** One that is no set and no pattern. */
  public static @Nullable Object readValue(WireReader in) {
    return readValue(in, FRACTION);
  }

  private static @Nullable Object readValue(WireReader in, int lastTag) {
    return switch (in.below(lastTag + 1)) {
      case INTEGER -> in.zigzag();
      case STRING -> in.string();
      case BOOLEAN -> in.bool();
      case FRACTION -> Exact.parse(in.string());
      case SET -> readSet(in);
      case PATTERN ->
          new LikePattern(in.list(WireReader::zigzag).stream().mapToInt(Long::intValue).toArray());
      default -> null;
    };
  }

  public static Set<Object> readSet(WireReader in) {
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
