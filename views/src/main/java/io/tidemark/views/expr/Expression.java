package io.tidemark.views.expr;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A value that is computed from a row, with SQL's rules for NULL. Its types were checked when it
 * was compiled. It may be a thousand levels deep, so what walks it uses loops, and no streams.
 */
public sealed interface Expression
    permits Expression.Column, Expression.Literal, Expression.Call, Subquery {
  @Nullable Object of(@Nullable Object[] row);

  /** Whether a condition is true, and neither false nor null. */
  default boolean accepts(@Nullable Object[] row) {
    return of(row) instanceof Boolean truth && truth;
  }

  /** Adds the columns that it reads, and returns the set. */
  default BitSet columns(BitSet found) {
    if (this instanceof Column column) {
      found.set(column.index());
    } else if (this instanceof Call call) {
      for (Expression operand : call.operands()) {
        operand.columns(found);
      }
    }
    return found;
  }

  /** Adds its subqueries, and returns the set. */
  default Set<Subquery> subqueries(Set<Subquery> found) {
    if (this instanceof Subquery subquery) {
      found.add(subquery);
    } else if (this instanceof Call call) {
      for (Expression operand : call.operands()) {
        operand.subqueries(found);
      }
    }
    return found;
  }

  /** The conditions that must all hold for this one to. */
  default List<Expression> conjuncts() {
    if (!(this instanceof Call and) || and.operator() != Operator.AND) {
      return equals(Literal.TRUE) ? List.of() : List.of(this);
    }
    List<Expression> all = new ArrayList<>();
    for (Expression part : and.operands()) {
      all.addAll(part.conjuncts());
    }
    return all;
  }

  static Expression call(Operator operator, Expression... operands) {
    return new Call(operator, List.of(operands));
  }

  record Column(int index) implements Expression {
    @Override
    public @Nullable Object of(@Nullable Object[] row) {
      return row[index];
    }
  }

  record Literal(@Nullable Object value) implements Expression {
    public static final Expression TRUE = new Literal(true);
    public static final Expression NULL = new Literal(null);
    public static final Expression ZERO = new Literal(0L);
    public static final Expression ONE = new Literal(1L);

    @Override
    public @Nullable Object of(@Nullable Object[] row) {
      return value;
    }
  }

  record Call(Operator operator, List<Expression> operands) implements Expression {
    public Call {
      operands = List.copyOf(operands);
      if (!operator.takes(operands.size())) {
        throw new IllegalArgumentException(
            "%s can't have %d operands.".formatted(operator, operands.size()));
      }
    }

    public Expression operand(int place) {
      return operands.get(place);
    }

    @Override
    public @Nullable Object of(@Nullable Object[] row) {
      return switch (operator) {
        case AND, OR -> junction(row, operator == Operator.OR);
        case IS_NULL -> operand(0).of(row) == null;
        case CASE -> chosen(row).of(row);
        case COALESCE -> firstValue(row);
        case SUBSTRING -> substring(row);
        default -> {
          Object a = operand(0).of(row);
          if (a == null || operands.size() == 1) {
            yield a == null ? null : operator.apply(a);
          }
          Object b = operand(1).of(row);
          yield b == null ? null : operator.apply(a, b);
        }
      };
    }

    private @Nullable Boolean junction(@Nullable Object[] row, boolean decisive) {
      boolean hasNull = false;
      for (int i = 0; i < operands.size(); i++) {
        if (!(operand(i).of(row) instanceof Boolean part)) {
          hasNull = true;
        } else if (part == decisive) {
          return decisive;
        }
      }
      return hasNull ? null : !decisive;
    }

    private Expression chosen(@Nullable Object[] row) {
      for (int i = 0; i + 1 < operands.size(); i += 2) {
        if (operand(i).accepts(row)) {
          return operand(i + 1);
        }
      }
      return operand(operands.size() - 1);
    }

    private @Nullable Object firstValue(@Nullable Object[] row) {
      Object value = null;
      for (int i = 0; i < operands.size() && value == null; i++) {
        value = operand(i).of(row);
      }
      return value;
    }

    private @Nullable Object substring(@Nullable Object[] row) {
      Object from = operand(1).of(row);
      Object until = operand(2).of(row);
      return from != null && until != null && operand(0).of(row) instanceof String text
          ? Operator.substring(text, from, until)
          : null;
    }

    /** A record's own takes several frames of the stack for each level. */
    @Override
    public boolean equals(@Nullable Object other) {
      if (this == other) {
        return true;
      }
      if (!(other instanceof Call call)
          || call.operator != operator
          || call.operands.size() != operands.size()) {
        return false;
      }
      for (int i = 0; i < operands.size(); i++) {
        if (!operand(i).equals(call.operand(i))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public int hashCode() {
      int hash = operator.name().hashCode();
      for (Expression operand : operands) {
        hash = 31 * hash + operand.hashCode();
      }
      return hash;
    }
  }
}
