package io.tidemark.views;

import io.tidemark.result.AlertGrade;
import io.tidemark.views.expr.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view's HAVING, or the condition on each of its events. It has no NOT, so a more favourable
 * bound can never make it false. It may be a thousand levels deep, so what walks it uses loops, and
 * no streams.
 */
public sealed interface AlertRule {
  /** The numbers that a rule is about. */
  interface Totals {
    /** Negative, zero or positive, as a sum or a count is below, at or above the limit. */
    int compare(int aggregate, Measure measure, long limit);

    /** As {@link Computed#isMet}. What knows only how large the sums can be can't rule it out. */
    default boolean meets(Computed rule, Measure forAbove) {
      return true;
    }
  }

  /**
   * Whether it holds with each comparison made at one of the measures.
   *
   * @param forAbove the measure that {@code >} and {@code >=} compare. The others take its opposite
   */
  boolean holds(Totals totals, Measure forAbove);

  default AlertGrade grade(Totals totals) {
    if (!holds(totals, Measure.HIGH)) {
      return AlertGrade.NONE;
    } else if (holds(totals, Measure.LOW)) {
      return AlertGrade.CERTAIN;
    }
    return holds(totals, Measure.VALUE) ? AlertGrade.LIKELY : AlertGrade.POSSIBLE;
  }

  /** The same rule about aggregates that have other numbers. */
  AlertRule renumbered(int[] numbers);

  /** Compares a sum or a count. Every linear rule is made of these. */
  record Threshold(int aggregate, Operator comparison, long limit) implements AlertRule {
    public Threshold {
      if (!comparison.isInequality()) {
        throw new IllegalArgumentException(comparison + " has no more favourable bound.");
      }
    }

    @Override
    public boolean holds(Totals totals, Measure forAbove) {
      Measure measure = comparison.holds(1) ? forAbove : forAbove.opposite();
      return comparison.holds(totals.compare(aggregate, measure, limit));
    }

    @Override
    public AlertRule renumbered(int[] numbers) {
      return new Threshold(numbers[aggregate], comparison, limit);
    }
  }

  /** Any other comparison, which is judged by the bounds of its two sides. */
  record Computed(Formula comparison) implements AlertRule {
    @Override
    public boolean holds(Totals totals, Measure forAbove) {
      return totals.meets(this, forAbove);
    }

    /** {@code LOW} asks whether it surely holds, and {@code HIGH} whether it may. */
    public boolean isMet(Measures totals, Measure forAbove) {
      return switch (forAbove) {
        case VALUE -> comparison.value(totals) instanceof Boolean truth && truth;
        case LOW -> comparison.interval(totals).isSurely(true);
        case HIGH -> comparison.interval(totals).mayBe(true);
      };
    }

    @Override
    public AlertRule renumbered(int[] numbers) {
      return new Computed(comparison.renumbered(numbers));
    }
  }

  /** AND if all parts must hold, and otherwise OR. */
  record Junction(boolean all, List<AlertRule> parts) implements AlertRule {
    @Override
    public boolean holds(Totals totals, Measure forAbove) {
      for (int i = 0; i < parts.size(); i++) {
        if (parts.get(i).holds(totals, forAbove) != all) {
          return !all;
        }
      }
      return all;
    }

    @Override
    public AlertRule renumbered(int[] numbers) {
      List<AlertRule> others = new ArrayList<>();
      for (AlertRule part : parts) {
        others.add(part.renumbered(numbers));
      }
      return new Junction(all, List.copyOf(others));
    }

    /** A record's own takes several frames of the stack for each level. */
    @Override
    public boolean equals(@Nullable Object other) {
      if (this == other) {
        return true;
      }
      if (!(other instanceof Junction junction)
          || junction.all != all
          || junction.parts.size() != parts.size()) {
        return false;
      }
      for (int i = 0; i < parts.size(); i++) {
        if (!parts.get(i).equals(junction.parts.get(i))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public int hashCode() {
      int hash = Boolean.hashCode(all);
      for (AlertRule part : parts) {
        hash = 31 * hash + part.hashCode();
      }
      return hash;
    }
  }

  /** The rule of a view without HAVING. */
  static AlertRule never() {
    return new Junction(false, List.of());
  }

  static AlertRule always() {
    return new Junction(true, List.of());
  }
}
