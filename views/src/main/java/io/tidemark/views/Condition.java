package io.tidemark.views;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What WHERE or FILTER asks of a row, in SQL's logic of three values. */
public sealed interface Condition {
  enum Truth {
    FALSE,
    UNKNOWN,
    TRUE;

    static Truth of(boolean holds) {
      return holds ? TRUE : FALSE;
    }
  }

  sealed interface Operand {
    @Nullable Object of(@Nullable Object[] row);
  }

  record Column(int index) implements Operand {
    @Override
    public @Nullable Object of(@Nullable Object[] row) {
      return row[index];
    }
  }

  record Literal(@Nullable Object value) implements Operand {
    @Override
    public @Nullable Object of(@Nullable Object[] row) {
      return value;
    }
  }

  Truth test(@Nullable Object[] row);

  default boolean accepts(@Nullable Object[] row) {
    return test(row) == Truth.TRUE;
  }

  /** Both sides have the same type. Strings are ordered by their code points. */
  record Compare(Operand left, Comparison comparison, Operand right) implements Condition {
    @Override
    public Truth test(@Nullable Object[] row) {
      Object a = left.of(row);
      Object b = right.of(row);
      if (a == null || b == null) {
        return Truth.UNKNOWN;
      }
      int order = a instanceof Long x ? x.compareTo((Long) b) : order((String) a, (String) b);
      return Truth.of(comparison.holds(order));
    }

    private static int order(String a, String b) {
      if (a.equals(b)) {
        return 0;
      }
      for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
        if (a.charAt(i) != b.charAt(i)) {
          return a.codePointAt(i) - b.codePointAt(i);
        }
      }
      return a.length() - b.length();
    }
  }

  record In(Operand operand, Set<Object> values, boolean listHasNull) implements Condition {
    @Override
    public Truth test(@Nullable Object[] row) {
      Object value = operand.of(row);
      if (value != null && values.contains(value)) {
        return Truth.TRUE;
      }
      return value == null || listHasNull ? Truth.UNKNOWN : Truth.FALSE;
    }
  }

  record IsNull(Operand operand) implements Condition {
    @Override
    public Truth test(@Nullable Object[] row) {
      return Truth.of(operand.of(row) == null);
    }
  }

  record Not(Condition negated) implements Condition {
    @Override
    public Truth test(@Nullable Object[] row) {
      Truth truth = negated.test(row);
      return truth == Truth.UNKNOWN ? truth : Truth.of(truth == Truth.FALSE);
    }
  }

  /** AND, which one FALSE decides, or OR, which one TRUE decides. */
  record Junction(Truth decisive, List<Condition> parts) implements Condition {
    @Override
    public Truth test(@Nullable Object[] row) {
      Truth result = Truth.of(decisive == Truth.FALSE);
      for (int i = 0; i < parts.size() && result != decisive; i++) {
        Truth part = parts.get(i).test(row);
        result = part == decisive || part == Truth.UNKNOWN ? part : result;
      }
      return result;
    }
  }

  /** The operands of all its comparisons. */
  default Stream<Operand> operands() {
    if (this instanceof Compare compare) {
      return Stream.of(compare.left(), compare.right());
    } else if (this instanceof Junction junction) {
      return junction.parts().stream().flatMap(Condition::operands);
    } else if (this instanceof Not not) {
      return not.negated().operands();
    }
    return Stream.of(this instanceof In in ? in.operand() : ((IsNull) this).operand());
  }

  static Condition and(List<Condition> parts) {
    return new Junction(Truth.FALSE, parts);
  }

  static Condition or(List<Condition> parts) {
    return new Junction(Truth.TRUE, parts);
  }

  static Condition always() {
    return and(List.of());
  }
}
