package io.tidemark.views;

import java.util.List;

/** A view's HAVING. It has no NOT, so a more favourable bound can never make it false. */
public sealed interface AlertRule {
  /**
   * Whether it holds with each comparison made at one of the measures.
   *
   * @param forAbove the measure that {@code >} and {@code >=} compare. The others take its opposite
   */
  boolean holds(ViewTotals totals, Measure forAbove);

  record Threshold(int aggregate, Comparison comparison, long limit) implements AlertRule {
    public Threshold {
      if (comparison == comparison.mirrored()) {
        throw new IllegalArgumentException(comparison + " has no more favourable bound.");
      }
    }

    @Override
    public boolean holds(ViewTotals totals, Measure forAbove) {
      Measure measure = comparison.holds(1) ? forAbove : forAbove.opposite();
      return comparison.holds(totals.compare(aggregate, measure, limit));
    }
  }

  /** AND if all parts must hold, and otherwise OR. */
  record Junction(boolean all, List<AlertRule> parts) implements AlertRule {
    @Override
    public boolean holds(ViewTotals totals, Measure forAbove) {
      for (int i = 0; i < parts.size(); i++) {
        if (parts.get(i).holds(totals, forAbove) != all) {
          return !all;
        }
      }
      return all;
    }
  }

  /** The rule of a view without HAVING. */
  static AlertRule never() {
    return new Junction(false, List.of());
  }
}
