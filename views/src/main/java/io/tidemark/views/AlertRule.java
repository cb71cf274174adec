package io.tidemark.views;

import java.util.List;
import java.util.stream.Stream;

/** A view's HAVING. It has no NOT, so a more favourable bound can never make it false. */
public sealed interface AlertRule {
  /** The numbers that a rule is about. */
  interface Measures {
    /** Negative, zero or positive, as the number is below, at or above the limit. */
    int compare(int aggregate, Measure measure, long limit);
  }

  /**
   * Whether it holds with each comparison made at one of the measures.
   *
   * @param forAbove the measure that {@code >} and {@code >=} compare. The others take its opposite
   */
  boolean holds(Measures totals, Measure forAbove);

  record Threshold(int aggregate, Comparison comparison, long limit) implements AlertRule {
    public Threshold {
      if (comparison == comparison.mirrored()) {
        throw new IllegalArgumentException(comparison + " has no more favourable bound.");
      }
    }

    @Override
    public boolean holds(Measures totals, Measure forAbove) {
      Measure measure = comparison.holds(1) ? forAbove : forAbove.opposite();
      return comparison.holds(totals.compare(aggregate, measure, limit));
    }
  }

  /** AND if all parts must hold, and otherwise OR. */
  record Junction(boolean all, List<AlertRule> parts) implements AlertRule {
    @Override
    public boolean holds(Measures totals, Measure forAbove) {
      for (int i = 0; i < parts.size(); i++) {
        if (parts.get(i).holds(totals, forAbove) != all) {
          return !all;
        }
      }
      return all;
    }
  }

  /** The same rule about aggregates that have other numbers. */
  default AlertRule renumbered(int[] aggregates) {
    if (this instanceof Threshold one) {
      return new Threshold(aggregates[one.aggregate()], one.comparison(), one.limit());
    }
    Junction junction = (Junction) this;
    return new Junction(
        junction.all(),
        junction.parts().stream().map(part -> part.renumbered(aggregates)).toList());
  }

  default Stream<Threshold> thresholds() {
    return this instanceof Threshold one
        ? Stream.of(one)
        : ((Junction) this).parts().stream().flatMap(AlertRule::thresholds);
  }

  /** The rule of a view without HAVING. */
  static AlertRule never() {
    return new Junction(false, List.of());
  }
}
